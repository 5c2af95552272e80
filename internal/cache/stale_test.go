package cache

import "testing"

func TestOnlyAViewerThatHadCaughtUpGivesUpAStaleGroup(t *testing.T) {
	s := newShow(t, aligned(200)...)
	kept, joiner := s.join(nil), s.join(nil)
	s.run(10, kept)
	s.run(int(maxLag.Duration()/frameTime) + 2)
	s.run(1, joiner)
	kept.SkipStale(s.now)
	joiner.SkipStale(s.now)
	s.run(80, kept, joiner)
	if joiner.requireLive(0); len(kept.frames) != 10 || len(joiner.frames) != s.frame {
		t.Errorf("of %d frames, one that was kept waiting got %d, and a joiner %d", s.frame, len(kept.frames), len(joiner.frames))
	}
	s.run(100, kept)
	kept.requireLive(0)
}

func TestAStaleGroupIsKeptIfTheNextIsFarOff(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	w := s.join(nil)
	s.run(1010, w)
	s.run(int(maxLag.Duration()/frameTime) + 2)
	w.SkipStale(s.now)
	if s.run(80, w); len(w.frames) != s.frame {
		t.Errorf("it got %d of %d frames", len(w.frames), s.frame)
	}
}

func TestAJoinerThatIsHeldUpKeepsItsGroup(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	s.run(150)
	w := s.join(nil)
	s.run(1, w)
	s.run(2 * int(maxLag.Duration()/frameTime))
	for range 200 {
		w.SkipStale(s.now)
		s.run(1, w)
	}
	if len(w.frames) != s.frame {
		t.Errorf("it got %d of %d frames", len(w.frames), s.frame)
	}
}

func TestAViewerThatSkipsIsNotSentAnotherLayersStaleKeyframe(t *testing.T) {
	s := newShow(t, &layerPlan{slot: 0, period: 100, at: 12}, &layerPlan{slot: 1, period: 100})
	s.run(101)
	w := s.join(nil)
	w.aim(1)
	s.run(9, w)
	s.run(int(maxLag.Duration()/frameTime) + 10)
	had := len(w.frames)
	w.SkipStale(s.now)
	if s.run(1, w); len(w.frames) != had {
		t.Errorf("at frame %d it was sent frame %d", s.frame, instant(w.frames[had]))
	}
	s.run(60, w)
	w.requireLive(1)
}

func TestAKeyframeOnTheHeelsOfAnotherGoesStaleLikeAnyFrame(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	w := s.join(nil)
	s.run(105, w)
	s.layers[0].at = 10
	s.run(50, w)
	if first, second := w.frames[100], w.frames[110]; !second.Key || w.Stale(first) || !w.Stale(second) {
		t.Errorf("of two keyframes 0.2 s apart, stale are the first: %v, the second: %v", w.Stale(first), w.Stale(second))
	}
}

func TestAViewerThatSkipsKeepsItsOwnLayersKeyframeHoweverLate(t *testing.T) {
	s := newShow(t, aligned(100)...)
	w := s.join(nil)
	s.run(95, w)
	s.run(int(maxLag.Duration()/frameTime) + 10)
	w.SkipStale(s.now)
	if s.run(1, w); instant(w.last()) < 100 {
		t.Errorf("at frame %d it stands at frame %d", s.frame, instant(w.last()))
	}
}
