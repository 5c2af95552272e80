package cascade

import (
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestARelayLosesNothingAsItsReaderStartsAndStops(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		var apart, backlogged atomic.Bool
		apart.Store(true) // so the links' handshakes pass the reader
		origin := start(t, Config{Name: "origin", Tier: Origin})
		relay := start(t, Config{Name: "relay", Tier: Relay, readsApart: func(n *Node) bool {
			wanted := apart.Load()
			if !wanted && n.reader != nil {
				time.Sleep(2 * readerNap) // it gets ahead of the tree
				backlogged.CompareAndSwap(false, len(n.reader.batches) > 0)
			}
			return wanted
		}}, origin)
		var sink recorder
		edge := start(t, Config{Name: "edge", Tier: Edge, Sink: &sink}, relay)
		s := publish(t, origin)
		s.send(10)
		s.reaches(t, &sink)
		testkit.Eventually(t, patience, "the edge is ready", edge.Ready)
		asked := relay.Stats().RepairsAsked
		for i := range 600 {
			apart.Store(i%7 < 4)
			s.send(1)
			time.Sleep(readerNap / 2)
		}
		s.reaches(t, &sink)
		if stats := relay.Stats(); stats.RepairsAsked != asked || stats.Malformed > 0 || !backlogged.Load() {
			t.Errorf("%d chunks were asked for again, and %d messages were malformed; a reader stopped with a backlog: %v", stats.RepairsAsked-asked, stats.Malformed, backlogged.Load())
		}
	})
}
