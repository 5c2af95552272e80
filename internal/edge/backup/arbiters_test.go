package backup

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/lease"
)

func TestANodeAtTheLimitOfDistanceIsNotNearAndFarInTurn(t *testing.T) {
	const limit = lease.Term - ownerPatience
	p := new(peer)
	for i, step := range []struct {
		trip time.Duration
		near bool
	}{{limit - time.Millisecond, true}, {limit + time.Millisecond, false}, {limit - time.Millisecond, false}, {limit / 2, true}} {
		for j := range p.trips {
			p.trips[j] = step.trip
		}
		if p.judgesInTime() != step.near {
			t.Errorf("at step %d, with a round trip of %v, near is %v", i, step.trip, !step.near)
		}
	}
}
