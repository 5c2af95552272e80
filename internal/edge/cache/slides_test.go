package cache

import (
	"testing"
	"time"
)

const ticksPerSlide = int(2 * time.Second / frameTime)

// newSlides returns a sender of one frame in 2 s, which makes keyframes only when asked.
func newSlides(t *testing.T) *show {
	return newShow(t, &layerPlan{period: 1 << 20, every: ticksPerSlide})
}

// The edge looks for requests before it sends a new frame, when the viewer's last is a whole frame time old.
func TestAViewerOfSlowSlidesDoesNotPassForOneThatLags(t *testing.T) {
	s := newSlides(t)
	s.run(1)
	w := s.join(nil)
	w.aim(0)
	for range 30 * ticksPerSlide {
		if s.run(1); w.KeyframeRequest(s.now) != nil {
			t.Fatalf("it requests a keyframe at slide %d", s.frame/ticksPerSlide)
		}
		w.look()
	}
}

// A request just before a slide would keep the origin from asking until after the next, so a viewer who fails over would miss that.
func TestAJoinerOfSlowSlidesAsksOnlyAfterASlideAndIfItHasManyToCatchUpOn(t *testing.T) {
	for _, slides := range []int{3, 30, 50} {
		for phase := 1; phase < ticksPerSlide; phase += 7 {
			s := newSlides(t)
			s.run(slides*ticksPerSlide + phase)
			w, asked := s.join(nil), false
			w.aim(0)
			for range ticksPerSlide {
				if w.KeyframeRequest(s.now) != nil {
					if asked = true; (s.frame-1)%ticksPerSlide > ticksPerSlide/2 {
						t.Fatalf("it asks %d ticks after a slide", s.frame%ticksPerSlide)
					}
				}
				s.run(1, w)
			}
			if asked != (slides == 50) {
				t.Errorf("with %d slides to catch up on, it has asked: %v", slides, asked)
			}
		}
	}
}

func TestAMoverWhoseKeyframeHasJustComeAsksForNoOther(t *testing.T) {
	s := newSlides(t)
	old := s.join(nil)
	s.run(ticksPerSlide+50, old)
	w := s.join(new(uint32(old.stamp)))
	if w.aim(0); w.KeyframeRequest(s.now) == nil {
		t.Fatal("it does not ask")
	}
	s.layers[0].at = 2 * ticksPerSlide
	if s.run(51); w.KeyframeRequest(s.now) != nil {
		t.Error("it asks again")
	}
	w.look()
	w.requireLive(0)
}
