package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The link loses nothing by itself, and has 1.75 times the rate of the top layer.
func TestAStarvedEdgeDoesNotFreezeAViewerOnAThinLink(t *testing.T) {
	if testkit.ExpectFailure(t, `the video froze for`) {
		return
	}
	shortQueue := thinInABurst
	shortQueue.Queue, shortQueue.Loss = 60*ms, 0
	for seed := range uint64(12) {
		s := onBusyEdge(shortQueue, 0, 2e6)(seed)
		s.busy = busyEdge{leastLag: 200 * ms, mostLag: 300 * ms}
		if gap := s.play(seed, nil).screens[0].playback.longest; gap > time.Second {
			t.Errorf("seed %d: the video froze for %v", seed, gap)
		}
	}
}
