package backup

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// reviewInterval is how often an edge reads the list of members.
	reviewInterval = 500 * time.Millisecond
	// spreadPerShard is over how many other edges an edge spreads its backups, for each of its shards. Each costs ten calls a second.
	spreadPerShard = 4
	// watchedArbiters is how many nodes an edge keeps in touch with, besides its backups, so as to have an arbiter at hand.
	watchedArbiters = 2
)

// Member is another node, as far as choosing it needs.
type Member struct {
	Name, Zone string
	Machine    netip.Addr
	Edge       bool
}

// choice is the edges from which new sessions get their backups.
type choice struct {
	spread   int // how many usable ones are wanted
	edges    []*peer
	reviewAt mono.Time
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
	return rank(m.Machine == s.config.Self.Machine, m.Zone != s.config.Self.Zone)
}

// arbiterRank prefers a node that is unlikely to fail together with either edge. Edges come last, since operators stop those by the dozen.
func (s *Service) arbiterRank(m, backup Member) int {
	return rank(m.Machine == backup.Machine, m.Machine == s.config.Self.Machine, m.Zone != s.config.Self.Zone, m.Edge)
}

// review chooses the nodes to keep in touch with, if that is due, and returns when it next is.
func (s *Service) review(now mono.Time) mono.Time {
	c, self := &s.choice, s.config.Self
	if now < c.reviewAt {
		return c.reviewAt
	}
	// Each edge begins with the names after its own, so that all edges back up about as many sessions.
	members := slices.SortedFunc(slices.Values(s.config.Members()), func(a, b Member) int {
		return cmp.Or(s.backupRank(a)-s.backupRank(b), rank(a.Name < self.Name)-rank(b.Name < self.Name), cmp.Compare(a.Name, b.Name))
	})
	for _, p := range s.peers {
		p.listed = false
	}
	for _, m := range members {
		if p := s.peers[m.Name]; p != nil {
			p.member, p.listed = m, true
		}
	}

	c.edges, c.reviewAt = c.edges[:0], now.Add(reviewInterval)
	var usable []Member
	for _, m := range members {
		if len(usable) == c.spread || len(usable) >= lease.MaxBackups && s.backupRank(m) > s.backupRank(usable[len(usable)-1]) {
			break
		}
		if m.Edge && (!s.config.ZoneOnly || m.Zone == self.Zone) {
			p := s.peer(m)
			if c.edges = append(c.edges, p); p.health == untried || p.mayBackUp(now) {
				usable = append(usable, m)
			}
		}
	}

	slices.SortStableFunc(members, func(a, b Member) int { return s.arbiterRank(a, self) - s.arbiterRank(b, self) })
	for watched := 0; watched < watchedArbiters && len(members) > 0; members = members[1:] {
		if s.peer(members[0]).health != down {
			watched++
		}
	}
	return c.reviewAt
}

// chooseBackups returns the backups for a new session, in the order in which they would take over.
func (s *Service) chooseBackups(now mono.Time) []*peer {
	chosen := slices.DeleteFunc(slices.Clone(s.choice.edges), func(p *peer) bool { return !p.mayBackUp(now) || s.chooseArbiter(p) == nil })
	rand.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	slices.SortStableFunc(chosen, func(a, b *peer) int {
		return cmp.Or(rank(!a.condition.Serving)-rank(!b.condition.Serving), s.backupRank(a.member)-s.backupRank(b.member))
	})
	return chosen[:min(len(chosen), lease.MaxBackups)]
}

// chooseArbiter returns the best arbiter for a pact with a backup, or nil if no third node answers.
func (s *Service) chooseArbiter(backup *peer) (best *peer) {
	for _, p := range s.peers {
		if p == backup || p.health != up || !p.listed {
			continue
		}
		if best == nil || cmp.Or(s.arbiterRank(p.member, backup.member)-s.arbiterRank(best.member, backup.member), cmp.Compare(p.name, best.name)) < 0 {
			best = p
		}
	}
	return best
}
