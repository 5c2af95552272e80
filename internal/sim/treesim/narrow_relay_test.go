package treesim

import (
	"testing"
	"time"
)

// The other relay has room for every edge.
func TestEdgesStayWithinASecondOfLiveWhenARelaysUplinkNarrows(t *testing.T) {
	eachSeed(t, 24, func(w *world) {
		feeds, queue, roundTrip := 1.2, 20*time.Millisecond, time.Millisecond
		if w.seed > 3 {
			feeds, queue, roundTrip = 0.3+3*w.random.Float64(), 5*time.Millisecond+w.upTo(200*time.Millisecond), w.upTo(40*time.Millisecond)
		}
		w.delay = everywhere(roundTrip)
		w.playing(shape{origins: 1, relays: 2, edges: 7}, heavy)
		limit(w.relays[:1], feeds, queue)
		lag := w.measure(4 * time.Second).lag
		w.require(lag <= time.Second, "an edge ran %v behind live", lag)
	})
}
