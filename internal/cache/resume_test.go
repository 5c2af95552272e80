package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

func TestAViewerFromALostTimelineGetsRisingStampsAndIsHandedOverExactly(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 5))
		s := newShow(t, aligned(100)...)
		s.run(150)
		lead := []media.Position{6 * media.Second, shiftStep, 1 << 31}[seed%3] + media.Position(random.Int64N(int64(4*media.Second)))
		last := s.Publication(game).newestPosition() + lead
		old := s.join(new(uint32(last)))
		old.stamp = last
		sound := NewAudioCursor(old.Cursor)
		s.run(400+random.IntN(100), old)
		if _, stamp := sound.Next(); stamp != old.stamp || old.StampAt(s.now) != old.stamp {
			t.Fatalf("seed %d: the picture is at %d, the sound at %d and the reports at %d", seed, old.stamp, stamp, old.StampAt(s.now))
		}

		after, _ := old.HandOver()
		next := s.join(new(uint32(after)))
		next.stamp = after
		if s.run(150, old, next); !old.Done() || instant(next.frames[0]) != instant(old.last())+1 || next.shift != old.shift {
			t.Fatalf("seed %d: the old edge ended at %d and the new began at %d", seed, instant(old.last()), instant(next.frames[0]))
		}
	}
}

func TestAMoverIsNotStartedOnFramesThatWereOldWhenTheyCame(t *testing.T) {
	s := newShow(t)
	w := s.join(new(firstPosition.Timestamp(media.H264)))
	sound := NewAudioCursor(w.Cursor)
	for _, track := range []media.Track{0, media.Audio} {
		s.Frame(s.now, game, &media.Frame{Track: track, Key: true, Layers: 1, Position: firstPosition + 300*media.Second, Age: 50 * time.Millisecond})
	}
	picture, _ := w.Next(s.now)
	if heard, _ := sound.Next(); picture != nil || heard != nil {
		t.Errorf("it got the picture %v and the sound %v", picture, heard)
	}
}
