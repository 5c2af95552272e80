package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Without reports, or once they have shown the queue for longer than queueMemory, it looks just like a clock that stood still.
// A takeover goes by the frames' ages, so those must be true whatever the timeline has made of the silence.
func TestFramesOfABacklogThatDrainsSlowlyKeepTheirAge(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		random := rand.New(rand.NewPCG(seed, 9))
		c := newCall(t, random, trackSets[random.IntN(len(trackSets))]...)
		c.noReports, c.mayLead = seed%2 == 0, true
		emit := c.emit
		c.emit = func(f *media.Frame) {
			emit(f)
			age, dated := c.now.Sub(mono.Start)-time.Duration(f.Width)*frameTime, max(c.now.Sub(c.DueAt(f.Position)), c.HeldUp(f.Track))+c.Slower()
			if dated < age-250*time.Millisecond {
				t.Fatalf("seed %d: picture %d of track %d is %v old, and passes for %v", seed, f.Width, f.Track, age, dated)
			}
		}
		c.run(5 * time.Second)
		for range 1 + random.IntN(2) {
			c.speed = 0
			c.run(time.Duration(110+random.IntN(500)) * frameTime)
			c.speed = 1 + float64(random.IntN(7))/100
			c.run(time.Duration(5+random.IntN(56)) * time.Second)
		}
		c.speed = 100
		if c.run(3 * time.Second); c.Slower() != 0 {
			t.Fatalf("seed %d: live frames count as %v late", seed, c.Slower())
		}
	}
}

func TestAnEncoderThatDropsItsBacklogIsLiveAgain(t *testing.T) {
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0, media.Audio)
	c.run(12 * time.Second)
	c.next, c.stood = c.next+300, 300*frameTime
	c.sends = float64(c.next)
	if c.run(time.Minute); (c.Slower() - c.stood).Abs() > 100*time.Millisecond {
		t.Errorf("after a stall of %v it counts as %v late", c.stood, c.Slower())
	}
	c.stood = 0
	if c.run(time.Second); c.Slower() != 0 {
		t.Errorf("live frames count as %v late", c.Slower())
	}
}
