package owner

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// giveTurns returns how long it takes until each of so many sessions has had one, and the most that were given in a beat.
func giveTurns(sessions int, late bool) (took time.Duration, most int) {
	var p pace
	now := mono.Start
	for range 100 { // nobody wants one
		p.refill(now, sessions, func() bool { return false })
		now = p.beatAt
	}
	for left := sessions; left > 0; now, took = p.beatAt, took+lease.RenewInterval {
		p.refill(now, sessions, func() bool { return late })
		given := 0
		for ; left > 0 && p.take(); left-- {
			given++
		}
		most = max(most, given)
	}
	return took, most
}

func TestSessionsGetTheirBackupsAgainQuicklyUnlessCallsAreLate(t *testing.T) {
	for _, sessions := range []int{3_000, 40_000} {
		if took, most := giveTurns(sessions, false); took > 3*time.Second || most > sessions/10 {
			t.Errorf("%d sessions took %v with prompt calls, and %d came at once", sessions, took, most)
		}
		if took, most := giveTurns(sessions, true); took > budget.RepairWithin || most > sessions/100 {
			t.Errorf("%d sessions took %v with late calls, and %d came at once", sessions, took, most)
		}
	}
	if took, _ := giveTurns(budget.RepairBurst, true); took > lease.RenewInterval {
		t.Errorf("a few sessions took %v", took)
	}
}
