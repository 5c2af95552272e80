package treesim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// A step of over 250 ms counts as a pause, and is not taken off the round trip.
func TestChildrenWithVeryLongStepsAreNotTakenForAFullLink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed++ {
		w := newWorld(seed)
		w.selective, w.delay, w.warnings = true, everywhere(time.Millisecond), new(bytes.Buffer)
		w.tournament(shape{origins: 2, relays: 2, edges: 8}, 6, heavy)
		for _, edge := range w.edges {
			edge.stutter(700 * time.Millisecond)
		}
		for _, s := range w.senders {
			for _, edge := range w.edges {
				w.seat(edge, s)
			}
			w.run(time.Second)
		}
		if w.failure != nil {
			testkit.Unexpected(t, "seed %d: %v", seed, w.failure)
		}
		if strings.Contains(w.warnings.String(), "link is full") {
			t.Fatalf("seed %d: a link without a limit was taken for full", seed)
		}
	}
}
