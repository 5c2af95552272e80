package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/transport"
)

// A keyframe falls due for all viewers at once, and a busy shard is late until it has sent that and all that waited with it.
// So it spends its spare time just before a keyframe on having little else waiting (journal/before-a-keyframe.md).
const (
	readyingFrom  = 0.6    // of the processor
	largeKeyframe = 32_000 // bytes, which cost about as much as a tick does
	// For so many ticks before the keyframe, a tick lasts only this share of its usual time.
	readyingTicks, readyingShare = 1.7, 0.4
)

// tickPackets leave room in one send for a tick that comes late, or whose frames are larger than most.
const tickPackets = egress.TrainPackets * 5 / 6

// ownTick shortens a busy edge's tick for a viewer whose media would outgrow one send in it. That would add delay, and save no send.
func (tx *Sender) ownTick(tick time.Duration) time.Duration {
	if packets := tx.demand.sending.Load().Packets; packets*tick.Seconds() > tickPackets {
		return min(tick, max(time.Duration(tickPackets/packets*float64(time.Second)), overload.UsualTick))
	}
	return tick
}

// nextTick returns how soon to serve the viewer again, and who goes first if the shard is behind by then.
func (tx *Sender) nextTick(now mono.Time, edgesTick time.Duration) (time.Duration, transport.Urgency) {
	tick := tx.ownTick(edgesTick)
	interval := tx.link.Interval(tick)
	paced := interval < tick // the pacer has held something back
	switch {
	case tx.progress.queued > 0: // the path's queue is served in order
		return interval, transport.Routine
	case tx.link.Narrow():
		return interval, transport.Prompt
	case !paced && tx.awaitsLargeKeyframe(now, edgesTick):
		return time.Duration(readyingShare * float64(edgesTick)), transport.Routine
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

// awaitsLargeKeyframe reports whether the main picture is about to have a keyframe that will make a busy edge late.
// An edge that is late already, is lowering layers or keeps joins waiting has no time to spare for that.
func (tx *Sender) awaitsLargeKeyframe(now mono.Time, tick time.Duration) bool {
	if d := tx.shared.Decided(); d.ProcessorBusy < readyingFrom || d.Lowered > 0 || tx.shared.behind() || tx.shared.JoinsWait(now) {
		return false
	}
	layer := tx.main().frames.Layer()
	return layer != nil && layer.KeyframeWithin(now, time.Duration(readyingTicks*float64(tick))) && layer.Keyframe() >= largeKeyframe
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
