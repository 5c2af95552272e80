package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/ops/status"
)

// The links have no limit. Packets are lost only in the sockets of relays that read them late.
func TestLossInABusyChildsSocketIsNotTakenForAFullLink(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		w.selective, w.delay = true, everywhere(time.Millisecond)
		w.tournament(shape{origins: 1, relays: 3, edges: 6}, 4, heavy)
		for _, relay := range w.relays {
			relay.stutter(100 * time.Millisecond)
		}
		for _, s := range w.senders {
			for _, edge := range w.edges {
				w.seat(edge, s)
			}
			for until := w.now.Add(time.Second); w.now < until && w.failure == nil; w.run(time.Millisecond) {
				for _, relay := range w.relays {
					relay.room = socketRoom // each step of stutter lifts the limit
					w.require(relay.parentIn(status.Active) != nil || relay.parentIn(status.Silent) != nil, "%s has lost its seat at the origin", relay.Name)
				}
			}
		}
	})
}
