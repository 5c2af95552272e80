package choice

import (
	"slices"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// listNeighbours keeps in touch with the edges that may share an audience with this one, so that they are known to be usable when a viewer comes.
func (c *Ring) listNeighbours() {
	c.withNeighbours = append(c.withNeighbours[:0], c.edges...)
	for _, name := range c.Homes.Neighbours() {
		if p := c.Peers.Need(name); !slices.Contains(c.withNeighbours, p) {
			c.withNeighbours = append(c.withNeighbours, p)
		}
	}
}

// couldSurviveAlone reports whether the peer would have room for one more stock session, if this edge failed together with
// any other. That one is taken to leave the peer as many sessions as this one does, since it keeps to the same rule.
// Our own clients do not count, since a backup keeps its last room from them.
func (c *Ring) couldSurviveAlone(p *peer.Peer) bool {
	return 2*(c.Load.AfterTwoFailures(p)+1) <= p.Condition.Lasting
}

// spareRoom returns the room that the peer would have left after taking over this edge's sessions.
func (c *Ring) spareRoom(p *peer.Peer) int { return p.Condition.Room - c.Load.InPact(p) }

// homeRanks is above every result of homeRank.
const homeRanks = 4 * int(affinity.Home+1)

// homeRank ranks the peer as a backup of a session that has home edges. Lower is better, and home edges come before their substitutes.
// But a first backup must have room for this edge's sessions. A stock client may never ask again, so each of its backups must
// have room even if the other fails too. Where no edge has that, such sessions are spread over the homes and their substitutes.
func (c *Ring) homeRank(p *peer.Peer, wish Wish, first bool) int {
	distance, crowded := distanceFromHome(wish.Homes, p.Name), wish.Stock && !c.couldSurviveAlone(p)
	if crowded && distance < int(affinity.Home) {
		distance = 0
	}
	return rank(first && c.spareRoom(p) <= 0, crowded)*int(affinity.Home+1) + distance
}

// distanceFromHome is zero for a home edge of one of the groups, and highest for an edge that is in none.
func distanceFromHome(groups []affinity.Group, name string) int {
	best := affinity.Elsewhere
	for _, group := range groups {
		best = max(best, group.Rank(name))
	}
	return int(affinity.Home - best)
}
