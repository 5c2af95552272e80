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

// backupPair is a session's first and second backup. Either may be nil.
type backupPair [lease.MaxBackups]*peer

// count adds to the number of sessions that have this pair.
func (b backupPair) count(sessions int) {
	first, second := b[lease.First], b[lease.Second]
	if first != nil {
		first.asFirst += sessions
	}
	if second != nil {
		if second.asSecond[first] += sessions; second.asSecond[first] == 0 {
			delete(second.asSecond, first)
		}
	}
}

// countAs moves the session to another pair's count.
func (owned *session) countAs(pair backupPair) {
	owned.counted.count(-1)
	owned.counted = pair
	pair.count(1)
}

// couldSurviveAlone reports whether the peer would have room for one more session, if this edge failed together with
// any other. That one is taken to leave the peer as many sessions as this one does, since it keeps to the same rule.
func (p *peer) couldSurviveAlone() bool {
	behindOne := 0
	for _, sessions := range p.asSecond {
		behindOne = max(behindOne, sessions)
	}
	return 2*(p.asFirst+behindOne+1) <= p.condition.Lasting
}

// homeRanks is above every result of homeRank.
const homeRanks = 4 * int(affinity.Home+1)

// homeRank ranks the peer as a backup of a session that has home edges. Lower is better, and home edges come before their substitutes.
// But a first backup must have room for this edge's sessions. A stock client may never ask again, so each of its backups must
// have room even if the other fails too. Where no edge has that, such sessions are spread over the homes and their substitutes.
func (p *peer) homeRank(homes []affinity.Group, first, stock bool) int {
	distance, crowded := distanceFromHome(homes, p.name), stock && !p.couldSurviveAlone()
	if crowded && distance < int(affinity.Home) {
		distance = 0
	}
	return rank(first && p.spareRoom() <= 0, crowded)*int(affinity.Home+1) + distance
}

// distanceFromHome is zero for a home edge of one of the groups, and highest for an edge that is in none.
func distanceFromHome(groups []affinity.Group, name string) int {
	best := affinity.Elsewhere
	for _, group := range groups {
		best = max(best, group.Rank(name))
	}
	return int(affinity.Home - best)
}
