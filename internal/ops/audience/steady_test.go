package audience

import (
	"testing"
	"time"
)

// Nine viewers watch throughout.
func TestTheCountOfViewersHoldsThroughAFault(t *testing.T) {
	watching := func(viewers int) []Counts {
		return []Counts{{Broadcast: "cup", Epoch: 1, Gauges: Gauges{Viewers: viewers}}}
	}
	for name, round := range map[string]map[string][]Counts{
		"an edge misses a round":      {"b": watching(2)},
		"four are read at both edges": {"a": watching(7), "b": watching(6)},
		"two are read at neither":     {"a": {{Broadcast: "cup", Epoch: 1, Gauges: Gauges{Viewers: 5}, Passing: 2}}, "b": watching(2)},
	} {
		t.Run(name, func(t *testing.T) {
			var c Collector
			count := func(second time.Duration, round map[string][]Counts) int {
				c.Count(kickOff.Add(second*time.Second), round)
				return c.Summarize(Query{}).Broadcasts[0].Gauges.Viewers
			}
			for second := range time.Duration(3) {
				if got := count(second, map[string][]Counts{"a": watching(7), "b": watching(2)}); got != 9 {
					t.Fatalf("in calm it counts %d viewers", got)
				}
			}
			if got := count(3, round); got != 9 {
				t.Errorf("in the fault it counts %d viewers", got)
			}
		})
	}
}

func TestTheCountFollowsARealChange(t *testing.T) {
	var c Collector
	for second, round := range []struct{ sessions, viewers, want int }{
		{5, 0, 0}, {5, 5, 5}, // they have waited for a sender
		{50, 50, 50}, {50, 20, 20},
		{50, 30, 20}, {50, 30, 30}, // some are heard again
		{want: 30}, {want: 30}, {want: 30}, {want: 30}, {want: 30}, {want: 0}, // the edge is silent
	} {
		answers := map[string][]Counts{}
		if round.sessions > 0 {
			answers["a"] = []Counts{{Broadcast: "cup", Epoch: 1, Gauges: Gauges{Viewers: round.viewers}, Totals: Totals{Sessions: int64(round.sessions)}}}
		}
		c.Count(kickOff.Add(time.Duration(second)*time.Second), answers)
		if got := c.Summarize(Query{}).Broadcasts[0].Gauges.Viewers; got != round.want {
			t.Errorf("in second %d it counts %d viewers, and not %d", second, got, round.want)
		}
	}
}

func TestASessionThatAMoveHasLeftBehindIsNoViewer(t *testing.T) {
	var c Collector
	for second, round := range []struct{ viewers, passing, want int }{{9, 0, 9}, {10, 3, 9}, {10, 0, 9}, {10, 0, 9}, {10, 0, 9}, {10, 0, 9}, {10, 0, 10}} {
		c.Count(kickOff.Add(time.Duration(second)*time.Second), map[string][]Counts{"a": {{Broadcast: "cup", Gauges: Gauges{Viewers: round.viewers}, Passing: round.passing}}})
		if got := c.Summarize(Query{}).Broadcasts[0].Gauges.Viewers; got != round.want {
			t.Errorf("in second %d it counts %d viewers, and not %d", second, got, round.want)
		}
	}
}
