package owner

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
)

func TestAZoneThatReturnsIsRecalledOverSeconds(t *testing.T) {
	const sessions = 3000
	o, now, left := new(Owner), mono.Start, sessions
	for ; left > 0; now = o.sweepAt {
		o.sweepAt = now.Add(budget.SweepInterval)
		before := left
		for left > 0 && o.mayRecallAbroad(now) {
			left--
		}
		if sent := before - left; sent > int(budget.RecallBurst/budget.RecallGap) || sent == 0 {
			t.Fatalf("a sweep recalled %d places", sent)
		}
	}
	if took := o.recalledUntil.Sub(mono.Start); took != sessions*budget.RecallGap || took > 15*time.Second {
		t.Errorf("they took %v", took)
	}
}
