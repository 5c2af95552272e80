package cache

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

// The origin holds a stalled encoder's first frames, and passes them on together. A keyframe may fall anywhere in or after those.
func TestFramesThatWereHeldAfterAPauseAreStampedAsIfLive(t *testing.T) {
	const period, pause, held = 100, 200, 75
	for phase := range period {
		s := newShow(t, &layerPlan{period: period})
		s.run(1)
		w := s.join(nil)
		w.aim(0)
		s.run(2*period+phase, w)
		s.frame, s.now = s.frame+pause, s.now.Add((pause+held)*frameTime-held*time.Millisecond)
		live, liveAt, seen := firstPosition+media.Position(s.frame+held)*media.Ticks(frameTime), s.now.Add(held*time.Millisecond), len(w.frames)
		for n := range held + period {
			if n < held {
				s.now = s.now.Add(time.Millisecond - frameTime)
			}
			s.run(1, w)
			if old := (live - w.stamp).Duration() + s.now.Sub(liveAt); len(w.frames) > seen && old > 2*burst {
				t.Fatalf("phase %d: frame %d has a stamp that is %v old", phase, instant(w.last()), old)
			}
			if len(w.frames) == seen && s.now.Sub(liveAt) > burst {
				t.Fatalf("phase %d: the picture is still waiting", phase)
			}
		}
		w.requireLive(0)
	}
}

func TestAFreshFrameAfterAPauseDoesNotWait(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1000})
	s.run(1)
	w := s.join(nil)
	s.run(100, w)
	s.frame, s.now = s.frame+200, s.now.Add(200*frameTime)
	s.run(1, w)
	w.requireLive(0)
}
