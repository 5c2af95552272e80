package audience

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// Nine viewers watch throughout. See journal/bugs/counts-stray-in-a-fault.md.
func TestTheCountOfViewersHoldsThroughAFault(t *testing.T) {
	watching := func(viewers int) []Counts {
		return []Counts{{Broadcast: "cup", Epoch: 1, Gauges: Gauges{Viewers: viewers}}}
	}
	for name, round := range map[string]map[string][]Counts{
		"an edge misses a round":      {"b": watching(2)},
		"four are read at both edges": {"a": watching(7), "b": watching(6)},
	} {
		t.Run(name, func(t *testing.T) {
			if testkit.ExpectFailure(t, `in the fault it counts (2|13) viewers`) {
				return
			}
			var c Collector
			count := func(second time.Duration, round map[string][]Counts) int {
				c.Count(kickOff.Add(second*time.Second), round)
				return c.Summarize(Query{}).Broadcasts[0].Gauges.Viewers
			}
			for second := range time.Duration(3) {
				if got := count(second, map[string][]Counts{"a": watching(7), "b": watching(2)}); got != 9 {
					testkit.Unexpected(t, "in calm it counts %d viewers", got)
				}
			}
			if got := count(3, round); got != 9 {
				t.Errorf("in the fault it counts %d viewers", got)
			}
		})
	}
}
