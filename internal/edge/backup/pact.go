package backup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// ownerPatience is how long after its last granted renewal an owner claims the pact. One that is alive
	// so claims before its backup does, and has the verdict of nearby arbiters before its term ends.
	ownerPatience = 250 * time.Millisecond
	// emptyLimit is how long a pact without sessions is kept open.
	emptyLimit = 500 * time.Millisecond
	// leastPactAge is how long a pact lasts before it is ended for a better one.
	leastPactAge = 2 * time.Second
	// maxLeases of the largest kind fit in one call.
	maxLeases = 2 * maxBatch
)

// pact is the owner's record of an open pact and its sessions.
type pact struct {
	id       lease.Pact
	arbiters []Arbiter

	// Shards use these.
	until       atomic.Int64                   // as lease.Owner.SendUntil
	spent       atomic.Uint64                  // how many of its bonds have been, so that sessions at rest notice
	sessions    [lease.MaxBackups]atomic.Int64 // by the rank that its backup has for them
	successions sync.Map                       // packed, by the second pact
	mail        mailbox.Box[ask]
	hurried     atomic.Bool   // a keyframe waits for the next renewal
	winnable    atomic.Bool   // the backup reaches enough of the arbiters
	verdictTime atomic.Int64  // as panel.verdictTime
	closed      chan struct{} // once until shows who has won

	panel     *panel
	asks      []ask // that have yet to be granted, oldest first
	bonds     map[HoldID]*bond
	usedAt    mono.Time // when it last had a session
	openedAt  mono.Time
	renewedAt runTime // when the latest granted renewal was sent, or the pact was opened
	renewed   bool    // the backup has granted a renewal
	ending    bool    // the backup is to release it
}

func (t *pact) size() int64 { return t.sessions[lease.First].Load() + t.sessions[lease.Second].Load() }

// bond is one session's place in a pact.
type bond struct {
	pact    *pact
	session *session
	place   int
	hold    HoldID

	// The Service writes these, and the session's shard reads them.
	granted atomic.Pointer[lease.Terms] // of the latest lease that has been
	spent   atomic.Bool                 // the backup will never take the session over

	// These belong to the shard.
	asked, read *lease.Terms // of the latest lease, and of the latest whose grant it has seen
	told        *lineup      // the latest that went with a lease
}

// ask is a Lease on its way to the backup. One without a lease says that the session has left the pact.
type ask struct {
	bond   *bond
	lease  *Lease
	terms  *lease.Terms
	urgent bool // the session waits for the grant, or has no cover until then
	// granted is closed at the grant. It is nil unless a viewer's request waits for that.
	granted chan<- struct{}
}

// tendPact opens, claims or closes the pact with a peer. It returns when it next has something to do.
func (p *peer) tendPact(now mono.Time) mono.Time {
	next := mono.Never
	if p.pact != nil {
		next = p.defendPact(now)
	}
	if p.wanted.Swap(false) && p.pact == nil && p.mayBackUp(now) {
		p.openPact(now)
	}
	t := p.pact
	if t == nil {
		return mono.Never
	}
	for _, a := range t.mail.Take() {
		if a.lease != nil {
			t.asks, t.bonds[a.bond.hold] = append(t.asks, a), a.bond
		} else if t.bonds[a.bond.hold] == a.bond {
			delete(t.bonds, a.bond.hold)
		}
	}
	if t.size() > 0 || now < p.handshakesUntil {
		t.usedAt = now
	}
	// A panel that has lost a node, or has given some of its votes, might not decide the next failure.
	t.ending = t.ending || t.panel.worn(now, t.id) || t.panel.claimed || !p.condition.Willing || now.Sub(t.usedAt) > emptyLimit
	return min(next, now.NextBeat(lease.RenewInterval))
}

// defendPact claims the open pact if the backup is silent, and closes it once it is decided. It returns when it next has something to do.
func (p *peer) defendPact(now mono.Time) mono.Time {
	s, t := p.service, p.pact
	winner, next := t.panel.press(now, s.clock.after(t.renewedAt, ownerPatience), t.id, s.self)
	if winner == s.self && p.side.State() == lease.Open {
		p.failedAt, p.restUntil, p.newsUntil = now, t.openedAt.Add(pactInterval), now.Add(newsTime)
		s.config.Log.Info("a backup edge does not answer; its sessions turn to their next", "backup", p.name, "sessions", t.size())
	}
	if p.side.Decided(t.id, winner); now >= s.clock.after(t.renewedAt, abandonAfter) {
		p.side.Forfeit()
	}
	if p.side.State() == lease.Lost {
		s.config.Log.Warn("this edge was out of reach, and leaves some sessions to their backup", "backup", p.name, "sessions", t.size())
	}
	if p.side.State() != lease.Open {
		t.until.Store(int64(p.side.SendUntil()))
		close(t.closed)
		if p.pact = nil; p.side.State() == lease.Won && t.size() > 0 {
			p.wanted.Store(true) // so that they find the next at once
		}
	}
	return next
}

func (p *peer) openPact(now mono.Time) {
	s := p.service
	arbiters := s.chooseArbiters(p)
	p.side.Open(now, s.self, p.process)
	p.pact = &pact{
		id: p.side.Pact(), arbiters: arbiters, panel: s.newPanel(arbiters), bonds: map[HoldID]*bond{},
		usedAt: now, openedAt: now, renewedAt: s.clock.now(), closed: make(chan struct{}),
	}
}

// reviewPact ends an open pact if its sessions would then get a better panel.
func (p *peer) reviewPact(now mono.Time) {
	t := p.pact
	if t == nil {
		return
	}
	t.panel.keepInTouch()
	if now.Sub(t.openedAt) >= leastPactAge && p.strength(p.service.chooseArbiters(p)) > p.strength(t.arbiters) {
		t.ending = true
	}
}

// strength orders panels by whether the backup could win them, by whether they have several voters and all are near,
// by their ordinary voters, and then by their tie-breakers.
func (p *peer) strength(arbiters []Arbiter) int {
	var near, far int
	for _, a := range arbiters {
		if inTime := p.service.peers[a.Node].judgesInTime(); !a.Voter.BreaksTies {
			near, far = near+rank(inTime), far+rank(!inTime)
		}
	}
	n := rank(p.couldWin(arbiters), near > 1 && far == 0) * (1 + lease.MaxPanel) * (1 + lease.MaxPanel)
	for _, a := range arbiters {
		n += 1 + lease.MaxPanel*rank(!a.Voter.BreaksTies)
	}
	return n
}

// urgent reports whether the next call should not wait for the usual renewal.
func (t *pact) urgent() bool {
	return !t.renewed || t.hurried.Load() || t.ending || len(t.asks) >= maxBatch || slices.ContainsFunc(t.asks, func(a ask) bool { return a.urgent })
}

// awaited reports whether a viewer's request waits for the next call.
func (t *pact) awaited() bool {
	return slices.ContainsFunc(t.asks, func(a ask) bool { return a.granted != nil })
}

// renewal returns the pact's part of the next request.
func (t *pact) renewal(r lease.Renewal, node string) *Renewal {
	r.Release = t.ending
	t.hurried.Store(false)
	renewal := &Renewal{Renewal: r}
	if t.ending {
		return renewal
	}
	if !t.renewed {
		renewal.Panel, renewal.Node = t.arbiters, node
	}
	renewal.Leases = make([]Lease, min(len(t.asks), maxLeases))
	for i := range renewal.Leases {
		renewal.Leases[i] = *t.asks[i].lease
	}
	return renewal
}

// renewalAnswered passes the backup's reply on to the open pact's sessions.
func (p *peer) renewalAnswered(c *call, reply *Reply) {
	t := p.pact
	if p.side.Answered(t.id, c.at, reply.Answer); reply.Answer != lease.Granted {
		p.service.kick()
		return
	}
	t.renewed, t.renewedAt, t.ending = true, p.calledRun, t.ending || reply.Contested
	for _, a := range take(&t.asks, len(c.request.Renewal.Leases)) {
		if a.bond.granted.Store(a.terms); a.granted != nil {
			close(a.granted)
		}
	}
}
