package affinity

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

func ring(edges, perMachine int) Ring {
	var all []Edge
	for i := range edges {
		all = append(all, Edge{Name: fmt.Sprint("edge-", i), Machine: netip.AddrFrom4([4]byte{10, 0, 0, byte(i / perMachine)})})
	}
	return NewRings(all)[0]
}

func match(i int, size Size) Audience {
	return Audience{media.StreamID{Broadcast: fmt.Sprint("match-", i)}, size}
}

func TestHomesAreEvenlySpreadAndAreNeighboursOnDifferentMachines(t *testing.T) {
	r, homes := ring(100, 2), map[string]int{}
	for i := range 10_000 {
		group := r.Groups(match(i, 0))[0]
		for j, edge := range group[:GroupSize] {
			if homes[edge.Name]++; edge.Machine == group[(j+1)%GroupSize].Machine {
				t.Fatalf("two homes share a machine in %v", group)
			}
			neighbours := r.Neighbours(edge.Name)
			if len(neighbours) > 10 || slices.ContainsFunc(group, func(e Edge) bool { return e != edge && !slices.Contains(neighbours, e.Name) }) {
				t.Fatalf("%s has the neighbours %v, and is in %v", edge.Name, neighbours, group)
			}
		}
	}
	for _, edge := range r.edges {
		if count := homes[edge.Name]; count < 75 || count > 450 { // an edge that follows another of its machine gets fewer
			t.Errorf("%s is a home of %d matches, where the mean is 300", edge.Name, count)
		}
	}
}

func TestANewEdgeMovesFewAudiences(t *testing.T) {
	before, after, moved := ring(100, 1), ring(101, 1), 0
	for i := range 2000 {
		if !slices.Equal(before.Groups(match(i, 0))[0][:GroupSize], after.Groups(match(i, 0))[0][:GroupSize]) {
			moved++
		}
	}
	if moved < 30 || moved > 90 {
		t.Errorf("%d of 2,000 audiences have other homes, where 60 are the new edge's share", moved)
	}
}

func TestAGrowingAudienceKeepsItsGroupsUntilItUsesTheWholeZone(t *testing.T) {
	r := ring(100, 1)
	var last []Group
	for _, step := range []struct {
		size   Size
		groups int
	}{{0, 1}, {OneEdge * 4 / 3, 1}, {OneEdge * 3 / 2, 2}, {15 * OneEdge, 21}} {
		groups := r.Groups(match(1, step.size))
		if len(groups) != step.groups || !slices.EqualFunc(groups[:len(last)], last, slices.Equal) {
			t.Errorf("at size %d the groups are %v, after %v", step.size, groups, last)
		}
		homes := map[string]bool{}
		for _, group := range groups {
			for _, edge := range group[:GroupSize] {
				homes[edge.Name] = true
			}
		}
		if last = groups; len(homes) != GroupSize*len(groups) {
			t.Errorf("%d groups have %d homes", len(groups), len(homes))
		}
	}
	if groups := r.Groups(match(1, 25*OneEdge)); groups != nil {
		t.Errorf("a quarter of the seats gets %d groups", len(groups))
	}
}

// Adjacent releases must find the same homes.
func TestHomesStayTheSame(t *testing.T) {
	if first := ring(100, 1).Groups(match(1, 0))[0][0].Name; first != "edge-34" {
		t.Errorf("the first home is %s", first)
	}
}

func TestASessionGoesWithItsLeastWatchedStream(t *testing.T) {
	live := []media.StreamID{{Broadcast: "final", Stream: "game"}, {Broadcast: "final", Stream: "cam"}, {Broadcast: "cup", Stream: "game"}}
	for i := range signal.MaxStreams {
		live = append(live, media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("language-", i)})
	}
	census := Census{Large: []Audience{{live[0], 9000}, {live[1], 2000}, {live[2], 9000}}, Divided: Divided(slices.Values(live))}
	if got := census.Of("final", []signal.Subscription{{Stream: "game"}, {Stream: "cam"}}); got != (Audience{media.StreamID{Broadcast: "final"}, 2000}) {
		t.Errorf("the streams of a small broadcast go with %v", got)
	}
	if got := census.Of("cup", []signal.Subscription{{Stream: "game"}, {Stream: "language-0"}}); got != (Audience{live[3], 0}) {
		t.Errorf("one of many languages goes with %v", got)
	}
}
