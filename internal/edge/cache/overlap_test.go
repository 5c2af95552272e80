package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

// comeBack publishes again after some frames. The origin starts the timeline 200 ms late, at the first frame of the lead.
func (s *show) comeBack(away int, lead *layerPlan) {
	s.End(game)
	s.frame += away
	s.Begin(game)
	skew := lead.skew + media.Second/5 + media.Position(lead.late)*media.Ticks(frameTime)
	for _, l := range s.layers {
		l.at, l.skew, l.previousSent = (s.frame-l.late)%l.period, skew, nil
	}
}

// hold keeps a layer back at the origin for some frames, as for want of reports, and then releases them all.
func (s *show) hold(rank, frames int, watchers ...*watcher) {
	l := s.layers[rank]
	l.stopped = true
	s.run(frames, watchers...)
	l.stopped = false
	for l.late += frames; frames > 0; frames-- {
		s.emit(rank, l)
		l.late--
	}
}

func TestNobodySeesAPictureAgainHoweverSoonTheSenderIsBack(t *testing.T) { comeBackAtRandom(t, 45) }

func TestNobodySeesAPictureAgainIfThatSendersLayersAreSecondsApart(t *testing.T) {
	comeBackAtRandom(t, 200)
}

func comeBackAtRandom(t *testing.T, mostLate int) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 4))
		layers := aligned(100)[:2+random.IntN(2)]
		for _, l := range layers {
			l.late = random.IntN(2) * random.IntN(mostLate)
		}
		if mostLate > 50 {
			layers[random.IntN(len(layers))].late = 0 // or coming back would skip what they all trail by
		}
		s := newShow(t, layers...)
		s.told *= uint8(min(seed%4, 1))
		s.run(mostLate + 5)
		stayer := s.join(nil)
		stayer.aim(random.IntN(len(layers)))
		s.run(100+random.IntN(100), stayer)
		mover, seen := s.join(new(uint32(stayer.stamp))), stayer.last()

		lead := random.IntN(len(layers))
		s.comeBack(random.IntN(2)*random.IntN(60), layers[lead])
		s.hold((lead+1)%len(layers), random.IntN(2)*random.IntN(75), stayer, mover)
		s.run(150+2*(mostLate-45), stayer, mover)
		if instant(mover.frames[0]) <= instant(seen) || instant(stayer.last()) < s.frame-mostLate-5 {
			t.Fatalf("seed %d: after frame %d the mover got %d; the other viewer has reached %d of %d",
				seed, instant(seen), instant(mover.frames[0]), instant(stayer.last()), s.frame)
		}
	}
}

func TestAMoverWaitsForAnotherGroupOnlyIfASlowLayerReturnsAlone(t *testing.T) {
	for _, c := range []struct {
		missing     int // the slot that does not return; 2 for none
		away, first int // in frames
	}{{2, 2, 52}, {0, 2, 52}, {0, 60, 110}, {1, 2, 137}, {1, 60, 195}} {
		s := newShow(t, &layerPlan{slot: 0, period: 100, late: 15}, &layerPlan{slot: 1, period: 100})
		s.run(150)
		w := s.join(new(uint32(s.layers[1].previousSent.Position)))
		s.comeBack(c.away, s.layers[1-c.missing%2])
		if c.missing < 2 {
			s.layers[c.missing].stopped = true
		}
		if s.run(110, w); instant(w.frames[0]) != 100+c.first {
			t.Errorf("%+v: it began at frame %d", c, instant(w.frames[0])-100)
		}
	}
}

// A browser starts its top layer only once it has found the bandwidth.
func TestAViewerOfLevelLayersDoesNotWaitForItsOwn(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.run(1)
	w := s.join(nil)
	w.aim(2)
	s.run(49, w)
	s.comeBack(5, s.layers[0])
	s.layers[2].stopped = true
	s.run(10, w)
	if w.Rank() != 0 {
		t.Errorf("it is on layer %d", w.Rank())
	}
}

// The encoder stalls between its layers' keyframes, and publishes again without the layer that was ahead.
func TestASenderThatStallsAndReturnsWithoutTheWatchedLayerRepeatsNothing(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 8))
		late, stall := 1+random.IntN(80), random.IntN(400)
		fast, slow := &layerPlan{slot: 0, period: 100}, &layerPlan{slot: 1, period: 100, late: late}
		s := newShow(t, fast, slow)
		s.run(100)
		stayer := s.join(nil)
		stayer.aim(0)
		s.run(101+random.IntN(late), stayer)
		mover, seen := s.join(new(uint32(stayer.stamp))), instant(stayer.last())
		if fast.stopped = true; seed%2 == 0 { // it no longer offers that layer
			s.told, slow.slot = 1, 0
		}
		for range 1 + seed%3/2 {
			s.now = s.now.Add(time.Duration(stall) * frameTime)
			slow.skew += media.Position(stall) * media.Ticks(frameTime)
			s.comeBack(0, slow)
			s.run(1, stayer, mover)
		}
		s.run(250, stayer, mover)
		if instant(mover.frames[0]) <= seen || stayer.last() != slow.previousSent {
			t.Fatalf("seed %d: after frame %d the mover got %d, and the other viewer is at %d", seed, seen, instant(mover.frames[0]), instant(stayer.last()))
		}
	}
}

func TestAViewerIsNotPutOnALargerLayerWhileItsOwnMayYetBegin(t *testing.T) {
	for missingFor, want := range map[int]uint16{60: 180, 90: 360} { // frames, and the height that it goes on with
		s := newShow(t, aligned(100)[:2]...)
		s.run(1)
		w := s.join(nil)
		s.run(49, w)
		had := len(w.frames)
		s.comeBack(5, s.layers[1])
		s.hold(0, missingFor, w)
		if s.run(1, w); w.frames[had].Height != want {
			t.Errorf("with its layer missing for %d frames, it went on at %dp", missingFor, w.frames[had].Height)
		}
	}
}
