package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/affinity"
)

func TestAnEdgeThatChangesItsRelayIsCountedOnce(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.selective = true
		w.tournament(shape{origins: 2, relays: 2, edges: 6}, 2, lively)
		match := w.senders[0]
		for _, edge := range w.edges {
			w.seat(edge, match)
			edge.audiences = []affinity.Audience{{Stream: match.stream, Size: affinity.OneEdge * 13 / 60}}
		}
		w.run(2 * time.Second)
		w.relays[0].start() // its edges leave, and some come back
		for range 200 {
			w.run(50 * time.Millisecond)
			census := w.origins[0].node.Census(w.now)
			w.require(len(census.Large) == 0, "an audience of 1.3 edges counts as %v", census.Large)
		}
	})
}
