package peer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

func TestANodeAtTheLimitOfDistanceIsNotNearAndFarInTurn(t *testing.T) {
	const limit = lease.Term - budget.OwnerPatience
	p := new(Peer)
	for i, step := range []struct {
		trip time.Duration
		near bool
	}{{limit - time.Millisecond, true}, {limit + time.Millisecond, false}, {limit - time.Millisecond, false}, {limit / 2, true}} {
		for j := range p.trips {
			p.trips[j] = step.trip
		}
		if p.JudgesInTime() != step.near {
			t.Errorf("at step %d, with a round trip of %v, near is %v", i, step.trip, !step.near)
		}
	}
}
