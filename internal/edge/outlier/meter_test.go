package outlier

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestViewersWhomBackupsHaveTakenCountOnlyBesideOthersWhoAreInTrouble(t *testing.T) {
	var d Departed
	d.AddTaken(mono.Start)
	d.AddTaken(mono.Start)
	for _, c := range []struct {
		after      time.Duration
		left, want Counts
	}{
		{time.Second, Counts{}, Counts{}},
		{time.Second, Counts{Watching: 3, Troubled: 1, Suffering: 1}, Counts{Watching: 3, Troubled: 1, Suffering: 1}},
		{time.Second, Counts{Watching: 2, Troubled: 2}, Counts{Watching: 4, Troubled: 4}},
		{3 * time.Second, Counts{Watching: 2, Troubled: 2, Suffering: 2}, Counts{Watching: 4, Troubled: 4, Suffering: 4}},
		{time.Minute, Counts{Watching: 2, Troubled: 2, Suffering: 2}, Counts{Watching: 2, Troubled: 2, Suffering: 2}},
	} {
		got := c.left
		if d.Count(mono.Start.Add(c.after), &got); got != c.want {
			t.Errorf("after %v, %+v count as %+v", c.after, c.left, got)
		}
	}
}
