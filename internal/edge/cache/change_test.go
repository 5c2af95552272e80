package cache

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

func atOnce(int) time.Duration { return 0 }

// play is run for a viewer whose stale frames are skipped, as an edge's are.
func (s *show) play(frames int, w *watcher) {
	for range frames {
		w.SkipStale(s.now, atOnce)
		s.run(1, w)
	}
}

func TestALayerWhoseClockStoodStillIsLeftWithoutAStepBack(t *testing.T) {
	for _, stood := range []int{10, 30, 75, 150} {
		for wait := 0; wait < 100; wait += 7 {
			s := newShow(t, aligned(100)...)
			s.run(1)
			w, top := s.join(nil), s.layers[2]
			w.aim(2)
			s.play(200+wait, w)
			top.stopped = true
			s.play(stood, w)
			top.slip = media.Position(stood) * media.Ticks(frameTime)
			top.stopped, top.skew = false, -top.slip
			s.play(3, w)
			mover, last := s.join(new(uint32(w.stamp))), w.last()
			w.aim(0)
			s.play(100, w)
			top.skew, top.slip = 0, 0
			s.run(210, w, mover)
			if w.requireLive(0); instant(mover.frames[0]) <= instant(last) {
				t.Fatalf("a mover went from frame %d to %d", instant(last), instant(mover.frames[0]))
			}
		}
	}
}

func TestAViewerThatSkipsStaleFramesAllowsForTheSkew(t *testing.T) {
	layers := aligned(50)
	layers[0].skew, layers[0].late = media.Second/5, 10
	s := newShow(t, layers...)
	s.skew = media.Second / 4
	s.run(20)
	w := s.join(nil)
	w.aim(2)
	s.run(134, w)
	s.run(6)
	w.aim(0)
	w.SkipStale(s.now, func(int) time.Duration { return time.Second })
	s.run(100, w)
	w.requireLive(0)
}

func TestALateLayerIsReachedWithoutAGap(t *testing.T) {
	for _, late := range []int{15, 25, 39} {
		layers := aligned(100)
		layers[2].late = late
		s := newShow(t, layers...)
		s.run(150)
		w := s.join(nil)
		s.play(60, w)
		if w.aim(2); !w.CanRiseTo(s.now, w.Target()) {
			t.Fatalf("a layer that is %d frames late is no choice", late)
		}
		s.play(200, w)
		if w.requireLive(2); len(w.frames) != instant(w.last())-instant(w.frames[0])+1 {
			t.Errorf("the change to a layer that is %d frames late skipped some", late)
		}
	}
}

func TestALayerThatIsOutOfReachHoldsNobodyBack(t *testing.T) {
	for name, spoil := range map[string]func(*show){
		"late":        func(s *show) { s.layers[2].late = 60 },
		"out of step": func(s *show) { s.skew = 2 * media.Second },
	} {
		s := newShow(t, aligned(100)...)
		spoil(s)
		s.run(110)
		w := s.join(nil)
		s.play(100, w)
		if w.aim(2); w.CanRiseTo(s.now, w.Target()) {
			t.Errorf("a layer that is far %s is a choice", name)
		}
		s.play(200, w)
		w.requireLive(0)
	}
}

func TestALayerOfOneFrameASecondRuns(t *testing.T) {
	layers := aligned(100)
	layers[0].every = 50
	s := newShow(t, layers...)
	s.run(1)
	slow := s.Publication(game).Layers()[0]
	for range 200 {
		if s.run(1); !slow.Running(s.now) {
			t.Fatalf("it counts as stopped at frame %d", s.frame)
		}
	}
	layers[0].stopped = true
	if s.run(75); slow.Running(s.now) {
		t.Error("it still runs after it has stopped")
	}
}

func TestAStoppedLayerIsLeftAtAnyOtherLayersKeyframe(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	s.run(1)
	w := s.join(nil)
	w.aim(2)
	s.run(50, w)
	s.layers[2].stopped, s.layers[0].at = true, 100
	s.run(40, w)
	w.aim(1)
	s.run(15, w)
	w.requireLive(0)
}

func TestTheKeyframeThatAChangeAsksForIsUsed(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	s.skew = media.Second / 4
	w := s.join(nil)
	s.run(50, w)
	w.aim(2)
	for w.Hurry(); w.KeyframeRequest(s.now) == nil && s.frame < 70; {
		s.run(1, w)
	}
	s.layers[2].at = s.frame
	s.run(30, w)
	w.requireLive(2)
}

func TestAChangeAsksForNoKeyframeThatWouldBeTooNearTheLast(t *testing.T) {
	s := newShow(t, aligned(200)...)
	w := s.join(nil)
	s.run(10, w)
	w.aim(2)
	s.run(195, w)
	for w.aim(0); w.KeyframeRequest(s.now) == nil && s.frame < 250; {
		s.run(1, w)
	}
	if since := time.Duration(s.frame-200) * frameTime; since <= media.NearKeyframes.Duration() || since > 400*time.Millisecond {
		t.Errorf("it asked %v after the last keyframe", since)
	}
}

func TestFramesOfAnEncoderThatRunsSlowAreWorthRepairing(t *testing.T) {
	for _, speed := range []float64{0.9, 0.8, 0.5} {
		s := newShow(t, &layerPlan{period: 100})
		w := s.join(nil)
		for range 1500 {
			s.now = s.now.Add(time.Duration(float64(frameTime) * (1/speed - 1)))
			if s.run(1, w); s.frame > 100 && w.Stale(s.now.Add(100*time.Millisecond), w.last(), 50*time.Millisecond) {
				t.Fatalf("at %v times real time, frame %d is given up", speed, s.frame)
			}
		}
	}
}

func TestADrainOfALayerWhoseClockStoodStillRepeatsNothing(t *testing.T) {
	for _, stood := range []int{10, 30, 75} {
		for wait := range 100 {
			s := newShow(t, aligned(100)...)
			s.run(1)
			old, top := s.join(nil), s.layers[2]
			old.aim(2)
			s.run(100+wait, old)
			top.stopped = true
			old.Aim(nil)
			s.run(min(stood, 30), old)
			s.run(stood - min(stood, 30))
			top.slip = media.Position(stood) * media.Ticks(frameTime)
			top.stopped, top.skew = false, -top.slip
			s.run(10, old)
			after, _ := old.HandOver()
			next := s.join(new(uint32(after)))
			if s.run(350, old, next); instant(next.frames[0]) <= instant(old.last()) {
				t.Fatalf("the old edge ended at %d and the new began at %d", instant(old.last()), instant(next.frames[0]))
			}
		}
	}
}

func TestAViewerWhoWasHeldBackInVainCatchesUp(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.skew = media.Second
	w := s.join(nil)
	s.play(105, w)
	w.aim(2)
	s.play(60, w)
	w.aim(0)
	s.play(30, w)
	w.requireLive(0)
}

func TestALayerWhoseKeyframesRaiseTheSkewIsReached(t *testing.T) {
	layers := aligned(50)
	layers[2].keySkew = media.Second / 5
	s := newShow(t, layers...)
	w := s.join(nil)
	s.play(60, w)
	w.aim(2)
	s.play(80, w)
	w.requireLive(2)
}

func TestAMoverDoesNotWaitOutTheDoubtOfALayerThatItCannotHaveRepeated(t *testing.T) {
	const doubt = 3 * media.Second
	for name, spoil := range map[string]func(*show){
		"another layer may be late":         func(s *show) { s.layers[2].says = doubt },
		"another layer's clock stood still": func(s *show) { s.layers[2].skew, s.layers[2].slip = -doubt/3, doubt },
		"its own layer may be early":        func(s *show) { s.layers[0].slip = doubt },
	} {
		for wait := 0; wait < 100; wait += 7 {
			s := newShow(t, aligned(100)...)
			spoil(s)
			s.run(300)
			old := s.join(nil)
			s.run(100+wait, old)
			mover := s.join(new(uint32(old.stamp)))
			mover.aim(0)
			if s.run(101, mover); len(mover.frames) == 0 || instant(mover.frames[0]) <= instant(old.last()) {
				t.Fatalf("%s: a mover got %d frames in a keyframe period", name, len(mover.frames))
			}
		}
	}
}

func TestALayerThatMayBeNearlyASecondOutOfStepIsReached(t *testing.T) {
	layers := aligned(100)
	layers[2].at, layers[2].says = 45, 45*media.Ticks(frameTime)
	s := newShow(t, layers...)
	s.run(150)
	w := s.join(nil)
	s.play(60, w)
	if w.aim(2); !w.CanRiseTo(s.now, w.Target()) {
		t.Fatal("it is no choice")
	}
	s.play(200, w)
	w.requireLive(2)
}
