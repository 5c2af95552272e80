package cache

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

func TestAViewerFromALostTimelineGetsRisingStampsAndIsHandedOverExactly(t *testing.T) {
	const spread, justPast = 4 * media.Second, maxLead + media.Second/10
	// The last two lie on either side of the furthest that a timestamp can be ahead.
	leads := []media.Position{justPast, 6 * media.Second, shiftStep, 1<<31 + maxLead - spread, -1<<31 + justPast}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 5))
		s := newShow(t, aligned(100)...)
		s.run(150)
		lead := leads[seed%5] + media.Position(random.Int64N(int64(spread)))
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
	for _, track := range []media.TrackID{0, media.Audio} {
		s.Frame(s.now, game, &media.Frame{Track: track, Key: true, Layers: 1, Position: firstPosition + 300*media.Second, Age: 50 * time.Millisecond})
	}
	picture, _ := w.Next(s.now)
	if heard, _ := sound.Next(); picture != nil || heard != nil {
		t.Errorf("it got the picture %v and the sound %v", picture, heard)
	}
}

// The browser player counts on this to change over from a session that has played on.
func TestPicturesGainOnTheirStampsThreefoldUntilTheyMeet(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 6))
		s := newShow(t, &layerPlan{slot: 0, period: 200}, &layerPlan{slot: 1, period: 200, at: random.IntN(200)})
		s.run(250)
		after := s.Publication(game).newestPosition()
		w := s.join(new(uint32(after)))
		s.run(random.IntN(400))
		var first media.Position
		for range 400 {
			w.aim(random.IntN(2))
			if s.run(1 + random.IntN(3)); random.IntN(4) == 0 {
				continue
			}
			for f, stamp := w.Next(s.now); f != nil; f, stamp = w.Next(s.now) {
				if first = cmp.Or(first, stamp); f.Position < min(stamp, after+3*(stamp-first)) {
					t.Fatalf("seed %d: the frame %d past the cursor was stamped %d past the first", seed, f.Position-after, stamp-first)
				}
			}
		}
		if first == 0 {
			t.Fatalf("seed %d: no frame came", seed)
		}
	}
}

// A starved edge can believe that it is level while it is seconds behind the mover's last one.
func TestAMoverAheadOfATimelineThatHasLongRunIsNotSentWhatItHasSeen(t *testing.T) {
	s := newShow(t, aligned(100)...)
	for from := s.now; s.now.Sub(from) < 2*youngFor; {
		s.run(100)
	}
	seen := s.Publication(game).newestPosition() + 3*media.Second
	w := s.join(new(uint32(seen)))
	if s.run(600, w); len(w.frames) == 0 || w.frames[0].Position <= seen || w.shift != 0 {
		t.Errorf("it got %d frames, shifted by %d", len(w.frames), w.shift)
	}
}

func TestTheStampsOfAViewerThatCatchesUpKeepToItsTimelinesTicks(t *testing.T) {
	const step = 3010 // of which a third is odd
	s := newShow(t)
	w, restamped := s.join(nil), 0
	for n := range media.Position(90) {
		s.now = s.now.Add(media.Position(step).Duration())
		s.Frame(s.now, game, &media.Frame{Key: n == 0, Layers: 1, Position: firstPosition + n*step})
		if w.Follow(); n < 45 {
			continue
		}
		for f, stamp := w.Next(s.now); f != nil; f, stamp = w.Next(s.now) {
			if (stamp-f.Position)%2 != 0 {
				t.Fatalf("the frame at %d is stamped %d", f.Position, stamp)
			}
			if stamp != f.Position {
				restamped++
			}
		}
	}
	if restamped == 0 {
		t.Error("it did not catch up")
	}
}

// A client ties its sound to the picture's clock by these stamps, and makes its after= from that.
func TestAPublicationWithNoFrameYetHasNoLiveStamp(t *testing.T) {
	s := newShow(t, aligned(100)...)
	w := s.join(nil)
	s.run(150, w)
	s.Begin(game)
	if w.Follow(); w.StampAt(s.now) != 0 {
		t.Errorf("after a frame at %d the reports are at %d", w.stamp, w.StampAt(s.now))
	}
	if s.run(1); w.StampAt(s.now) != w.stamp+media.Ticks(frameTime) {
		t.Errorf("one frame after that at %d the reports are at %d", w.stamp, w.StampAt(s.now))
	}
}

// moveWithoutNames has a viewer ask with after= alone, 600 ms after its last frame.
func (s *show) moveWithoutNames() *watcher {
	after := uint32(s.Publication(game).newestPosition())
	s.run(30)
	w := s.join(&after)
	w.Recall(media.Sighting{}, media.Sighting{})
	w.aim(0)
	return w
}

// The layers' skew counts from the viewer's last frame, not from its request. Another viewer may have asked for the keyframe, and the next takes 2 s.
func TestAMoverWithoutNamesAsksForAKeyframeAndGetsTheFirstAfterItsRequest(t *testing.T) {
	for _, skew := range []media.Position{0, media.Second / 10, media.Second / 2} {
		for before := range 30 {
			s := newShow(t, aligned(100)...)
			s.skew = skew
			s.run(170 - before)
			w := s.moveWithoutNames()
			if w.look(); w.KeyframeRequest(s.now) == nil {
				t.Fatalf("with a skew of %v it asked for no keyframe", skew.Duration())
			}
			if s.run(150, w); instant(w.frames[0]) != 200 {
				t.Fatalf("with a skew of %v, and %d frames before frame 200, it began at %d", skew.Duration(), before, instant(w.frames[0]))
			}
		}
	}
}

// The timestamp is older than any frame that the edge has had, as it is at an edge that has only just fetched the stream.
func TestOnlyATicketSparesAMoverWithAnUnknownTimestampTheTrail(t *testing.T) {
	for vouched, want := range map[bool]mono.Time{true: 0, false: mono.Start.Add(time.Second + signal.DefaultTrail)} {
		var store Store
		var c Cursor
		var first mono.Time
		store.Begin(game)
		for n := 0; first == 0 && n < 100; n++ {
			now := mono.Start.Add(time.Duration(n) * 100 * time.Millisecond)
			frame := &media.Frame{Key: n%20 == 0, Position: 100*media.Second + media.Ticks(now.Sub(mono.Start))}
			frame.Publication.Lag = signal.DefaultTrail
			if store.Frame(now, game, frame); n == 10 {
				if c = NewCursor(now, &store, game, new(uint32(90*media.Second))); vouched {
					c.Vouch()
				}
			}
			if n >= 10 {
				c.Follow()
				if f, _ := c.Next(now); f != nil {
					first = now
				}
			}
		}
		if first < want || first > max(want, mono.Start).Add(2*time.Second) {
			t.Errorf("vouched for: %v; it began %v after its request", vouched, first.Sub(mono.Start)-time.Second)
		}
	}
}

func TestAMoverWithoutNamesGetsAKeyframeThatCameDuringItsMove(t *testing.T) {
	if testkit.ExpectFailure(t, "it began at frame 800") {
		return
	}
	s := newShow(t, &layerPlan{period: 400})
	s.run(380)
	w := s.moveWithoutNames()
	if s.run(400, w); instant(w.frames[0]) != 400 {
		t.Errorf("it began at frame %d", instant(w.frames[0]))
	}
}

// Without sender reports, the origin holds the upper layers for 1.5 s. The mover may already have waited 2 s for a keyframe.
func TestAMoverBeginsWithinASecondOfARestartWithoutSenderReports(t *testing.T) {
	if testkit.ExpectFailure(t, "it had no picture") {
		return
	}
	s := newShow(t, aligned(100)...)
	s.skew = media.Second / 4
	s.run(170)
	w := s.moveWithoutNames()
	s.Begin(game)
	s.layers[1].stopped, s.layers[2].stopped = true, true
	if s.run(50, w); len(w.frames) == 0 {
		t.Error("it had no picture")
	}
}
