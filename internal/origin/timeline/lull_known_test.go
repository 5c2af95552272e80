package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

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
