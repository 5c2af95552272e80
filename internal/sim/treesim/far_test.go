package treesim

import (
	"testing"
	"time"
)

// besideAFarRelay has the primary fall silent in a fleet with one relay half a second away, and returns the gap at the near edges.
func (w *world) besideAFarRelay(e encoding) time.Duration {
	w.delay = func(a, b *host) time.Duration {
		if a.Name == "relay-2" || b.Name == "relay-2" {
			return 250 * time.Millisecond
		}
		return time.Millisecond
	}
	w.build(shape{origins: 2, relays: 3, edges: 2})
	w.relays[2].Zone, w.listed[4].Zone = "far", "far"
	w.run(4 * time.Second)
	connections := w.connect(e, pairings[0][:]...)
	connections[1].encoder, connections[1].dialAt = new(encoder), w.now.Add(3*time.Second+w.upTo(2*time.Second))
	w.run(8*time.Second + w.upTo(2*time.Second))
	w.requireStates(connections[0], connections[1])
	w.breakSender(connections[0], 0)
	return w.measure(8 * time.Second).stall
}

func TestAFarRelayDoesNotMakeATakeoverLate(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		gap := w.besideAFarRelay(stockEncoder)
		w.require(gap <= stockEncoder.keyInterval+time.Second, "the standby took %v", gap)
	})
}

func TestAFarRelayDoesNotMakeARequestLate(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		gap := w.besideAFarRelay(browser)
		w.require(gap <= 3*time.Second, "the standby took %v", gap)
	})
}
