package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestAMigratedStockClientIsShedAfterOtherNewcomersButBeforeOldViewers(t *testing.T) {
	now := mono.Start.Add(time.Hour)
	old, ours, stock := new(viewer), new(viewer), new(viewer)
	old.demand.since, ours.demand.since, stock.demand.since = mono.Start, now.Add(-2*time.Second), now.Add(-time.Second)
	stock.demand.stays = true
	for i, next := range []*viewer{ours, stock, old} {
		if shed := chooseShed(now, []*viewer{old, ours, stock}, i+1); len(shed) != i+1 || !shed[next] {
			t.Errorf("of %d to be shed, it takes the old one: %v, ours: %v, the stock one: %v", i+1, shed[old], shed[ours], shed[stock])
		}
	}
}
