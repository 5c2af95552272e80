package backup

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// reviewInterval is how often an edge reads the list of members.
	reviewInterval = 500 * time.Millisecond
	// sweepInterval is how often it looks over all its sessions' backups, unless one of those has changed.
	sweepInterval = 5 * time.Second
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

// Member is another node, as far as choosing it needs.
type Member struct {
	Name, Zone          string
	Machine             netip.Addr
	Origin, Relay, Edge bool
	Absent              bool // gossip has lost it. It is tried last, but calls know better who is alive
}

// choice is the nodes from which sessions get their backups, and pacts their arbiters.
type choice struct {
	spread         int      // how many usable backups are wanted
	members        []Member // as the Config gave them
	ordered        []Member // the same, in the order in which they are tried
	edges          []*peer
	withNeighbours []*peer // the edges, and those that may share an audience with this one
	arbiters       []*peer
	changedAt      mono.Time // when the members last did
	reviewAt       mono.Time
	sweepAt        mono.Time
}

// rank turns some faults, worst first, into a number that is lower for a better choice.
func rank(faults ...bool) (n int) {
	for _, fault := range faults {
		if n *= 2; fault {
			n++
		}
	}
	return n
}

// backupRank prefers another machine, and then the edge's own zone.
func (s *Service) backupRank(m Member) int {
	return rank(m.Absent, m.Machine == s.config.Self.Machine, m.Zone != s.config.Self.Zone)
}

// review decides which nodes to keep in touch with, if that is due, and returns when it next is.
func (s *Service) review(now mono.Time) mono.Time {
	c := &s.choice
	if now < c.reviewAt {
		return c.reviewAt
	}
	if members := s.config.Members(); !slices.Equal(members, c.members) {
		s.setMembers(members)
		c.changedAt = now
	}
	s.dropLapsedPromises(now)
	s.listBackups(now)
	s.listNeighbours()
	s.listArbiters()
	if now >= c.sweepAt {
		c.sweepAt = now.Add(sweepInterval)
		for _, owned := range s.sessions {
			s.mend(now, owned)
		}
	}
	for _, o := range s.owners {
		if o.side.State() == lease.Open {
			o.reviewArbiters()
		}
	}
	for _, p := range s.peers {
		p.reviewPact(now)
	}
	c.reviewAt = now.NextBeat(reviewInterval)
	return c.reviewAt
}

func (s *Service) setMembers(members []Member) {
	for _, p := range s.peers {
		p.listed = false
	}
	// Each edge begins its choice with the nodes after itself on a ring, so all back up about as many sessions.
	own, distances := affinity.Position(s.config.Self.Name), make(map[string]uint64, len(members))
	for _, m := range members {
		distances[m.Name] = affinity.Position(m.Name) - own
		if p := s.peers[m.Name]; p != nil {
			p.member, p.listed = m, true
		}
	}
	s.choice.members = members
	s.choice.ordered = slices.SortedFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Or(s.backupRank(a)-s.backupRank(b), cmp.Compare(distances[a.Name], distances[b.Name]))
	})
}

// listBackups lists the edges from which new sessions get their backups. It looks past those that are unusable or full.
func (s *Service) listBackups(now mono.Time) {
	c := &s.choice
	c.edges = c.edges[:0]
	var usable, roomy, lastRank int
	for _, m := range c.ordered {
		if !m.Edge || s.config.ZoneOnly && m.Zone != s.config.Self.Zone {
			continue
		}
		if roomy == c.spread || usable == 2*c.spread || len(c.edges) == searchFactor*c.spread || usable >= lease.MaxBackups && roomy > 0 && s.backupRank(m) > lastRank {
			return
		}
		p := s.peer(m.Name)
		if c.edges = append(c.edges, p); p.health == untried || p.mayBackUp(now) {
			usable, roomy, lastRank = usable+1, roomy+rank(p.health == untried || p.condition.Room > 0), s.backupRank(m)
		}
	}
}

// chooseBackups returns the backups for a new session, in the order in which they would take over.
// Among equals, an edge is drawn in proportion to its room, so a dead edge's sessions go where they fit.
// A session with home edges gets those, since they have its streams. homeRank has the exceptions.
func (s *Service) chooseBackups(now mono.Time, homes []affinity.Group, stock bool) (chosen []*peer) {
	edges := s.choice.edges
	if len(homes) > 0 {
		edges = s.choice.withNeighbours
	}
	for range lease.MaxBackups {
		var best *peer
		var bestRank, equals, room int
		for _, p := range edges {
			if !p.mayBackUp(now) || slices.Contains(chosen, p) {
				continue
			}
			besideFirst := len(chosen) > 0 && p.member.Machine == chosen[0].member.Machine
			r := rank(!p.condition.Serving, p.member.Machine == s.config.Self.Machine, p.condition.Room <= 0, p.member.Zone != s.config.Self.Zone, besideFirst)
			weight := p.condition.Room
			if len(homes) > 0 {
				weight = p.spareRoom()
				r = r*homeRanks + p.homeRank(homes, len(chosen) == 0, stock)
			}
			if best == nil || r < bestRank {
				bestRank, equals, room = r, 0, 0
			}
			if weight = max(weight, 1); r == bestRank && equals < s.choice.spread {
				if equals, room = equals+1, room+weight; rand.N(room) < weight {
					best = p
				}
			}
		}
		if best != nil {
			chosen = append(chosen, best)
		}
	}
	return chosen
}
