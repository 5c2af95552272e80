package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

// Without reports, or once they have shown the queue for longer than queueMemory, it passes for a clock that stood still.
func TestABacklogThatDrainsSlowlyKeepsItsPlace(t *testing.T) {
	for name, noReports := range map[string]bool{"without reports": true, "for a minute": false} {
		t.Run(name, func(t *testing.T) {
			if testkit.ExpectFailure(t, `ahead of real time`) {
				return
			}
			c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0, media.Audio)
			c.noReports = noReports
			c.run(5 * time.Second)
			c.speed = 0
			c.run(6 * time.Second)
			c.speed = 1.03
			c.run(time.Minute)
			c.speed = 100
			c.run(3 * time.Second)
			c.wantTrue(t, 0)
		})
	}
}

// The frames pass for a backlog, and go out before the clock is shown to have stopped.
func TestAnEncoderThatCatchesUpOnAPartOfAStallLeapsInTheSilence(t *testing.T) {
	if testkit.ExpectFailure(t, `leaps by \S+, \d+ pictures after the silence`) {
		return
	}
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0)
	c.noReports = true
	c.run(5 * time.Second)
	back := c.next + 250
	c.next, c.stood, c.sends = back, 250*frameTime, float64(back)
	for range 40 {
		c.stood -= frameTime
		c.run(frameTime)
	}
	c.run(5 * time.Second)
	c.wantTrue(t, c.next-10)
	frames := c.frames[0]
	for i, f := range frames[1:] {
		if step := f.Position - frames[i].Position; step > media.Second && f.picture != back {
			t.Errorf("it leaps by %v, %d pictures after the silence", step.Duration(), f.picture-back)
		}
	}
}
