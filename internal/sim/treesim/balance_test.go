package treesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/topology"
)

func TestEdgesSpreadEvenlyOverRelaysAndThenStay(t *testing.T) {
	for _, s := range []shape{{1, 2, 30, 1}, {1, 6, 60, 1}, {1, 12, 96, 1}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			testkit.Slow(t)
			eachSeed(t, 1, func(w *world) {
				w.delay = zoned
				w.playing(s, thin)
				survey := func() (busiest, children int, switches uint64) {
					fed := map[*host]int{}
					for _, h := range slices.Concat(w.relays, w.edges) {
						if parent := h.feeder(); parent != nil && parent.Tier == topology.Relay {
							fed[parent]++
							busiest, children, switches = max(busiest, fed[parent]), children+1, switches+h.counters().Switches
						}
					}
					return busiest, children, switches
				}
				atFirst, _, _ := survey()
				w.requireFlow(12*time.Second, 150*time.Millisecond)
				busiest, children, switches := survey()
				w.log("survey").Info("busiest", "at first", atFirst, "now", busiest, "children", children, "switches", switches)
				w.require(busiest <= children/s.relays+2, "the busiest of %d relays feeds %d of %d children", s.relays, busiest, children)
				w.run(5 * time.Second)
				_, _, later := survey()
				w.require(later == switches, "%d more moves followed", later-switches)
			})
		})
	}
}
