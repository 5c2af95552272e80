package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// TestOneOriginsBadUplinkDisturbsNoOtherStream has this fault on a few seeds. About one in 40 fails.
func TestOneOriginsNarrowUplinkNeverLeavesBothRelaysUnfed(t *testing.T) {
	if testkit.Slow(t); testkit.ExpectFailure(t, "has been unfed") {
		return
	}
	for seed := range uint64(600) {
		w := newWorld(seed + 1)
		w.build(shape{origins: 2, relays: 2, edges: 2})
		w.sendAt(w.origins[0], thin)
		w.sendAt(w.origins[1], heavy)
		w.run(6 * time.Second)
		limit(w.origins[1:], 0.3+w.random.Float64()/2, 100*time.Millisecond)
		w.requireFed(700 * time.Millisecond)
		if w.run(4 * time.Second); w.failure != nil {
			t.Fatalf("seed %d: %v", w.seed, w.failure)
		}
	}
}
