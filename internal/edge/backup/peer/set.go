package peer

import (
	"iter"
	"maps"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
)

// Set is the nodes that an edge calls or has called. It is used under the loop's lock.
type Set struct {
	ReviewAt  mono.Time // when to read the members again, and decide which to keep in touch with
	ChangedAt mono.Time // when they last changed

	clock   *loop.Clock
	latest  func() []Member
	added   func(*Peer)
	members []Member // as of the last Read
	byName  map[string]*Peer
}

// NewSet returns an empty Set. One function lists the other nodes that are in service, and the other is told of each new Peer.
func NewSet(clock *loop.Clock, members func() []Member, added func(*Peer)) *Set {
	return &Set{clock: clock, latest: members, added: added, byName: map[string]*Peer{}}
}

// Need returns the peer of a name, and keeps in touch with it for a while.
func (s *Set) Need(name string) *Peer {
	p := s.byName[name]
	if p == nil {
		p = &Peer{Name: name, Index: len(s.byName), RoundTrip: budget.CallTimeout, clock: s.clock}
		if i := slices.IndexFunc(s.members, func(m Member) bool { return m.Name == name }); i >= 0 {
			p.Member, p.Listed = s.members[i], true
		}
		s.added(p)
		s.byName[name] = p
	}
	p.Need()
	return p
}

// Find returns the peer of a name, or nil if it has never been needed.
func (s *Set) Find(name string) *Peer { return s.byName[name] }

// All yields the peers in no order.
func (s *Set) All() iter.Seq[*Peer] { return maps.Values(s.byName) }

// Unread reports whether the members have changed since the last Read.
func (s *Set) Unread() bool { return !slices.Equal(s.latest(), s.members) }

// Read returns the members, and reports whether they have changed.
func (s *Set) Read(now mono.Time) (members []Member, changed bool) {
	if members = s.latest(); slices.Equal(members, s.members) {
		return members, false
	}
	for _, p := range s.byName {
		p.Listed = false
	}
	for _, m := range members {
		if p := s.byName[m.Name]; p != nil {
			p.Member, p.Listed = m, true
		}
	}
	s.members, s.ChangedAt = members, now
	return members, true
}
