package choice

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// An edge spreads its backups over spreadPerShard other edges for each of its shards, and over maxSpread at most. Each costs ten calls a second.
	// An edge of one shard has no other core for those calls, and uses minSpread. See journal/spread-of-backups.md.
	spreadPerShard, minSpread, maxSpread = 16, 4, 48
	// To find a number of usable nodes, an edge tries at most searchFactor times as many.
	searchFactor = 4
)

// spreadOf returns over how many edges one with so many shards spreads its backups.
func spreadOf(shards int) int {
	if shards == 1 {
		return minSpread
	}
	return min(spreadPerShard*shards, maxSpread)
}

// Ring is the Policy by which each edge takes its backups from the edges that follow it on a ring, in its own zone if it can.
// Where the fleet can outlive that zone, the second backup is in another. See zones.go.
type Ring struct {
	Config
	spread         int           // how many usable backups are wanted
	ordered        []peer.Member // the members, in the order in which they are tried as arbiters
	candidates     []peer.Member // the edges, in the order in which they are tried as backups
	alone          bool          // its zone has no other edge, and no origin
	edges          []*peer.Peer
	withNeighbours []*peer.Peer // the edges, and those that may share an audience with this one
	arbiters       []*peer.Peer
	zones          []*zone       // by name; none unless there are enough to outlive one
	foreign        []peer.Member // the edges of the others, in the order in which they are tried
	abroad         []*peer.Peer  // those from which second backups are drawn
}

// NewRing returns a Ring that knows no members yet.
func NewRing(config Config) *Ring { return &Ring{Config: config, spread: spreadOf(config.Shards)} }

// SetMembers implements Policy. Each edge begins with the nodes after itself, so all back up about as many sessions.
func (c *Ring) SetMembers(members []peer.Member) {
	own, distances := affinity.Position(c.Self.Name), make(map[string]uint64, len(members))
	for _, m := range members {
		distances[m.Name] = affinity.Position(m.Name) - own
	}
	c.ordered = slices.SortedFunc(slices.Values(members), func(a, b peer.Member) int {
		return cmp.Or(c.backupRank(a)-c.backupRank(b), cmp.Compare(distances[a.Name], distances[b.Name]))
	})
	c.candidates = followers(c.Self, members)
	c.setZones(members, c.candidates)
	slices.SortStableFunc(c.candidates, func(a, b peer.Member) int { return c.backupRank(a) - c.backupRank(b) })
}

// Review implements Policy.
func (c *Ring) Review(mono.Time) {
	c.listBackups()
	c.listNeighbours()
	c.listArbiters()
	c.listZones()
}

// AwaitsFirstCalls implements Policy.
func (c *Ring) AwaitsFirstCalls() bool {
	return slices.ContainsFunc(c.edges, untried) || c.AwaitsZones()
}

func untried(p *peer.Peer) bool { return p.Health == peer.Untried }

// Wish implements Policy.
func (c *Ring) Wish(viewing *message.Viewing) Wish {
	return Wish{Homes: c.Homes.Groups(viewing.Request), Stock: !viewing.Offer.Overlaps, OnTerms: viewing.Request.Terms.Limit()}
}

// backupRank prefers another machine, and then the edge's own zone.
func (c *Ring) backupRank(m peer.Member) int {
	return rank(m.Absent, m.Machine == c.Self.Machine, m.Zone != c.Self.Zone)
}

// listBackups lists the edges from which new sessions get their backups. It looks past those that are unfit or full.
// It does not look past those that rest, or late calls would make more calls.
func (c *Ring) listBackups() {
	c.edges = c.edges[:0]
	var usable, roomy, lastRank int
	for _, m := range c.candidates {
		if c.ZoneOnly && m.Zone != c.Self.Zone {
			continue
		}
		if roomy == c.spread || usable == 2*c.spread || len(c.edges) == searchFactor*c.spread || usable >= lease.MaxBackups && roomy > 0 && c.backupRank(m) > lastRank {
			return
		}
		p := c.Peers.Need(m.Name)
		if c.edges = append(c.edges, p); p.Health == peer.Untried || p.Fit() {
			usable, roomy, lastRank = usable+1, roomy+rank(p.Health == peer.Untried || p.Condition.Room > 0), c.backupRank(m)
		}
	}
}

// Backups implements Policy. The first is in the edge's own zone if it can be, and the second in another if that lets the session outlive this one.
//
// Both are then drawn with one random number, so each first backup has the same one or two seconds, and the other way round.
// Every pair is a succession that the arbiters must decide when the zone is lost.
func (c *Ring) Backups(_ mono.Time, wish Wish) []*peer.Peer {
	edges, lot := c.edges, rand.Float64()
	if len(wish.Homes) > 0 {
		edges = c.withNeighbours
	}
	first := c.draw(wish, edges, nil, lot)
	if first == nil {
		return nil
	}
	if len(wish.Homes) > 0 { // so that few edges of the other zone must carry the audience's streams
		lot = float64(affinity.Position(wish.Homes[0][0].Name)>>11) / (1 << 53)
	}
	second := c.draw(wish, c.abroad, first, lot)
	// A first backup that could not go on with a pact in another zone would leave the session uncovered once it had taken over.
	if second == nil || second.Rests() || !first.Extends || !second.Extends || !second.Condition.Serving || second.Condition.Room <= 0 {
		second = c.draw(wish, edges, first, rand.Float64())
	}
	if second == nil {
		return []*peer.Peer{first}
	}
	return []*peer.Peer{first, second}
}

// draw returns one of the best of some edges, or nil if none is usable. The session's first backup is nil if that is being drawn.
// Among equals, the lot, which is from 0 to 1, falls on an edge in proportion to its room. So a dead edge's sessions go where they fit.
// A session with home edges gets those, since they have its streams. homeRank has the exceptions.
// An edge that rests is better than none, since no backup can be added to a session later.
func (c *Ring) draw(wish Wish, edges []*peer.Peer, first *peer.Peer, lot float64) *peer.Peer {
	type share struct {
		edge *peer.Peer
		upTo int // the room of this and the earlier ones
	}
	equals, bestRank, room := make([]share, 0, maxSpread), math.MaxInt, 0
	for _, p := range edges {
		if !p.Willing() || p == first || wish.OnTerms && !p.Extends {
			continue
		}
		besideFirst := first != nil && p.Member.Machine == first.Member.Machine
		r := rank(p.Rests(), !p.Condition.Serving, p.Member.Machine == c.Self.Machine, p.Condition.Room <= 0, p.Abroad, p.RoundTrip > budget.MaxRoundTrip, besideFirst)
		weight := p.Condition.Room
		if len(wish.Homes) > 0 {
			weight = c.spareRoom(p)
			r = r*homeRanks + c.homeRank(p, wish, first == nil)
		}
		if r < bestRank {
			equals, bestRank, room = equals[:0], r, 0
		}
		if r == bestRank && len(equals) < c.spread {
			room += max(weight, 1)
			equals = append(equals, share{p, room})
		}
	}
	for _, s := range equals {
		if lot*float64(room) < float64(s.upTo) {
			return s.edge
		}
	}
	return nil
}

// Returning implements Policy. It returns the edge that answered last, if that may only be restarting.
func (c *Ring) Returning(now mono.Time) (awaited []*peer.Peer) {
	since := now.Add(-budget.ReturnWithin)
	for p := range c.Peers.All() {
		allowed := p.InRange() && (!c.ZoneOnly || !p.Abroad)
		if allowed && p.Candidates != nil && (p.AnsweredAt > since || p.AnsweredAt == since && awaited != nil && p.Name < awaited[0].Name) {
			awaited, since = []*peer.Peer{p}, p.AnsweredAt
		}
	}
	return awaited
}
