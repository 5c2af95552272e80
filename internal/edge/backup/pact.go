package backup

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// emptyLimit is how long a pact without sessions is kept open.
const emptyLimit = 500 * time.Millisecond

// pact is the owner's record of an open pact and its sessions.
type pact struct {
	id lease.Pact

	// Shards use these.
	until    atomic.Int64 // as lease.Owner.SendUntil
	sessions atomic.Int64
	mail     mailbox.Box[ask]

	arbiter *peer
	claim   claim
	asks    []ask            // that have yet to be granted, oldest first
	bonds   map[string]*bond // by session
	usedAt  mono.Time        // when it last had a session
	renewed bool             // the backup has granted a renewal
	ending  bool             // the backup is to release it
}

// bond is one session's place in a pact. The Service writes it, and the session's shard reads it.
type bond struct {
	pact    *pact
	backup  *standIn
	granted atomic.Uint64 // the highest limit; zero until the backup has the session's secrets
	spent   atomic.Bool   // the backup will never take the session over
}

// ask is a Lease on its way to the backup.
type ask struct {
	bond  *bond
	lease Lease
}

// tendPact opens, claims or closes the pact with a peer. It returns when it next has something to do.
func (p *peer) tendPact(now mono.Time) mono.Time {
	s := p.service
	if p.pact != nil {
		p.pact.until.Store(int64(p.side.SendUntil()))
		if p.side.State() == lease.Lost {
			s.config.Log.Warn("this edge was out of reach, and leaves some sessions to their backup", "backup", p.name, "sessions", p.pact.sessions.Load())
		}
		if p.side.State() != lease.Open {
			p.pact = nil
		}
	}
	if p.wanted.Swap(false) && p.pact == nil && p.mayBackUp(now) {
		p.openPact(now)
	}
	t := p.pact
	if t == nil {
		return mono.Never
	}
	for _, a := range t.mail.Take() {
		if t.asks, t.bonds[a.lease.Session] = append(t.asks, a), a.bond; a.lease.HandedOver {
			delete(t.bonds, a.lease.Session)
		}
	}
	if t.sessions.Load() > 0 {
		t.usedAt = now
	}
	// Without its arbiter, the pact would stop the owner's sessions if the backup failed too.
	arbiterLost := t.arbiter.health != up || !t.arbiter.listed || t.arbiter.process != t.id.Arbiter
	t.ending = t.ending || arbiterLost || !p.condition.Willing || now.Sub(t.usedAt) > emptyLimit
	return s.press(now, p.side.ClaimAt(), &t.claim, t.arbiter.name, t.id, func(winner lease.Process) { p.decided(t, winner) })
}

func (p *peer) openPact(now mono.Time) {
	if arbiter := p.service.chooseArbiter(p); arbiter != nil {
		p.side.Open(now, p.service.self, p.process, arbiter.process)
		p.pact = &pact{id: p.side.Pact(), arbiter: arbiter, bonds: map[string]*bond{}, usedAt: now}
		p.pact.until.Store(int64(p.side.SendUntil()))
	}
}

// decided takes the outcome of the owner's claim.
func (p *peer) decided(t *pact, winner lease.Process) {
	now := mono.Now()
	switch p.side.Decided(t.id, winner); {
	case t != p.pact:
	case winner == p.service.self:
		p.restUntil = now.Add(restAfterFailure)
		p.service.config.Log.Info("a backup edge does not answer; its sessions turn to their next", "backup", p.name, "sessions", t.sessions.Load())
	case now.Sub(p.side.ClaimAt()) > abandonAfter:
		p.side.Forfeit()
	}
}

// urgent reports whether the next call should not wait for the usual renewal.
func (t *pact) urgent() bool {
	return !t.renewed || t.ending || len(t.asks) >= maxBatch || slices.ContainsFunc(t.asks, func(a ask) bool { return a.lease.HandedOver })
}

// fill adds the pact's part to a request. A release waits for the last lease, which may be a hand-over.
func (t *pact) fill(request *Request, renewal lease.Renewal) {
	renewal.Release = t.ending && len(t.asks) == 0
	request.Renewal, request.Arbiter = &renewal, t.arbiter.name
	for _, a := range t.asks[:min(len(t.asks), maxBatch)] {
		request.Leases = append(request.Leases, a.lease)
	}
}

// answered passes the backup's reply on to the sessions.
func (t *pact) answered(request *Request, reply *Reply) {
	if reply.Answer != lease.Granted {
		return
	}
	t.renewed = true
	for _, session := range reply.Spent {
		if b := t.bonds[session]; b != nil {
			b.spent.Store(true)
			delete(t.bonds, session)
		}
	}
	for _, a := range take(&t.asks, len(request.Leases)) {
		a.bond.granted.Store(a.lease.Limit)
	}
}
