package cache

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

// The viewer asks in every frame, and the sender answers at once and keeps its beat.
func TestRoutineRequestsGetOnlyARationWhereKeyframesAreFrequent(t *testing.T) {
	const period = 100
	layer := &layerPlan{period: period}
	s := newShow(t, layer)
	w := s.join(nil)
	s.run(2*period, w)
	w.aim(0)
	requests := 0
	for s.frame < 32*period {
		if w.Lose(s.now); w.KeyframeRequest(s.now) != nil {
			if requests++; s.frame%period < period*3/10 || s.frame%period > period*6/10 {
				t.Errorf("it asked %v into a group", time.Duration(s.frame%period)*frameTime)
			}
			layer.at = s.frame % period
		}
		s.run(1, w)
		layer.at = 0
	}
	if requests < 5 || requests > 7 {
		t.Errorf("it asked %d times in a minute", requests)
	}
}

func TestALostPictureIsAskedForOnceAndAtOnceWhereKeyframesAreRare(t *testing.T) {
	s := newShow(t, &layerPlan{period: 200})
	w := s.join(nil)
	s.run(410, w)
	if w.Lose(s.now); w.LostLayer(s.now) == nil || w.LostLayer(s.now) != nil {
		t.Error("it did not ask once")
	}
}

func TestARequestThatWaitsIsMadeIfTheKeyframeDoesNotCome(t *testing.T) {
	layer := &layerPlan{period: 100}
	s := newShow(t, layer)
	w := s.join(nil)
	s.run(290, w)
	w.aim(0)
	layer.period = 1000
	for w.Lose(s.now); w.KeyframeRequest(s.now) == nil && s.frame < 400; {
		s.run(1, w)
	}
	if s.frame < 300 || s.frame > 310 {
		t.Errorf("it asked at frame %d, and the keyframe was due at 300", s.frame)
	}
}

func TestOnlyAMoverWithoutAPictureAsksAheadOfAFrequentKeyframe(t *testing.T) {
	for age, asks := range map[time.Duration]bool{0: true, media.StillPlaying: false} {
		layer := &layerPlan{period: 100}
		s := newShow(t, layer)
		s.run(220)
		w, asked := s.join(new(uint32(layer.previousSent.Position))), false
		w.Recall(media.Sighting{Name: s.name, Age: age}, media.Sighting{})
		for range 70 {
			s.run(1, w)
			w.aim(0)
			asked = asked || w.KeyframeRequest(s.now) != nil
		}
		if s.run(20, w); asked != asks || len(w.frames) == 0 {
			t.Errorf("with an age of %v it asked: %v, and got %d frames", age, asked, len(w.frames))
		}
	}
}

func TestAChangeAmidFrequentKeyframesAsksOnlyWellClearOfBoth(t *testing.T) {
	s := newShow(t, aligned(100)...)
	w := s.join(nil)
	s.run(10, w)
	w.aim(2)
	s.run(195, w)
	for w.aim(0); w.KeyframeRequest(s.now) == nil && s.frame < 250; {
		s.run(1, w)
	}
	if since := time.Duration(s.frame-200) * frameTime; since < routineFrom.Duration() || since > 700*time.Millisecond {
		t.Errorf("it asked %v after the last keyframe", since)
	}
}

func TestAViewerWhoLosesTheKeyframeThatItWaitedForDrawsTheNextRationEarly(t *testing.T) {
	for lostItToo, want := range map[bool]int{true: 1, false: 0} {
		layer := &layerPlan{period: 100}
		s := newShow(t, layer)
		w := s.join(nil)
		s.run(210, w)
		w.aim(0)
		layer.at = 35 // which spends the ration
		s.run(80, w)
		layer.at = 0
		if s.run(100, w); lostItToo {
			w.Lose(s.now)
		}
		s.run(20, w)
		requests := 0
		for w.Lose(s.now); s.frame%100 < 90; s.run(1, w) {
			if w.KeyframeRequest(s.now) != nil {
				requests++
			}
		}
		if requests != want {
			t.Errorf("having lost the last keyframe too (%v), it asked %d times", lostItToo, requests)
		}
	}
}

// Two backups can have heard the dead edge last 300 ms apart, if one renewal was late or two edges failed.
func TestUnderALongTermNoBackupAsksForAKeyframeThatAnotherCouldNotUse(t *testing.T) {
	const apart = 15 // frames
	layer := &layerPlan{period: 1000}
	s := newShow(t, layer)
	s.run(100)
	migrate := func() *watcher {
		w := s.join(nil)
		w.Cursor = new(MigratedCursor(s.now, &s.Store, game, Place{After: new(uint32(layer.previousSent.Position)), Name: s.name, Margin: lease.Margin(0)}, false))
		return w
	}
	backups := []*watcher{migrate()}
	for began := s.frame; s.frame < began+50; s.run(1, backups...) {
		if s.frame == began+apart {
			backups = append(backups, migrate())
		}
		for _, w := range backups {
			if w.aim(0); w.KeyframeRequest(s.now) != nil && layer.at == 0 { // the sender answers only once
				layer.at = s.frame
			}
		}
	}
	for i, w := range backups {
		if len(w.frames) == 0 {
			t.Errorf("the viewer of backup %d has no picture", i+1)
		}
	}
}

// An edge that has just started has seen one keyframe, and its first viewers all begin below their layer.
func TestAtANewEdgeARiseIsAskedForOnlyOnceAFrequentKeyframeIsOverdue(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	s.run(10)
	w := s.join(nil)
	s.run(10, w)
	for w.aim(2); w.KeyframeRequest(s.now) == nil; {
		s.run(1, w)
	}
	if waited := w.Target().newest.Load().Position - w.Target().opening; waited < shortGroup || waited > shortGroup+beatTolerance {
		t.Errorf("it asked %v into the group", waited.Duration())
	}
}
