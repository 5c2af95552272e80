package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The other relay has room for every edge.
func TestEdgesStayWithinASecondOfLiveWhenARelaysUplinkNarrows(t *testing.T) {
	if testkit.ExpectFailure(t, "behind live") {
		return
	}
	eachSeed(t, 3, func(w *world) {
		w.delay = everywhere(time.Millisecond)
		w.playing(shape{origins: 1, relays: 2, edges: 7}, heavy)
		limit(w.relays[:1], 1.2, 20*time.Millisecond)
		lag := w.measure(4 * time.Second).lag
		w.require(lag <= time.Second, "an edge ran %v behind live", lag)
	})
}
