package owner

import (
	"iter"
	"net/netip"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// session is the Owner's record of a session that this edge owns. An ICE restart replaces it.
type session struct {
	description *message.Description
	lineup      atomic.Pointer[lineup]                 // the Owner writes it
	viewer      atomic.Pointer[netip.AddrPort]         // where this edge reaches it; the session's shard writes it
	leased      [lease.MaxBackups]atomic.Pointer[bond] // those whose backups have the keys and a path; likewise
	heardAt     atomic.Int64                           // when a backup was first known to have heard the viewer
	turnUntil   atomic.Int64                           // until when it may enter a resumed pact without another turn
	aborted     atomic.Bool                            // its backups are to end its handshake when they are dismissed
	onProbation atomic.Bool                            // its other edges are left alone, since the last owner may still have it
	recalls     []recalls                              // by place
	introducing int                                    // how many introductions are under way
	unseated    bool                                   // it waits for room, and this edge has not nominated itself
	dismissed   bool                                   // its backups are no longer needed
	counted     backupPair                             // the backups in whose counts it is
	gone        bool                                   // it has ended, or left this edge
}

// lineup is a Lineup with its peers. It is replaced, never changed.
type lineup struct {
	message.Lineup
	peers []*backupPeer // in the order of the places; nil at the owner's
	since mono.Time     // when this edge got the session

	// Until sharesUntil, a backup without room may yet take the session, on its partner's seat.
	partner     string
	sharesUntil mono.Time
	// mayWait says that a backup without room may take the session too, which then waits there for a seat.
	mayWait bool
}

// newSession returns the record of a session whose owner is this edge.
func (o *Owner) newSession(d *message.Description, of message.Lineup) *session {
	l := &lineup{Lineup: of, peers: make([]*backupPeer, len(of.Places)), since: mono.Now()}
	for i, place := range of.Places {
		if i != of.Owner {
			l.peers[i] = o.need(place.Node)
		}
	}
	owned := &session{description: d, recalls: make([]recalls, len(of.Places))}
	owned.lineup.Store(l)
	return owned
}

// others yields the places to which the session may go, by rank. Those at which the client would stay come first, and the lowest
// of them leaves the most for later. Shards may call this, like the lineup's other methods.
func (l *lineup) others() iter.Seq2[lease.Rank, int] {
	return func(yield func(lease.Rank, int) bool) {
		lowest, r := max(l.Owner, l.Selected), lease.First
		for step := range l.Places {
			i := lowest + step
			if i >= len(l.Places) {
				i = len(l.Places) - 1 - step
			}
			if i == l.Owner {
				continue
			}
			if r == lease.MaxBackups || !yield(r, i) {
				return
			}
			r++
		}
	}
}

// backups yields those of the others at which a usable edge stands by. Those that rest come last.
func (l *lineup) backups() iter.Seq2[lease.Rank, int] {
	return func(yield func(lease.Rank, int) bool) {
		for _, rests := range [...]bool{false, true} {
			for r, i := range l.others() {
				place, view := &l.Places[i], l.peers[i].view.Load()
				if view.usable && view.rests == rests && view.process == place.Process && !place.Recalled && !yield(r, i) {
					return
				}
			}
		}
	}
}

// taker returns the first backup that has a feed, room and a path to the viewer.
func (l *lineup) taker() (r lease.Rank, place int, ok bool) {
	for r, i := range l.backups() {
		if l.takes(i) {
			return r, i, true
		}
	}
	return 0, 0, false
}

func (l *lineup) takes(place int) bool {
	return l.mayReach(place) && l.peers[place].view.Load().serving && (l.peers[place].room.Load() > 0 || l.mayWait && l.peers[place].view.Load().usable || mono.Now() < l.sharesUntil)
}

// mayReach reports whether the edge at a place has a path to the viewer, or may have one that the owner has yet to hear of.
func (l *lineup) mayReach(place int) bool {
	return l.Places[place].Paths != nil || mono.Now().Sub(l.since) < budget.FirstNewsWithin
}

// mayStayAt reports whether every client would select the edge at a place.
func (l *lineup) mayStayAt(place int) bool { return place >= max(l.Owner, l.Selected) }

func (l *lineup) interim() bool { return l.Owner < l.Selected }

// changePlace changes one of the session's places.
func (owned *session) changePlace(i int, change func(*message.Place)) {
	l := *owned.lineup.Load()
	l.Places = slices.Clone(l.Places)
	change(&l.Places[i])
	owned.lineup.Store(&l)
}

// own has the Owner look after a session's backups.
func (o *Owner) own(owned *session) {
	if owned.gone {
		return
	}
	o.sessions[owned.description.Session] = owned
	var pair backupPair
	l := owned.lineup.Load()
	for r, place := range l.others() {
		if l.Stock {
			pair[r] = l.peers[place]
		}
	}
	owned.countAs(pair)
}

// forget ends the Owner's care for a session. Its backups go on standing by.
func (o *Owner) forget(owned *session) {
	owned.countAs(backupPair{})
	if owned.gone = true; o.sessions[owned.description.Session] == owned {
		delete(o.sessions, owned.description.Session)
	}
}

// dismiss tells a session's backups that they are no longer needed.
func (o *Owner) dismiss(owned *session) {
	o.forget(owned)
	owned.dismissed = true
	l := owned.lineup.Load()
	for i, p := range l.peers {
		if place := l.Places[i]; place.Process != 0 && place.Process == p.Process {
			hold := message.HoldID{Session: owned.description.Session, Number: place.Hold}
			if p.ended = append(p.ended, hold); owned.aborted.Load() {
				p.aborted = append(p.aborted, hold)
			}
		}
	}
}

// placeWith returns the place at which a process stands by under a hold, or -1.
func (owned *session) placeWith(process lease.Process, hold uint64) int {
	return slices.IndexFunc(owned.lineup.Load().Places, func(p message.Place) bool { return p.Process == process && p.Hold == hold })
}

// placeOf finds the session and the place to which one of a peer's holds belongs.
func (p *backupPeer) placeOf(hold message.HoldID) (owned *session, place int) {
	if owned = p.owner.sessions[hold.Session]; owned != nil {
		l := owned.lineup.Load()
		if i := slices.Index(l.peers, p); i >= 0 && l.Places[i].Process == p.Process && l.Places[i].Hold == hold.Number {
			return owned, i
		}
	}
	return nil, 0
}

// holdSpent takes a peer's word that it will never take a session over under a hold.
func (p *backupPeer) holdSpent(hold message.HoldID) {
	if owned, i := p.placeOf(hold); owned != nil {
		p.owner.sweepAt = 0
		owned.changePlace(i, func(place *message.Place) {
			place.Ignored = place.Ignored || !place.Recalled && place.Paths == nil
			place.Process, place.Recalled = 0, false
		})
	}
	if p.pact != nil && p.pact.id.Backup == p.Process && p.pact.bonds[hold] != nil {
		p.pact.bonds[hold].spent.Store(true)
		p.pact.spent.Add(1)
		delete(p.pact.bonds, hold)
	}
}

// holdReached notes where a peer has heard a session's viewer.
func (p *backupPeer) holdReached(r message.Reached) {
	if owned, i := p.placeOf(r.Hold); owned != nil {
		if owned.lineup.Load().Places[i].Recalled {
			p.owner.sweepAt = 0
		}
		owned.recalls[i] = recalls{}
		owned.heardAt.CompareAndSwap(0, int64(mono.Now()))
		owned.changePlace(i, func(place *message.Place) { place.Paths, place.Recalled = r.Paths, false })
	}
}
