package owner

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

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

// RenewedSince reports whether each of the session's pacts has received a grant since some time.
// When its renewal was sent says too little: with one call at a time, that is up to two slow calls ago.
func (c *Cover) RenewedSince(at mono.Time) bool {
	return !slices.ContainsFunc(c.pacts[:], func(t *pact) bool { return t != nil && mono.Time(t.grantCameAt.Load()) < at })
}

// awaitHandshake opens a pact with a peer that is to stand by for a stock client.
func (p *backupPeer) awaitHandshake(now mono.Time) {
	p.handshakesUntil = now.Add(budget.HandshakeWithin)
	p.wanted.Store(true)
}

// HeardElsewhereFor returns for how long a backup is known to have heard the viewer. Any goroutine may call it, and Abort too.
func (c *Cover) HeardElsewhereFor(now mono.Time) time.Duration {
	if owned := c.owned(); owned != nil && owned.heardAt.Load() != 0 {
		return now.Sub(mono.Time(owned.heardAt.Load()))
	}
	return 0
}

// ViewerHearsNone has the backups check the viewer. It reports whether they get no answer, or have got one so lately that the owner's may be on its way.
// The checks go on while it is called.
func (c *Cover) ViewerHearsNone(now mono.Time) bool {
	owned, l := c.owned(), c.leases
	if owned == nil {
		return false
	}
	if l.search == nil {
		l.search = &heirSearch{since: now}
	}
	lineup, best := owned.lineup.Load(), message.Declined
	for r, i := range lineup.backups() {
		hold := message.HoldID{Session: owned.description.Session, Number: lineup.Places[i].Hold}
		best = max(best, l.search.ask(now, lineup, r, i, message.Proposal{Hold: hold}))
	}
	if best == message.Unheard {
		l.search.unsettledAt = now
	}
	return now.Sub(l.search.unsettledAt) < budget.FeedbackWait
}

// Abort has the backups end the viewer's handshake once they are dismissed.
func (c *Cover) Abort() {
	if owned := c.owned(); owned != nil {
		owned.aborted.Store(true)
	}
}
