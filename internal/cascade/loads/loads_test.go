package loads

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

func TestTheDateOfADeadEdgesLoadDoesNotCreep(t *testing.T) {
	const round, unread = 100 * time.Millisecond, 20 * time.Millisecond
	newTable := func(tier topology.Tier) *Table {
		return NewTable(topology.Peer{Tier: tier}, rand.New(rand.NewPCG(1, 2)))
	}
	origin, relay, died := newTable(topology.Origin), newTable(topology.Relay), mono.Start.Add(time.Hour)
	relay.Merge(died, []wire.Load{{Name: "edge"}}, true)
	for now := died; now.Sub(died) < time.Second; now = now.Add(round) {
		relay.NextRound(now)
		origin.NextRound(now)
		up, _ := relay.ForParents(now)
		origin.ForChild(now, "", topology.Relay)

		late := now.Add(round / 2) // each sample is sent again within its round
		origin.Merge(late.Add(unread), up.At(late), true)
		down, _ := origin.ForChild(late, "", topology.Relay)
		relay.Merge(late, down, false)
	}
	if off := relay.Edges()[0].At.Sub(died); off != unread {
		t.Errorf("the load is dated %v late, where one report lay unread for %v", off, unread)
	}
}
