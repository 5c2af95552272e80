package frontdoor

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func TestAnEdgesViewersMoveNoFasterThanTheOthersCanTakeThem(t *testing.T) {
	for _, c := range []struct {
		viewers, edges int
		last           time.Duration
	}{
		{viewers: 10, edges: 2, last: 20 * time.Millisecond},
		{viewers: 600, edges: 2, last: 1200 * time.Millisecond},
		{viewers: 600, edges: 1, last: 1200 * time.Millisecond},
		{viewers: 1000, edges: 5, last: 500 * time.Millisecond},
		{viewers: 7000, edges: 2, last: longestStagger},
	} {
		var waits []time.Duration
		for i := range c.viewers {
			waits = append(waits, stagger(signal.Grant{Stagger: time.Duration(i) * 2 * time.Millisecond}, c.edges-1))
		}
		slices.Sort(waits)
		if median, last := waits[c.viewers/2], waits[c.viewers-1]; (last-c.last).Abs() > c.last/10 || (median-c.last/2).Abs() > c.last/10 {
			t.Errorf("%+v: half have moved after %v, and all after %v", c, median, last)
		}
	}
}
