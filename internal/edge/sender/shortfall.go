package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/edge/source"
)

// This file tells an outlier.Meter how the main picture reaches the viewer.

// noteShortfall takes the share of lost packets that has just been reported, if any has.
func (tx *Sender) noteShortfall(now mono.Time, main *stream, loss float64, reported bool) {
	tx.health.shortfall.Note(now, outlier.Look{Waited: tx.waited(now, main), Loss: loss, Reported: reported})
}

// waited returns how long the viewer has gone without video for a reason that lies at this edge, or on the way from it.
func (tx *Sender) waited(now mono.Time, main *stream) time.Duration {
	switch unacknowledged := tx.unacknowledgedFor(now); {
	case unacknowledged > 0:
		return unacknowledged
	case tx.progress.stopping:
		return 0
	case main.frames.Skipping() && now.Sub(main.frames.Publication().LiveAt()) < liveness.UnheardFor:
		return now.Sub(main.served)
	case !main.video.Idle():
		return now.Sub(max(main.arrived, main.served))
	}
	return min(main.frames.Waited(now), now.Sub(main.served))
}

// unacknowledgedFor returns for how long the viewer has been there, and yet has not reported on what it was sent. It is zero if no report is overdue.
func (tx *Sender) unacknowledgedFor(now mono.Time) time.Duration {
	switch conn, began := tx.receiver.conn, tx.main().opening.began; {
	case conn == nil || now.Sub(conn.Heard()) >= liveness.UnansweredDoubt:
	case tx.link.Overdue(now):
		return now.Sub(tx.acks.Latest)
	case tx.acks.Count == 0 && tx.browser && tx.Numbered() && began != 0 && !tx.demand.migrating.Load():
		return max(now.Sub(began)-liveness.UnansweredDoubt, 0) // its round trip is not known yet
	}
	return 0
}

// GetsOnlyHeartbeats reports whether a viewer that used to get its media has long had none of it. It cannot tell that from a silent sender.
func (tx *Sender) GetsOnlyHeartbeats(now mono.Time) bool {
	return tx.acks.Regular() && tx.unacknowledgedFor(now) > liveness.UnansweredAlone
}

// LacksFrames reports whether the viewer has probably missed video that no repair will bring, and so needs a keyframe.
// A request for one does not show that: a whole audience may make those at once, with its pictures whole.
func (tx *Sender) LacksFrames(now mono.Time) bool {
	main := tx.main()
	return tx.health.shortfall.LosesFrames() || main.brokenAt > main.key || tx.unacknowledgedFor(now) > liveness.UnansweredDoubt
}

// sparesLink reports whether the viewer is about to leave an unwell edge, and loses too many packets to see anything.
// It is then sent only heartbeats, which frees a narrowed link for the calls that hand it over.
func (tx *Sender) sparesLink() bool {
	return tx.health.shortfall.LosesFrames() && tx.shared.Source.SavesKeyframes.Load()
}

// CountShortfall adds the viewer to the counts if it is being sent video, and reports whether it has been told to leave. Any goroutine may call it.
func (tx *Sender) CountShortfall(now mono.Time, counts *outlier.Counts) (leaving bool) {
	h := &tx.health
	if leaving = h.leaving.Load(); !leaving && h.frozenAt.Load() != 0 {
		h.shortfall.Count(now, counts)
	}
	return leaving
}

// NoteDeparture tells the edge how the viewer fared last. It may have been sent nothing for a while before its session ended.
func (tx *Sender) NoteDeparture(now mono.Time, departed *outlier.Departed, passedOn bool) {
	if h := &tx.health; h.frozenAt.Load() != 0 {
		loss, reported := tx.link.TakeReported()
		departed.Add(now, &h.shortfall, outlier.Look{Loss: loss, Reported: reported}, passedOn)
	}
}

// LosesPackets reports whether any has lately been lost on the way to the viewer.
func (tx *Sender) LosesPackets(now mono.Time) bool { return tx.link.Loss(now) > 0 }

// PlaysSteadily reports whether every picture that has a sender is flowing and can soon have a keyframe, and none has lately lost its sender.
// A move at any other time could cost a line its keyframe, or have to start over in another publication.
func (tx *Sender) PlaysSteadily(now mono.Time) bool {
	for i := range tx.streams {
		switch s, p := &tx.streams[i], tx.streams[i].frames.Publication(); {
		case s.paused || s.soundOnly():
		case p == nil && s.served != 0 && now.Sub(s.served) < source.OffAirAfter+picturePause:
			return false
		case p != nil && (!s.frames.OnTarget() || !s.frames.KeyframeAtHand() || now.Sub(s.served) >= picturePause):
			return false
		}
	}
	return tx.SendsVideo(now) && !tx.LacksFrames(now)
}
