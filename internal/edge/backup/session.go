package backup

import (
	"iter"
	"slices"
	"sync/atomic"
)

// session is the Service's record of a session that this edge owns. An ICE restart replaces it.
type session struct {
	description *Description
	lineup      atomic.Pointer[lineup] // the Service writes it
	bond        atomic.Pointer[bond]   // the session's shard writes it; nil while the session is in no pact
	dismissed   bool                   // its backups are no longer needed
	gone        bool                   // it has ended, or left this edge
}

// lineup is a Lineup with its peers. It is replaced, never changed.
type lineup struct {
	Lineup
	peers []*peer // in the order of the places; nil at the owner's
}

func (s *Service) newLineup(of Lineup) *lineup {
	l := &lineup{of, make([]*peer, len(of.Places))}
	for i, place := range of.Places {
		if i != of.Owner {
			l.peers[i] = s.peer(place.Node)
		}
	}
	return l
}

// backups yields the places at which a usable edge stands by, in the order in which they should take over. Shards may call it.
func (l *lineup) backups() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := l.Owner + 1; i < len(l.Places); i++ {
			if view := l.peers[i].view.Load(); view.usable && view.process == l.Places[i].Process && !yield(i) {
				return
			}
		}
	}
}

// firstBackup returns the place of the edge that should take over if the owner fails.
func (l *lineup) firstBackup() (place int, ok bool) {
	for i := range l.backups() {
		return i, true
	}
	return 0, false
}

// taker returns the place of the first backup that has a feed and room.
func (l *lineup) taker() (place int, ok bool) {
	for i := range l.backups() {
		if p := l.peers[i]; p.view.Load().serving && p.room.Load() > 0 {
			return i, true
		}
	}
	return 0, false
}

// setPlace changes one of the session's places.
func (owned *session) setPlace(i int, place Place) {
	l := *owned.lineup.Load()
	l.Places = slices.Clone(l.Places)
	l.Places[i] = place
	owned.lineup.Store(&l)
}

// own has the Service look after a session's backups.
func (s *Service) own(owned *session) {
	if !owned.gone {
		s.sessions[owned.description.Session] = owned
	}
}

// forget ends the Service's care for a session. Its backups go on standing by.
func (s *Service) forget(owned *session) {
	if owned.gone = true; s.sessions[owned.description.Session] == owned {
		delete(s.sessions, owned.description.Session)
	}
}

// dismiss tells a session's backups that they are no longer needed.
func (s *Service) dismiss(owned *session) {
	s.forget(owned)
	owned.dismissed = true
	l := owned.lineup.Load()
	for i, p := range l.peers {
		if place := l.Places[i]; place.Process != 0 && place.Process == p.process {
			p.ended = append(p.ended, HoldID{owned.description.Session, place.Hold})
		}
	}
}

// reviewSession keeps in touch with a session's backups, and notes whether it is in a pact with the best of them.
func (s *Service) reviewSession(owned *session) {
	l := owned.lineup.Load()
	for _, p := range l.peers[l.Owner+1:] {
		p.need()
	}
	if best, ok := l.firstBackup(); ok {
		if b := owned.bond.Load(); b != nil && b.peer != l.peers[best] {
			b.pact.misplaced = true
		}
	}
}

// placeOf finds the session and the place to which one of a peer's holds belongs.
func (p *peer) placeOf(hold HoldID) (owned *session, place int) {
	if owned = p.service.sessions[hold.Session]; owned != nil {
		l := owned.lineup.Load()
		if i := slices.Index(l.peers, p); i >= 0 && l.Places[i].Process == p.process && l.Places[i].Hold == hold.Number {
			return owned, i
		}
	}
	return nil, 0
}

// holdSpent takes a peer's word that it will never take a session over under a hold.
func (p *peer) holdSpent(hold HoldID) {
	if owned, i := p.placeOf(hold); owned != nil {
		owned.setPlace(i, Place{Node: p.name})
	}
	if p.pact != nil && p.pact.id.Backup == p.process && p.pact.bonds[hold] != nil {
		p.pact.bonds[hold].spent.Store(true)
		delete(p.pact.bonds, hold)
	}
}
