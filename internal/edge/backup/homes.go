package backup

import (
	"slices"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/lease"
)

// Homes says where audiences belong in a fleet with many streams. In any other fleet its methods return nothing.
type Homes interface {
	// Groups returns the edges that should back up a session of this edge, as one group for each zone.
	// It leaves out a zone in which any edge will do.
	Groups(signal.WatchRequest) []affinity.Group
	// Neighbours names the edges that can be in a group with this one.
	Neighbours() []string
}

// listNeighbours keeps in touch with the edges that may share an audience with this one, so that they are known to be usable when a viewer comes.
func (s *Service) listNeighbours() {
	c := &s.choice
	c.withNeighbours = append(c.withNeighbours[:0], c.edges...)
	for _, name := range s.config.Homes.Neighbours() {
		if p := s.peer(name); !slices.Contains(c.withNeighbours, p) {
			c.withNeighbours = append(c.withNeighbours, p)
		}
	}
}

// spareRoom returns the room that the peer would have left after taking over this edge's sessions.
func (p *peer) spareRoom() int {
	if p.pact == nil {
		return p.condition.Room
	}
	return p.condition.Room - int(p.pact.sessions[lease.First].Load())
}

// distanceFromHome is zero for a home edge of one of the groups, and highest for an edge that is in none.
func distanceFromHome(groups []affinity.Group, name string) int {
	best := affinity.Elsewhere
	for _, group := range groups {
		best = max(best, group.Rank(name))
	}
	return int(affinity.Home - best)
}
