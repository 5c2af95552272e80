package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

// The queue lasts so long that it passes for the path.
func TestATrackThatPausesWhileAQueueDrainsReturnsInItsPlace(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		t.Logf("seed %d", seed)
		random := rand.New(rand.NewPCG(seed, 9))
		c := newCall(t, random, trackSets[random.IntN(3)]...)
		c.noReports = random.IntN(2) == 0
		c.run(12 * time.Second)
		c.speed = 0.5
		c.run(time.Duration(50+random.IntN(140)) * frameTime)
		c.speed = 1
		c.run(time.Duration(12+random.IntN(25)) * time.Second)
		paused := c.tracks[random.IntN(len(c.tracks))]
		c.makes = func(slot media.TrackID, _ int) bool { return slot != paused }
		c.run(2 * time.Second)
		c.speed = 1.5 + 5*random.Float64()
		c.run(time.Duration(4+random.IntN(12)) * time.Second)
		back := c.next
		c.makes = func(media.TrackID, int) bool { return true }
		c.run(5 * time.Second)

		places := map[int]media.Position{}
		for _, slot := range c.tracks {
			for _, f := range c.frames[slot] {
				if other, found := places[f.picture]; found && f.picture >= back && abs(f.Position-other) > lipSync {
					t.Fatalf("picture %d of track %d is %v from another track's", f.picture, slot, (f.Position - other).Duration())
				}
				places[f.picture] = f.Position
			}
		}
	}
}
