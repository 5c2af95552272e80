package owner

import (
	"slices"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// pact is the owner's record of an open pact and its sessions.
type pact struct {
	id       lease.Pact
	with     *backupPeer
	arbiters []message.Arbiter
	timing
	outlivesZone bool // its backup could win it after the loss of the owner's whole zone, if it could call the other arbiters
	appealable   bool // that zone may also go on by itself, so the pact's sessions may use flags and appeals
	resumed      bool // its backup has been away, or the last pact was ended for this one. Sessions take turns to enter it

	// Shards use these.
	until       atomic.Int64                   // as lease.Owner.SendUntil
	spent       atomic.Uint64                  // how many of its bonds have been, so that sessions at rest notice
	sessions    [lease.MaxBackups]atomic.Int64 // by the rank that its backup has for them
	successions sync.Map                       // packed, by the second pact
	left        left
	mail        mailbox.Box[ask]
	grantedAt   atomic.Int64  // when the latest granted renewal was sent
	grantCameAt atomic.Int64  // and when its reply came
	hurried     atomic.Bool   // a keyframe waits for the next renewal
	winnable    atomic.Bool   // the backup reaches enough of the arbiters
	hopeless    atomic.Bool   // the processes of the backup and of too many arbiters have ended
	verdictTime atomic.Int64  // as Panel.VerdictTime
	closed      chan struct{} // once until shows who has won

	panel     *peer.Panel
	asks      []ask // that have yet to be granted, oldest first
	bonds     map[message.HoldID]*bond
	usedAt    mono.Time // when it last had a session
	openedAt  mono.Time
	renewedAt loop.RunTime // when the latest granted renewal was sent, or the pact was opened
	renewed   bool         // the backup has granted a renewal
	ending    bool         // the backup is to release it
}

func (t *pact) size() int64 { return t.sessions[lease.First].Load() + t.sessions[lease.Second].Load() }

// bond is one session's place in a pact.
type bond struct {
	pact    *pact
	session *session
	place   int
	hold    message.HoldID

	// The Owner writes these, and the session's shard reads them.
	granted atomic.Pointer[lease.Terms] // of the latest lease that has been
	spent   atomic.Bool                 // the backup will never take the session over
	taken   atomic.Bool                 // it has won the pact, and has the session unless the bond is spent

	withdrawn atomic.Bool // the shard has asked for that

	// These belong to the shard.
	awaitsLeft  int64        // how many of the pact's left publications the backup must know of
	lostAt      mono.Time    // when it first found the pact lost
	asked, read *lease.Terms // of the latest lease, and of the latest whose grant it has seen
	unwitnessed uint64       // the number of the latest lease that allows no appeal
	unflagged   uint64       // and of the latest that does not have the flag read
	told        *lineup      // the latest that went with a lease
}

// ask is a Lease on its way to the backup. One without a lease says that the session has left the pact.
type ask struct {
	bond   *bond
	lease  *message.Lease
	terms  *lease.Terms
	urgent bool // the session waits for the grant, or has no cover until then
	// granted is closed at the grant. It is nil unless a viewer's request waits for that.
	granted chan<- struct{}
}

// tendPact opens, claims or closes the pact with a peer. It returns when it next has something to do.
func (p *backupPeer) tendPact(now mono.Time) mono.Time {
	next := mono.Never
	if p.pact != nil {
		next = p.defendPact(now)
	}
	if p.wanted.Swap(false) && p.pact == nil && p.MayBackUp() {
		p.openPact(now)
	}
	t := p.pact
	if t == nil {
		return mono.Never
	}
	if t.takeMail(); t.size() > 0 || now < p.handshakesUntil {
		t.usedAt = now
	}
	// A panel that has lost a node, or has given some of its votes, might not decide the next failure.
	t.ending = t.ending || t.panel.Worn(now, t.id) && p.owner.mayReplace(now, t) || t.panel.Claimed() || !p.Condition.Willing || now.Sub(t.usedAt) > budget.EmptyLimit
	return min(next, now.NextBeat(lease.RenewInterval))
}

func (t *pact) takeMail() {
	for _, a := range t.mail.Take() {
		if a.lease != nil {
			t.asks, t.bonds[a.bond.hold] = append(t.asks, a), a.bond
		} else if t.bonds[a.bond.hold] == a.bond {
			delete(t.bonds, a.bond.hold)
		}
	}
}

// defendPact claims the open pact if the backup is silent, and closes it once it is decided. It returns when it next has something to do.
func (p *backupPeer) defendPact(now mono.Time) mono.Time {
	o, t := p.owner, p.pact
	winner, next := t.panel.Press(now, o.loop.Clock.After(t.renewedAt, p.patience()), t.margin, t.id, o.config.Process)
	if winner == o.config.Process && p.side.State() == lease.Open {
		p.LostPact(now, t.openedAt)
		p.newsUntil = now.Add(budget.NewsTime)
		o.config.Log.Info("a backup edge does not answer; its sessions turn to their next", "backup", p.Name, "sessions", t.size())
	}
	if p.side.Decided(t.id, winner); now >= o.loop.Clock.After(t.renewedAt, budget.AbandonAfter) {
		p.side.Forfeit()
	}
	if p.side.State() == lease.Lost {
		t.takeMail()
		p.doubt(t)
		o.config.Log.Warn("this edge was out of reach, and leaves some sessions to their backup", "backup", p.Name, "sessions", t.size())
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

// reviewRests keeps them short if half of the edge's backups rest, or more. Many of its sessions then have none.
func (o *Owner) reviewRests() {
	var resting, all int
	for _, p := range o.backups {
		if p.Willing() {
			if all++; p.Rests() {
				resting++
			}
		}
	}
	for _, p := range o.backups {
		if 2*resting >= all && p.Willing() {
			p.ShortenRest()
		}
	}
}

func (p *backupPeer) openPact(now mono.Time) {
	o := p.owner
	arbiters := o.choice.Arbiters(p.Peer)
	timing := p.timingFor(now)
	p.side.Open(now, o.config.Process, p.Process, timing.extension+timing.margin)
	p.pact = &pact{
		id: p.side.Pact(), with: p, arbiters: arbiters, panel: o.peers.NewPanel(arbiters), bonds: map[message.HoldID]*bond{},
		timing: timing, left: left{heeded: p.HeedsLeft}, outlivesZone: p.Extends && o.peers.CouldWinAlone(p.Peer, arbiters, nil),
		usedAt: now, openedAt: now, renewedAt: o.loop.Clock.Now(), closed: make(chan struct{}), resumed: p.resumes,
	}
	p.pact.appealable, p.resumes = p.pact.outlivesZone && !o.choice.Alone(), false
}

// reviewPact ends an open pact, if it may, whose sessions would then get a better panel or term. It returns how many those are.
// While the edge's calls are late, one arbiter only seems nearer than another.
func (p *backupPeer) reviewPact(now mono.Time, mayEnd, late bool) (sessions int64) {
	t := p.pact
	if t == nil {
		return 0
	}
	t.panel.KeepInTouch()
	if now.Sub(t.openedAt) >= budget.LeastPactAge && (p.owner.choice.HasBetterArbiters(p.Peer, t.arbiters) && !late || p.outdatesTerm(now)) && mayEnd {
		t.ending, p.resumes = true, true
		return t.size()
	}
	return 0
}

// hurry has the next renewal sent at once. Shards call it.
func (t *pact) hurry(o *Owner) {
	if !t.hurried.Load() && !t.hurried.Swap(true) {
		o.loop.Kick()
	}
}

// urgent reports whether the next call should not wait for the usual renewal.
func (t *pact) urgent() bool {
	return !t.renewed || t.hurried.Load() || t.ending || len(t.asks) >= message.MaxBatch || slices.ContainsFunc(t.asks, func(a ask) bool { return a.urgent })
}

// awaited reports whether a viewer's request waits for the next call.
func (t *pact) awaited() bool {
	return slices.ContainsFunc(t.asks, func(a ask) bool { return a.granted != nil })
}

// renewal returns the pact's part of the next request.
func (t *pact) renewal(r lease.Renewal, node string) *message.Renewal {
	r.Release = t.ending
	t.hurried.Store(false)
	renewal := &message.Renewal{Renewal: r}
	if t.ending {
		return renewal
	}
	if !t.renewed {
		renewal.Panel, renewal.Node, renewal.Allowance, renewal.Margin = t.arbiters, node, t.allowance+t.margin, t.margin
	}
	renewal.Left = t.left.untold()
	renewal.Leases = make([]message.Lease, min(len(t.asks), message.MaxLeases))
	for i := range renewal.Leases {
		renewal.Leases[i] = *t.asks[i].lease
	}
	return renewal
}

// renewalAnswered passes the backup's reply on to the open pact's sessions.
func (p *backupPeer) renewalAnswered(now mono.Time, c *Call, reply *message.Reply) {
	t := p.pact
	if p.side.Answered(t.id, c.at, reply.Answer); reply.Answer != lease.Granted {
		p.owner.loop.Kick()
		return
	}
	t.grantedAt.Store(int64(c.at))
	t.grantCameAt.Store(int64(now))
	t.left.told.Add(int64(c.left))
	t.renewed, t.renewedAt, t.ending = true, c.run, t.ending || reply.Contested
	for _, a := range message.Take(&t.asks, c.leases) {
		if a.bond.granted.Store(a.terms); a.granted != nil {
			close(a.granted)
		}
	}
}

// successionWith returns the succession of the sessions that have this pact as their first, and another as their second. Shards call it.
// If only the second backup would outlive the zone, its panel decides.
func (t *pact) successionWith(second *pact) message.Packed[message.Succession] {
	known, ok := t.successions.Load(second.id)
	if !ok {
		succession := &message.Succession{Pact: lease.Succession(t.id, second.id), Panel: t.arbiters, Margin: max(t.margin, second.margin)}
		if second.outlivesZone && !t.outlivesZone {
			succession.Panel = second.arbiters
		}
		packed, err := message.Pack(succession)
		if err != nil {
			packed = message.PackLater(succession) // the call that carries it then fails with that error
		}
		known, _ = t.successions.LoadOrStore(second.id, packed)
	}
	return known.(message.Packed[message.Succession])
}
