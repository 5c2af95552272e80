package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// layered returns three layers whose frames are references only once in so many.
func layered(period, references int) []*layerPlan {
	layers := aligned(period)
	for _, l := range layers {
		l.references = references
	}
	return layers
}

func (w *watcher) disposed(from int) (sent int) {
	for _, f := range w.frames[from:] {
		if f.Disposable {
			sent++
		}
	}
	return sent
}

func TestThinningBeginsAndEndsWithoutAKeyframe(t *testing.T) {
	s := newShow(t, layered(1000, 2)...)
	w := s.join(nil)
	s.run(21, w)
	w.Thin(DropDisposable)
	s.run(40, w)
	if got := len(w.frames); got != 21+20 || w.disposed(21) != 0 || w.KeyframeRequest(s.now) != nil {
		t.Fatalf("it took %d of 40 frames, and %d disposable ones", got-21, w.disposed(21))
	}
	w.requireLive(0)
	w.Thin(KeepAll)
	if s.run(20, w); len(w.frames) != 41+20 {
		t.Errorf("afterwards it took %d of 20 frames", len(w.frames)-41)
	}
	w.requireLive(0)
}

func TestAThinnedStartFromTheCacheCatchesUp(t *testing.T) {
	s := newShow(t, layered(600, 2)...)
	s.run(300)
	w := s.join(nil)
	w.Thin(DropDisposable)
	if s.run(161, w); instant(w.frames[0]) != 0 || len(w.frames) != 231 {
		t.Errorf("it took %d frames from number %d", len(w.frames), instant(w.frames[0]))
	}
	w.requireLive(0)
}

func TestThePictureRestsOnItsLastFrameThoughThatIsDisposable(t *testing.T) {
	s := newShow(t, layered(1000, 2)...)
	w := s.join(nil)
	w.Thin(DropDisposable)
	if s.run(20, w); instant(w.last()) != 18 {
		t.Fatalf("frame %d did not wait for its successor", instant(w.last()))
	}
	s.now = s.now.Add(longestThinnedGap.Duration() - frameTime)
	w.look()
	w.requireLive(0)
}

func TestThinningFreezesNoPicture(t *testing.T) {
	for name, plan := range map[string]layerPlan{"no references": {period: 200, references: 200}, "slides": {period: 200, references: 20, every: 10}} {
		s := newShow(t, &plan)
		w := s.join(nil)
		w.Thin(DropDisposable)
		for range 300 {
			s.run(1, w)
			if stood := time.Duration(s.frame-1-instant(w.last())) * frameTime; stood > max(longestThinnedGap.Duration(), time.Duration(plan.every-1)*frameTime) {
				t.Fatalf("%s: the picture stands for %v after frame %d", name, stood, instant(w.last()))
			}
		}
	}
}

func TestAViewerThatFallsBehindThinsBeforeItSkips(t *testing.T) {
	s := newShow(t, layered(100, 2)...)
	s.run(1)
	w := s.join(nil)
	w.aim(2)
	s.run(110, w)
	for _, c := range []struct {
		target  int
		transit time.Duration
		frames  int // of ten
	}{{2, thinFrom, 10}, {2, thinFrom + time.Millisecond, 5}, {1, thinFrom, 10}, {1, thinFrom + time.Millisecond, 5}, {1, 0, 10}} {
		w.aim(c.target)
		before := len(w.frames)
		for range 10 {
			s.run(1)
			w.SkipStale(s.now, func(int) time.Duration { return c.transit })
			w.look()
		}
		if got := len(w.frames) - before; got != c.frames {
			t.Errorf("with frames %v in transit it took %d of ten", c.transit, got)
		}
	}
}

func TestAnHeirKnowsWhichFramesWereSent(t *testing.T) {
	for thinnedUntil := 10; thinnedUntil <= 20; thinnedUntil++ {
		s := newShow(t, layered(50, 2)...)
		w := s.join(nil)
		s.run(50, w)
		w.frames = nil
		s.run(4, w)
		w.Thin(DropDisposable)
		s.run(thinnedUntil-4, w)
		w.Thin(KeepAll)
		s.run(20-thinnedUntil, w)
		sent, timestamps := slices.Clone(w.frames), make([]uint32, len(w.frames))
		slices.Reverse(sent)
		for i := range timestamps {
			timestamps[i] = uint32(1000 - i)
		}
		recent, place := w.Describe(sent, timestamps), w.Place(nil)
		s.run(1)
		// Release 0.7.1 reads only the timestamps.
		for known, told := range map[int]Recent{len(sent): recent, len(recent.Timestamps): {Timestamps: recent.Timestamps}} {
			heir := MigratedCursor(s.now, &s.Store, game, place, true)
			heir.Follow()
			if frames, stamps, _ := heir.Continue(s.now, told); known == 0 || !slices.Equal(frames, sent[:known]) || !slices.Equal(stamps, timestamps[:known]) {
				t.Errorf("thinned until frame %d: from %+v the heir finds %d frames, want %d", thinnedUntil, told, len(frames), known)
			}
		}
	}
}

func TestThinningKeepsEveryReferenceThroughChangesAndMigrations(t *testing.T) {
	for seed := range testkit.Seeds(uint64(200)) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newShow(t, layered(25+random.IntN(50), 2+random.IntN(3))...)
		s.run(1 + random.IntN(100))
		w := s.join(nil)
		tick := func(times int) {
			for range times {
				w.Continue(s.now, Recent{})
				s.run(1, w)
			}
		}
		for range 40 {
			switch random.IntN(5) {
			case 0:
				w.aim(random.IntN(3))
			case 1:
				s.run(random.IntN(60)) // its link has no room
			case 2:
				s.now = s.now.Add(time.Millisecond)
				w.Cursor = new(MigratedCursor(s.now, &s.Store, game, w.Place(nil), random.IntN(2) == 0))
				w.Follow()
			}
			w.Thin(Thinning(random.IntN(3)))
			tick(random.IntN(30))
		}
		w.Thin(KeepAll)
		tick(5) // a hand-over aims at the layer that it continues
		w.aim(1)
		tick(200)
		w.requireLive(1)
	}
}
