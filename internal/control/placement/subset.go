package placement

import "spillway.example/spillway/internal/control/affinity"

// If every door used every edge, an edge would have a connection and an offer from each, whatever its credits say. So in a large
// zone each door prefers a subset. It goes outside for an edge that is clearly better, and so finds every seat. See journal/door-subsets.md.

const (
	// leastSubset is the smallest subset, and so the largest zone that has none.
	leastSubset = 32
	// doorsPerEdge is how many subsets an edge is in at least, so that one door's crowd or death evens out.
	doorsPerEdge = 8
	// outsideMargin is the share of its seats by which an edge outside the subset must be emptier.
	outsideMargin = 0.03
)

// Subset is a door's share of each zone's edges. The doors of a zone take overlapping runs of the edges, so all edges have as many doors.
type Subset struct {
	Door, Doors int // this door's place among those of its zone, and their number
}

// Has reports whether it has an edge, given that edge's place among those of its zone.
func (s Subset) Has(edge, edges int) bool {
	first := s.Door * edges / s.Doors
	return (edge-first+edges)%edges < max(leastSubset, doorsPerEdge*edges/s.Doors)
}

// subsetFirst moves the candidates that the door does not prefer to the end, and returns the index of the first. An audience's homes are always preferred.
func subsetFirst(candidates []Candidate) (outsider int) {
	for i, c := range candidates {
		if !c.Outside || c.Own || c.Rank != affinity.Elsewhere {
			candidates[i], candidates[outsider] = candidates[outsider], c
			outsider++
		}
	}
	return outsider
}
