package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/levels"
)

// levelPlan codes a layer with three temporal levels, into two buffers.
type levelPlan struct {
	levels.Tracker
	buffers [2]*media.Frame // the latest base frame, and the latest middle one
	place   int             // in the group
	strays  func() bool     // whether a frame that should refer to the base level refers to the middle one
	keeps   func() bool     // whether a frame carries a message
}

// code marks a frame, and returns its reference.
func (p *levelPlan) code(f *media.Frame) *media.Frame {
	if p.place++; f.Key {
		p.buffers, p.place = [2]*media.Frame{f, f}, 0
		p.Key()
		return nil
	}
	from := 0
	if p.place%4 == 3 || p.strays != nil && p.strays() {
		from = 1
	}
	reference, use := p.buffers[from], levels.Use{Reads: 1 << from, Upper: p.place%4 == 2}
	if f.Disposable = p.place%2 == 1; !f.Disposable {
		p.buffers[p.place%4/2], use.Writes = f, 1<<(p.place%4/2)
	}
	if p.Mark(f, use); p.keeps != nil && p.keeps() {
		f.Keep()
	}
	return reference
}

func TestTheMiddleLevelGoesAndReturnsWithoutAKeyframe(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1000, levels: new(levelPlan)})
	w := s.join(nil)
	s.run(201, w)
	if layer := w.Layer(); layer.ThinnedRate(DropMiddle) > layer.Rate()*3/10 || layer.ThinnedRate(DropDisposable) < layer.Rate()*45/100 {
		t.Errorf("of %d bit/s the levels leave %d and %d", layer.Rate(), layer.ThinnedRate(DropDisposable), layer.ThinnedRate(DropMiddle))
	}
	for _, c := range []struct {
		level  Thinning
		frames int
	}{{DropMiddle, 10}, {DropDisposable, 20}, {DropMiddle, 10}, {KeepAll, 40}} {
		before := len(w.frames)
		w.Thin(c.level)
		if s.run(40, w); len(w.frames)-before != c.frames || w.KeyframeRequest(s.now) != nil {
			t.Errorf("at level %d it took %d of 40 frames", c.level, len(w.frames)-before)
		}
		w.requireLive(0)
	}
}

func TestThinningPassesOverNoMessage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s := newShow(t, &layerPlan{period: 1000, levels: &levelPlan{keeps: func() bool { return random.IntN(7) == 0 }}})
	w := s.join(nil)
	w.Thin(DropMiddle)
	s.run(901, w)
	for f := range s.references {
		if !f.Disposable && !f.Middle && !w.holds(f) {
			t.Errorf("frame %d was passed over", instant(f))
		}
	}
	if len(w.frames) > 450 {
		t.Errorf("it took %d of 900 frames", len(w.frames))
	}
}

// The watcher fails the test at any frame whose reference it lacks.
func TestAnEncoderThatBreaksItsPatternCostsTimeAndNoWrongPicture(t *testing.T) {
	for seed := range testkit.Seeds(uint64(200)) {
		random := rand.New(rand.NewPCG(seed, 0))
		rare := func() bool { return random.IntN(60) == 0 }
		s := newShow(t, &layerPlan{period: 100, levels: &levelPlan{strays: rare, keeps: rare}})
		s.run(1)
		w := s.join(nil)
		tick := func(frames int) { // as a sender does. An heir sends nothing until Continue has found its place
			for range frames {
				w.Continue(s.now, Recent{})
				w.SkipStale(s.now, func(int) time.Duration { return 0 })
				s.run(1, w)
			}
		}
		for range 60 {
			if random.IntN(3) == 0 {
				s.now = s.now.Add(time.Millisecond)
				place := w.Place(nil)
				if random.IntN(2) == 0 {
					place.Lacks = nil // as release 0.7.1 reads it
				}
				w.Cursor = new(MigratedCursor(s.now, &s.Store, game, place, true))
				w.Follow()
			}
			w.Thin(Thinning(random.IntN(3)))
			tick(1 + random.IntN(20))
		}
		w.Thin(KeepAll)
		tick(300)
		w.requireLive(0)
	}
}

func TestAnHeirGoesOnBehindAMiddleFrameThatWasPassedOver(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1000, levels: new(levelPlan)})
	w := s.join(nil)
	w.Thin(DropMiddle)
	s.run(41, w)
	w.Cursor = new(MigratedCursor(s.now, &s.Store, game, w.Place(nil), true))
	w.Follow()
	w.Continue(s.now, Recent{})
	s.run(8, w)
	w.requireLive(0)
}
