package backup

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// abortDelay is how long an owner that has lost a pact may take to come back and finish its handshakes.
// Its viewers then still learn of the failure within 3 s of their offers.
const abortDelay = time.Second

// handshakeWithin is how long a pact is kept open for a stock client that has yet to connect. Only in a pact does a backup watch the owner.
const handshakeWithin = 1500 * time.Millisecond

// Keying says whether a session's backups have its secrets. One that lacks them would abort the handshake if the owner failed.
type Keying uint8

// The states of Keying.
const (
	Keyed      Keying = iota // all have them
	UnderWay                 // one is in a pact with the owner, and has yet to confirm them
	OutOfReach               // only backups that are in no pact lack them
	Alone                    // no edge stands by
)

// Keying returns the session's. The next Step looks again.
func (c *Cover) Keying() Keying {
	c.upkeepAt = 0
	owned, l := c.owned(), c.leases
	if owned == nil {
		return Keyed
	}
	for r, b := range l.bonds {
		if b != nil && l.keyed[r] != b {
			return UnderWay
		}
	}
	lineup := owned.lineup.Load()
	for _, i := range lineup.others() {
		if !lineup.Places[i].Unlisted && !slices.ContainsFunc(l.keyed[:], func(b *bond) bool { return b != nil && b.place == i }) {
			return OutOfReach
		}
	}
	if l.keyed[lease.First] == nil && l.keyed[lease.Second] == nil {
		return Alone
	}
	return Keyed
}

// awaitHandshake opens a pact with a peer that is to stand by for a stock client.
func (p *peer) awaitHandshake(now mono.Time) {
	p.handshakesUntil = now.Add(handshakeWithin)
	p.wanted.Store(true)
}

// abortUnkeyed has the viewers told whose handshakes a failed owner has left unfinished. No backup has keys for those sessions.
// A session that another backup has taken over has a new owner by then, and so is left alone.
func (s *Service) abortUnkeyed(o *owner) {
	calledAt := o.calledAt
	time.AfterFunc(abortDelay, func() {
		s.tasks.Put(func() {
			for _, w := range s.wards {
				if w.owner == o && o.calledAt == calledAt && !w.connected {
					s.drop(w)
					w.standby.Abort()
				}
			}
		})
		s.kick()
	})
}

// HeardElsewhereFor returns for how long a backup is known to have heard the viewer. Any goroutine may call it, and Abort too.
func (c *Cover) HeardElsewhereFor(now mono.Time) time.Duration {
	if owned := c.owned(); owned != nil && owned.heardAt.Load() != 0 {
		return now.Sub(mono.Time(owned.heardAt.Load()))
	}
	return 0
}

// Abort has the backups end the viewer's handshake once they are dismissed.
func (c *Cover) Abort() {
	if owned := c.owned(); owned != nil {
		owned.aborted.Store(true)
	}
}
