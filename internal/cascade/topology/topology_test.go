package topology

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestRelaysOfOneNameAreEachATrunk(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		self := Peer{Name: "self", Zone: "0", Tier: Relay}
		peers, names, zones := []Peer{self}, 1+random.IntN(7), 1+random.IntN(3)
		for i := range random.IntN(12) {
			name := fmt.Sprint("relay-", random.IntN(names))
			peers = append(peers, Peer{Name: name, Alias: fmt.Sprint(name, "@", i), Zone: fmt.Sprint(random.IntN(zones)), Tier: Relay})
		}
		trunks, chosen := Trunks(self, peers, Redundancy), 0
		for _, peer := range peers {
			if trunks[peer.ID()] {
				chosen++
			}
		}
		if chosen != len(trunks) || chosen < min(minFleetTrunks, len(peers)) {
			t.Fatalf("seed %d: the trunks of %v are %v", seed, peers, trunks)
		}
	}
}
