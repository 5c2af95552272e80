package frontdoor

import (
	"slices"
	"testing"
	"time"
)

func TestAnEdgesViewersMoveNoFasterThanTheOthersCanTakeThem(t *testing.T) {
	for _, c := range []struct {
		viewers, turnover, edges int
		last                     time.Duration
	}{
		{viewers: 10, turnover: 5000, edges: 2, last: 20 * time.Millisecond},
		{viewers: 600, edges: 2, last: 1200 * time.Millisecond},
		{viewers: 600, turnover: 250, edges: 1, last: 1200 * time.Millisecond},
		{viewers: 1000, turnover: 7777, edges: 5, last: 500 * time.Millisecond},
		{viewers: 7000, edges: 2, last: longestStagger},
	} {
		var numbering places
		var waits []time.Duration
		for i := range c.viewers + c.turnover {
			waits = append(waits, stagger(time.Duration(numbering.next(min(i+1, c.viewers)))*2*time.Millisecond, c.edges-1))
		}
		waits = slices.Sorted(slices.Values(waits[c.turnover:]))
		if median, last := waits[c.viewers/2], waits[c.viewers-1]; (last-c.last).Abs() > c.last/10 || (median-c.last/2).Abs() > c.last/10 {
			t.Errorf("%+v: half have moved after %v, and all after %v", c, median, last)
		}
	}
}
