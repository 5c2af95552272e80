package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// nextTick returns how soon to serve the viewer again, and who goes first if the shard is behind by then.
func (v *viewer) nextTick(now mono.Time, tick time.Duration) (time.Duration, transport.Urgency) {
	interval := v.link.Interval(tick)
	paced := interval < tick // the pacer has held something back
	switch {
	case v.progress.queued > 0: // the path's queue is served in order
		return interval, transport.Routine
	case v.link.Narrow():
		return interval, transport.Prompt
	case !paced:
		return interval, transport.Routine
	case v.edge.control.behind() && (v.demand.lowered() == 0 || v.edge.control.decided().Recovering): // the thickest streams are the first to outgrow late ticks
		return interval, transport.Prompt
	}
	// A keyframe outgrows everyone's burst at once. What is left over waits no longer than any frame, and no shorter:
	// sent as soon as the link allows, it would double the ticks of the one round that is already late.
	if waited, live := v.backlog(now); live && v.link.Roomy(now) {
		return max(interval, tick-waited), transport.Routine
	}
	return interval, transport.Soon
}

// backlog returns how long the oldest frame that is yet to leave has waited, and false if a stream is still catching up.
func (v *viewer) backlog(now mono.Time) (waited time.Duration, live bool) {
	for i := range v.streams {
		s := &v.streams[i]
		if s.frames.CatchUpRate() > 0 {
			return 0, false
		}
		if waited = max(waited, s.frames.Waited(now)); !s.video.Idle() {
			waited = max(waited, now.Sub(s.arrived))
		}
	}
	return waited, true
}
