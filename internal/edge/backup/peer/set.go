package peer

import (
	"iter"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
)

// Set is the nodes that an edge calls or has called. It is used under the loop's lock.
type Set struct {
	ReviewAt  mono.Time // when to read the members again, and decide which to keep in touch with
	ChangedAt mono.Time // when they last changed

	clock   *loop.Clock
	zone    string // the edge's own
	latest  func() []Member
	added   func(*Peer)
	members []Member // as of the last Read
	byName  map[string]*Peer
	all     []*Peer // by their index
}

// NewSet returns an empty Set for an edge in a zone. One function lists the other nodes that are in service, and the other is told of each new Peer.
func NewSet(clock *loop.Clock, zone string, members func() []Member, added func(*Peer)) *Set {
	return &Set{clock: clock, zone: zone, latest: members, added: added, byName: map[string]*Peer{}}
}

// Need returns the peer of a name, and keeps in touch with it for a while.
func (s *Set) Need(name string) *Peer {
	p := s.named(name)
	p.Need()
	return p
}

// Reserve is Need for a node that may only come to be needed. It is called at the given interval until then.
func (s *Set) Reserve(name string, interval time.Duration) *Peer {
	p := s.named(name)
	p.reservedAt, p.reserveInterval = s.clock.Now(), interval
	return p
}

func (s *Set) named(name string) *Peer {
	p := s.byName[name]
	if p == nil {
		p = &Peer{Name: name, Index: len(s.byName), RoundTrip: budget.CallTimeout, clock: s.clock}
		if i := slices.IndexFunc(s.members, func(m Member) bool { return m.Name == name }); i >= 0 {
			s.list(p, s.members[i])
		}
		s.added(p)
		s.byName[name], s.all = p, append(s.all, p)
	}
	return p
}

func (s *Set) list(p *Peer, m Member) { p.Member, p.Listed, p.Abroad = m, true, m.Zone != s.zone }

// ForeignZone returns a member's zone, unless that is the edge's own.
func (s *Set) ForeignZone(name string) string {
	if i := slices.IndexFunc(s.members, func(m Member) bool { return m.Name == name && m.Zone != s.zone }); i >= 0 {
		return s.members[i].Zone
	}
	return ""
}

// Find returns the peer of a name, or nil if it has never been needed.
func (s *Set) Find(name string) *Peer { return s.byName[name] }

// All yields the peers.
func (s *Set) All() iter.Seq[*Peer] { return slices.Values(s.all) }

// Answering returns, for each peer that is being called, whether it answered the latest call.
func (s *Set) Answering() map[string]bool {
	answering := map[string]bool{}
	for name, p := range s.byName {
		if p.Health != Untried {
			answering[name] = p.Health == Up
		}
	}
	return answering
}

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
			s.list(p, m)
		}
	}
	s.members, s.ChangedAt = members, now
	return members, true
}
