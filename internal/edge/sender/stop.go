package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A viewer that moves by itself is told, on each line, the timestamp after which another edge is to take over the picture.

const (
	// soundPause is longer than the 400 ms between the packets of Opus that is silent.
	soundPause = 600 * time.Millisecond
	// picturePause is longer than the time between the frames of slides.
	picturePause = 1500 * time.Millisecond
)

// StopAtKeyframe tells the viewer that, and ends each picture before its next keyframe. The audio goes on until the session ends.
// It carries the news too, since the picture may have no frame to carry it. A viewer whose next session overlaps this one
// is left for its next edge to count.
func (tx *Sender) StopAtKeyframe(overlaps bool) (hasAudio bool) {
	tx.progress.stopping = true
	tx.health.leaving.Store(overlaps)
	for i := range tx.streams {
		s := &tx.streams[i]
		if overlaps {
			tx.countBelowBest(s, -1)
		}
		after, playing := s.frames.HandOver()
		if playing {
			s.video.Hint(uint32(after))
		}
		if s.sound != nil {
			s.sound.track.Hint(uint32(after))
			hasAudio = true
		}
	}
	return hasAudio
}

// PlayOn undoes StopAtKeyframe and BeforeEachFrame. Frames past the timestamp that do not carry it tell the viewer so.
func (tx *Sender) PlayOn() {
	tx.progress.stopping = false
	tx.health.leaving.Store(false)
	for i := range tx.streams {
		s := &tx.streams[i]
		s.beforeFrame = nil
		s.frames.CancelHandOver()
		if s.video.WithdrawHint(); s.sound != nil {
			s.sound.track.WithdrawHint()
		}
	}
}

// stopLateLines ends the pictures of lines that have been added since then. The next session brings those.
func (tx *Sender) stopLateLines() {
	for i := range tx.streams {
		if s := &tx.streams[i]; s.late && !s.frames.Begun() {
			s.frames.HandOver()
		}
	}
}

// Stopped reports whether all the pictures have ended since then, and whether one has that was playing.
func (tx *Sender) Stopped() (all, some bool) {
	all = true
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.frames.Done() || !s.video.Idle() {
			all = false
		} else if s.served != 0 && !s.suspended() {
			some = true
		}
	}
	return all, some
}

// BeforeEachFrame has a function called between taking a frame of video and sending it.
func (tx *Sender) BeforeEachFrame(call func(mono.Time)) {
	for i := range tx.streams {
		tx.streams[i].beforeFrame = call
	}
}

// SentFrameAt reports whether a frame of video left whole in the tick of that time.
func (tx *Sender) SentFrameAt(now mono.Time) bool {
	for i := range tx.streams {
		if tx.streams[i].served == now {
			return true
		}
	}
	return false
}

// SendsVideo reports whether any flows.
func (tx *Sender) SendsVideo(now mono.Time) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; s.served != 0 && now.Sub(s.served) < picturePause && !s.suspended() {
			return true
		}
	}
	return false
}

// SendsAudio reports whether any flows. Without it, only the session's end can tell a viewer whose pictures have ended to move.
func (tx *Sender) SendsAudio(now mono.Time) bool {
	for i := range tx.streams {
		if s := tx.streams[i].sound; s != nil && s.served != 0 && now.Sub(s.served) < soundPause {
			return true
		}
	}
	return false
}

// AwaitsAudio reports whether audio is about to begin. It will tell the viewer of the drain, which the session's end could not: see MustStartOver.
func (tx *Sender) AwaitsAudio(now mono.Time) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; s.sound != nil && s.sound.served == 0 && !s.silenced() && s.sound.frames.CameSince(now.Add(-soundPause)) {
			return true
		}
	}
	return false
}

// MustStartOver reports whether the session cannot overlap the viewer's last one. Its end tells the client to stop that and ask again.
func (tx *Sender) MustStartOver() bool {
	for i := 0; !tx.progress.started && i < len(tx.streams); i++ {
		if s := &tx.streams[i]; !s.listening && !s.paused && s.frames.Unordered() {
			return true
		}
	}
	return false
}
