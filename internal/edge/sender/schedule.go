package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// nextTick returns how soon to serve the viewer again, and who goes first if the shard is behind by then.
func (tx *Sender) nextTick(now mono.Time, tick time.Duration) (time.Duration, transport.Urgency) {
	interval := tx.link.Interval(tick)
	paced := interval < tick // the pacer has held something back
	switch {
	case tx.progress.queued > 0: // the path's queue is served in order
		return interval, transport.Routine
	case tx.link.Narrow():
		return interval, transport.Prompt
	case !paced:
		return interval, transport.Routine
	case tx.shared.behind() && (tx.demand.lowered() == 0 || tx.shared.Decided().Recovering): // the thickest streams are the first to outgrow late ticks
		return interval, transport.Prompt
	}
	// A keyframe outgrows everyone's burst at once. What is left over waits no longer than any frame, and no shorter:
	// sent as soon as the link allows, it would double the ticks of the one round that is already late.
	if waited, live := tx.backlog(now); live && tx.link.Roomy(now) {
		return max(interval, tick-waited), transport.Routine
	}
	return interval, transport.Soon
}

// backlog returns how long the oldest frame that is yet to leave has waited, and false if a stream is still catching up.
func (tx *Sender) backlog(now mono.Time) (waited time.Duration, live bool) {
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.frames.CatchUpRate() > 0 {
			return 0, false
		}
		if waited = max(waited, s.frames.Waited(now)); !s.video.Idle() {
			waited = max(waited, now.Sub(s.arrived))
		}
	}
	return waited, true
}
