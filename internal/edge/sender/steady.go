package sender

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/rtc/transport"
)

// A viewer is steady while it is live on the layers that it wants, and its link has room to spare. On an edge that is saving
// processor time, its ticks then only pass frames on. Every steadyFor it has a full tick, and so it does as soon as anything happens to it.
// Both kinds of tick take and send frames by the same code (journal/edge-cost.md).

const (
	steadyFor = 2 * planEvery
	// A steady viewer has been sent media and been heard within steadyWithin, and none of its frames has waited for longer.
	// No heartbeat, check, skip or copy falls due that soon.
	steadyWithin = heartbeatAfter
)

// Steady reports whether this tick has nothing to do but pass frames on.
func (tx *Sender) Steady(now mono.Time, conn *transport.Conn) bool {
	d := tx.shared.Decided()
	calmEdge := (d.Pad || d.Thrift > 0) && d.Thinning == cache.KeepAll && !tx.shared.behind() && conn.Queued() == 0
	if !calmEdge || now.Sub(tx.progress.planned) >= steadyFor || now.Sub(min(tx.progress.sent, conn.Heard())) >= steadyWithin {
		return false
	}
	if tx.progress.stopping || tx.demand.lowered() > 0 || !tx.progress.started || !tx.link.Roomy(now) || conn.OnTCP() || tx.receiver.member.Paced() {
		return false
	}
	for i := range tx.streams {
		if !tx.streams[i].steady(now) {
			return false
		}
	}
	return true
}

func (s *stream) steady(now mono.Time) bool {
	return s.video.Idle() && len(s.asked)+len(s.protection.copies)+len(s.skipped) == 0 &&
		(s.suspended() || s.opening.done && s.frames.OnTarget() && s.frames.Waited(now) < steadyWithin)
}

// SendSteady is SendMedia for a steady viewer.
func (tx *Sender) SendSteady(now mono.Time, conn *transport.Conn) {
	batch, limit := &tx.shard.batch, tx.link.Allowance(now)
	tx.progress.queued = 0
	for i := range tx.streams {
		if s := &tx.streams[i]; s.sound != nil {
			s.sound.gather(now, batch, s.silenced())
		}
	}
	tx.gatherVideo(now, tx.main(), limit)
	tx.send(now, conn)
}
