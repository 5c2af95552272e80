package cache

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/media"
)

func TestAHandOverLosesAndRepeatsNothing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		layers := aligned(100)
		for _, l := range layers {
			l.at = random.IntN(100) * int(seed%2)
		}
		s := newShow(t, layers...)
		s.run(100)
		old := s.join(nil)
		old.aim(random.IntN(3))
		s.run(100+random.IntN(100), old)
		after, _ := old.HandOver()
		s.run(10, old)
		next := s.join(new(uint32(after)))
		s.run(150, old, next)
		if !old.Done() || instant(next.frames[0]) != instant(old.last())+1 {
			t.Fatalf("seed %d: the old edge ended at %d and the new began at %d", seed, instant(old.last()), instant(next.frames[0]))
		}
	}
}

func TestAHandOverRepeatsNothingWhileLayersStopAndComeBack(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 3))
		layers := aligned(100)
		s := newShow(t, layers...)
		s.run(100)
		old := s.join(nil)
		old.aim(random.IntN(3))
		s.run(100+random.IntN(100), old)
		halting := layers[1+random.IntN(2)]
		halting.stopped = true
		s.run(random.IntN(100), old)

		after, _ := old.HandOver()
		sent := len(old.frames)
		if s.run(12, old); len(old.frames) == sent { // no frame has told the viewer
			after = old.stamp + media.GuessedLead
		}
		next := s.join(new(uint32(after)))
		s.run(random.IntN(100), old, next)
		halting.stopped, halting.at = false, s.frame%100
		s.run(150, old, next)
		if !old.Done() || instant(next.frames[0]) <= instant(old.last()) {
			t.Fatalf("seed %d: the old edge ended at %d and the new began at %d", seed, instant(old.last()), instant(next.frames[0]))
		}
	}
}

// The next edge may have started at the old publication's last keyframe, which this one never got to.
func TestTheOldEdgeOfAHandOverStopsAtTheOpeningOfASenderThatWasBackAtOnce(t *testing.T) {
	const first = 80
	for told := range uint8(2) {
		layer := &layerPlan{period: 100}
		s := newShow(t, layer)
		s.told = told
		old := s.join(nil)
		s.run(50, old)
		after, _ := old.HandOver()
		next := s.join(new(uint32(after)))
		s.run(30, old, next)
		s.Begin(game)
		layer.at = s.frame
		s.run(150, old, next)
		if instant(old.last()) != 79 || instant(next.frames[0]) != first {
			t.Errorf("told of %d layers, the old edge ended at %d and the new began at %d, not %d", told, instant(old.last()), instant(next.frames[0]), first)
		}
	}
}

func TestAMoverThatIsHandedOverBeforeItsKeyframeGetsItFromTheNextEdgeAlone(t *testing.T) {
	layer := &layerPlan{period: 30}
	s := newShow(t, layer)
	s.run(10)
	after := uint32(layer.previousSent.Position)
	old := s.join(&after)
	s.run(15, old)
	old.HandOver()
	next := s.join(&after)
	if s.run(10, old, next); len(old.frames) > 0 || !old.Done() || instant(next.frames[0]) != 30 {
		t.Errorf("the old edge sent %d frames, and the new began at %d", len(old.frames), instant(next.frames[0]))
	}
}

func TestAHandOverStopsAtTheFirstOfTwoKeyframes(t *testing.T) {
	layer := &layerPlan{period: 1000}
	s := newShow(t, layer)
	s.run(1)
	w := s.join(nil)
	s.run(10, w)
	w.HandOver()
	s.run(40, w)
	last := w.last()
	layer.period = 1
	s.run(2)
	if s.run(2, w); w.last() != last || !w.Done() {
		t.Errorf("it went on to frame %d; the first keyframe is frame %d", instant(w.last()), instant(last)+1)
	}
}

func TestAMoverStartsAtTheFirstOfTwoKeyframes(t *testing.T) {
	layer := &layerPlan{period: 1000}
	s := newShow(t, layer)
	s.run(10)
	after := uint32(layer.previousSent.Position)
	layer.period = 3
	s.run(6)
	w := s.join(&after)
	if s.run(1, w); instant(w.frames[0]) != 12 {
		t.Errorf("it started at frame %d; the first keyframe is frame 12", instant(w.frames[0]))
	}
}

func TestSoundStartsLiveOrAtAMoversCursor(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.run(50)
	after := firstPosition + 60*media.Ticks(frameTime)
	mover := s.join(new(uint32(after)))
	old, next := NewAudioCursor(s.join(nil).Cursor), NewAudioCursor(mover.Cursor)
	heard := map[*AudioCursor][]int{}
	for range 15 {
		s.run(2, mover)
		for _, c := range []*AudioCursor{&old, &next} {
			for f, _ := c.Next(); f != nil; f, _ = c.Next() {
				heard[c] = append(heard[c], instant(f))
			}
		}
	}
	for c, first := range map[*AudioCursor]int{&old: 51, &next: 61} {
		if all := heard[c]; all[0] != first || len(all) != 80-first || !slices.IsSortedFunc(all, cmp.Compare) || len(slices.Compact(all)) != 80-first {
			t.Errorf("heard %v, want %d to 79", all, first)
		}
	}
}

// The sound carries the cursor, and a sender may be back with sound before the viewer has gone.
func TestAHandOverBetweenSendersNamesTheLastPicture(t *testing.T) {
	s := newShow(t, aligned(10)...)
	w := s.join(nil)
	s.run(15, w)
	s.End(game)
	w.Follow()
	if after, playing := w.HandOver(); playing || after != w.stamp {
		t.Errorf("it names %d, and the last picture was %d", after, w.stamp)
	}
}

func TestACursorThatHasNotBegunHandsOverWhereItWasToBegin(t *testing.T) {
	for _, timestamp := range []uint32{9000, 1<<31 + 9000} {
		c := MigratedCursor(0, new(Store), media.StreamID{}, Place{After: &timestamp}, false)
		if after, playing := c.HandOver(); uint32(after) != timestamp || playing || !c.Done() {
			t.Errorf("one that was to begin after %d hands over at %d", timestamp, uint32(after))
		}
	}
}
