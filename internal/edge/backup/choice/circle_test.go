package choice

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// laidOut returns edges in zones of the given sizes, and then two origins and a relay in zones of their own.
func laidOut(sizes []int) (members []peer.Member) {
	for z, size := range sizes {
		for range size {
			members = append(members, member(fmt.Sprint("edge-", len(members)), fmt.Sprint("zone-", z), len(members)))
		}
	}
	for _, name := range []string{"origin-1", "origin-2", "relay"} {
		members = append(members, member(name, name, len(members)))
	}
	return members
}

// A large zone's second backups must be in the others however small those are, so edges are compared with those in zones of the same size.
func TestBackupsAreSpreadEvenlyInEveryLayoutOfZones(t *testing.T) {
	const sessions = 400
	times := func(zones, size int) []int { return slices.Repeat([]int{size}, zones) }
	layouts := [][]int{
		times(80, 1), times(3, 80), times(40, 2), times(20, 4), times(10, 8), times(5, 1), times(2, 30), {80},
		{40, 4, 4}, {60, 20, 5}, append(times(20, 1), 60), append(times(30, 1), times(15, 2)...),
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 12 {
		sizes := make([]int, 2+random.IntN(12))
		for z := range sizes {
			sizes[z] = 1 + random.IntN(1<<random.IntN(6))
		}
		layouts = append(layouts, sizes)
	}
	for _, sizes := range layouts {
		for _, shards := range []int{1, 3} {
			members, backedUp := laidOut(sizes), map[string]int{}
			for i := range len(members) - 3 {
				s := settledWithShards(shards, members, i, extends)
				for range sessions {
					for _, p := range s.Backups(mono.Start, Wish{}) {
						backedUp[p.Name]++
					}
				}
			}
			bySize := map[int][]int{}
			for _, size := range sizes {
				for _, m := range members[:size] {
					bySize[size] = append(bySize[size], backedUp[m.Name])
				}
				members = members[size:]
			}
			for size, counts := range bySize {
				sum := 0
				for _, count := range counts {
					sum += count
				}
				if most := slices.Max(counts); 2*most*len(counts) > 3*sum {
					t.Errorf("in zones of %v with %d shards, an edge in one of %d backs up %d sessions, where the mean is %d", sizes, shards, size, most, sum/len(counts))
				}
			}
		}
	}
}

func TestAnEdgeThatIsAZoneByItselfCallsAsFewNodesAsInOneZone(t *testing.T) {
	calls := func(sizes ...int) int {
		s := settled(laidOut(sizes), 0, extends)
		if alone := sizes[0] == 1; s.Alone() != alone {
			t.Errorf("in a zone of %d, Alone is %v", sizes[0], !alone)
		}
		return len(slices.Collect(s.Peers.All()))
	}
	if apart, together := calls(slices.Repeat([]int{1}, 80)...), calls(80); apart > together {
		t.Errorf("it calls %d nodes, against %d", apart, together)
	}
	if settled(zoned(1, 1, 1), 0, extends).Alone() {
		t.Error("an edge beside an origin could be cut off together with a sender")
	}
}

func TestANewcomerGetsBackupsAlthoughAllPactsHaveJustFailed(t *testing.T) {
	s := settled(edges(5), 0)
	for p := range s.Peers.All() {
		p.LostPact(mono.Start, mono.Start)
	}
	if backups := s.Backups(mono.Start, Wish{}); len(backups) != 2 {
		t.Errorf("it has %d backups for life", len(backups))
	}
}
