package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// While the edge is behind for want of a processor, a repair is expected to take at least this long.
	repairTransitBehind = 250 * time.Millisecond
	// A repair is worth more than a new frame as late: the frames behind the hole are at the viewer, which is then up to date at once.
	// So it may be snugGrace later on a link with a little room, and ampleGrace on one that carries half as much again.
	// Once a later keyframe has left, the smaller grace would only hold that up. The larger grace leaves a quarter of a second for a radio's stall, within 2 s.
	snugGrace, ampleGrace = 450 * time.Millisecond, 900 * time.Millisecond
	// A crowd's goodbyes are soon over. The lag and the losses that they cause outlast them by up to this long.
	overrunOutlasted = 1500 * time.Millisecond
)

// sharesDelay reports whether the viewer is late only because its edge is recovering from a want of processor time or bits.
// It then leaps to keyframes sooner, and its repairs get the most grace (journal/pressure.md). Its frames keep their deadline.
func (tx *Sender) sharesDelay() bool {
	d := tx.shared.Decided()
	return (d.Recovering || d.PathRecovering || d.Bursting) && tx.repairGrace() > 0
}

// repairable returns the frame of a packet, or nil if that is no longer to be repaired.
// Where there is no room, a stale frame is given up just as it would be if it were yet to be sent. So it is if the picture is drifting.
func (tx *Sender) repairable(now mono.Time, s *stream, seq uint16) *media.Frame {
	f, transit := s.video.FrameOf(seq), tx.link.Transit(media.MaxPayload)-s.frames.HeldAbove()
	if f == nil || s.drift.forgoes(f) {
		return nil
	}
	overrun := now.Sub(mono.Time(tx.shared.overrunAt.Load())) < overrunOutlasted // it passes sooner than a picture could drift
	if !overrun && s.frames.Stale(now, f, transit) && !s.mends(f) && s.drift.slides(tx.delivery(now, s, f)) {
		s.drift.forgone = f
		return nil
	}
	switch behind := tx.shared.behind(); {
	case behind && s.outdated(f) && !tx.waitsAtHole(now, s, f): // it gets no grace
	case tx.sharesDelay(), overrun:
		transit -= ampleGrace
	case behind && tx.shared.Stated.NoDoor && !tx.shard.inDebt() && !tx.shared.Decided().Measured:
		// No crowd can deepen this edge's lag, and repairs are few.
		// It was that lag that made the viewer notice the loss late. Refused, it would ask ten times more.
		transit -= min(tx.repairGrace(), snugGrace)
	case behind && tx.progress.queued == 0: // a repair goes ahead of frames that wait for the edge's own pace
		transit = max(transit, repairTransitBehind)
	case !behind && f.Position >= s.key:
		transit -= tx.repairGrace()
	case !behind && !s.outdated(f) && tx.repairGrace() == ampleGrace: // a player that does not leap to the keyframe waits at the hole
		transit -= ampleGrace
	}
	if s.frames.Stale(now, f, transit) {
		return nil
	}
	return f
}

// outdated reports whether a frame is of a layer that the viewer has left or is leaving, at a keyframe that has come.
// On a late edge, repairs of it would only hold that keyframe up.
func (s *stream) outdated(f *media.Frame) bool {
	target := s.frames.Target()
	return target != nil && target.Slot() != f.Track && (f.Position < s.key || s.frames.CanFall())
}

// waitsAtHole reports whether a viewer still asks for a frame although the keyframe behind it has had time to come, and the edge can afford to answer.
// Its player does not leap to that keyframe, so a refusal would stop the picture until it gives up.
func (tx *Sender) waitsAtHole(now mono.Time, s *stream, f *media.Frame) bool {
	return f.Position < s.key && s.keyLeft < now.Add(-repairTransitBehind-tx.link.RoundTrip()) && tx.sharesDelay() && !tx.shard.inDebt()
}

// repairGrace returns how much later than a frame its repair may come, by the room that the layers being sent leave on the link.
func (tx *Sender) repairGrace() time.Duration {
	rate := 0
	for i := range tx.streams {
		if layer := tx.streams[i].frames.Layer(); layer != nil {
			rate += layer.Rate()
		}
	}
	switch {
	case tx.link.Carries(rate + rate/2):
		return ampleGrace
	case tx.link.Carries(rate):
		return snugGrace
	}
	return 0
}
