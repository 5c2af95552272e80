package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// A viewer is steady while it is live on the layers that it wants, and its link has room to spare. On an edge that is short of
// processor time, its ticks then only pass frames on. Every steadyFor it has a full tick, and so it does as soon as anything happens to it.
// Both kinds of tick take and send frames by the same code (journal/edge-cost.md).

const (
	steadyFor = 2 * planEvery
	// A steady viewer has been sent media and been heard within steadyWithin, and none of its frames has waited for longer.
	// No heartbeat, check, skip or copy falls due that soon.
	steadyWithin = heartbeatAfter
)

// steady reports whether this tick has nothing to do but pass frames on.
func (v *viewer) steady(now mono.Time, conn *transport.Conn) bool {
	calmEdge := v.edge.control.decided().Pad && !v.edge.control.behind() && !v.edge.draining.Load() && conn.Queued() == 0
	if !calmEdge || now.Sub(v.progress.planned) >= steadyFor || now.Sub(min(v.progress.sent, conn.Heard())) >= steadyWithin {
		return false
	}
	seated := v.seating.seated.Load() && v.departure.leaveBy == 0 && v.demand.lowered() == 0 && v.migration.plan.since == 0
	if !seated || !v.progress.started || !v.link.Roomy(now) || conn.OnTCP() {
		return false
	}
	for i := range v.streams {
		if !v.streams[i].steady(now) {
			return false
		}
	}
	return true
}

func (s *stream) steady(now mono.Time) bool {
	return s.opening.done && s.video.Idle() && len(s.asked)+len(s.protection.copies) == 0 &&
		s.frames.OnTarget() && s.frames.Waited(now) < steadyWithin
}

// serveSteady is serve for a steady viewer.
func (v *viewer) serveSteady(now mono.Time, conn *transport.Conn, tick time.Duration) mono.Time {
	batch, limit := &v.shard.batch, v.link.Allowance(now)
	v.progress.queued = 0
	for i := range v.streams {
		if s := &v.streams[i]; s.sound != nil {
			s.sound.gather(now, batch, s.muted)
		}
	}
	v.gatherVideo(now, v.main(), limit)
	v.send(now, conn)
	return v.endTick(now, conn, tick)
}
