package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// TestOneOriginsBadUplinkDisturbsNoOtherStream has this fault on a few seeds. Only rare timings have each relay hear that viewers do better through the other.
func TestOneOriginsNarrowUplinkNeverLeavesBothRelaysUnfed(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 600, func(w *world) {
		w.build(shape{origins: 2, relays: 2, edges: 2})
		w.sendAt(w.origins[0], thin)
		w.sendAt(w.origins[1], heavy)
		w.run(6 * time.Second)
		limit(w.origins[1:], 0.3+w.random.Float64()/2, 100*time.Millisecond)
		w.requireFed(700 * time.Millisecond)
		w.run(4 * time.Second)
	})
}
