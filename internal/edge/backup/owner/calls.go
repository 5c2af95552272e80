package owner

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// This file is the Owner's part of the calls to other nodes.

// outbox is what waits for the next call to a peer, besides the renewal of a pact.
type outbox struct {
	introduces bool // the last call has carried introductions
	begun      []*introduction
	ended      []message.HoldID
	doubted    []*bond // of lost pacts; kept until they are settled
	aborted    []message.HoldID
	proposals  []*proposal // kept while they are wanted
	transfers  []transfer  // kept until they are confirmed
}

// transfer is a Transfer on its way to a backup.
type transfer struct {
	message.Transfer
	stoppedAt mono.Time
	givenAt   mono.Time
	stock     bool // its client may not ask again
}

// transfer sends a session to a peer, unless that has restarted since it stood by.
func (p *backupPeer) transfer(to lease.Process, t transfer) {
	if p.Process == to {
		p.transfers = append(p.transfers, t)
	}
}

// DropLapsed forgets the proposals and transfers that need no longer go to a peer. No call to it may be under way.
func (o *Owner) DropLapsed(now mono.Time, to *peer.Peer) {
	p := o.backups[to.Index]
	p.dropLapsedProposals(now)
	p.transfers = slices.DeleteFunc(p.transfers, func(t transfer) bool {
		return now.Sub(t.givenAt) > budget.TransferLimit && (!t.stock || p.Gone() || now.Sub(t.stoppedAt) > budget.StockWait)
	})
}

// HungUp notes that a peer is no longer called. Its standbys close by themselves.
func (o *Owner) HungUp(p *peer.Peer) { o.backups[p.Index].ended = nil }

// Demand says how soon the Owner needs a call to a peer.
type Demand struct {
	InPact      bool      // a pact is to be renewed
	Urgent      bool      // something should not wait for the next regular call
	Awaited     bool      // nothing is urgent, but a viewer's request waits for the call
	ExpectsNews bool      // the peer may soon have heard a viewer, or end its rest
	ProposeAt   mono.Time // when a proposal is due
}

// Demand returns that for a peer which was last called at some time.
func (o *Owner) Demand(to *peer.Peer, calledAt mono.Time) Demand {
	p := o.backups[to.Index]
	d := Demand{InPact: p.pact != nil, ExpectsNews: calledAt < p.newsUntil || p.Recovers(calledAt), ProposeAt: p.proposeAt(calledAt)}
	d.Urgent = len(p.begun) > 0 || len(p.aborted) > 0 || len(p.doubted) > 0 || len(p.transfers) > 0 || d.InPact && p.pact.urgent()
	d.Awaited = !d.Urgent && d.InPact && p.pact.awaited()
	return d
}

// attend has what is urgent sent to the peer. Only a step opens a pact.
func (p *backupPeer) attend() {
	if p.pact != nil {
		p.pact.takeMail()
	} else if p.wanted.Load() {
		p.owner.loop.Kick()
		return
	}
	p.owner.config.Attend(p.Peer)
}

// Call is what the Owner has put into a request, until its outcome is known.
type Call struct {
	to      *backupPeer
	process lease.Process // for which it is meant
	at      mono.Time
	run     loop.RunTime // the same instant
	pact    *pact
	begun   []*introduction
	asked   []*proposal
	doubted []*bond

	transfers, leases, left int // how many it carries
}

// Call puts what is waiting for a peer into a request. Leases and transfers are sent again after a failure.
// A standby that is not told of its session's end closes by itself.
func (o *Owner) Call(now mono.Time, to *peer.Peer, request *message.Request) Call {
	p := o.backups[to.Index]
	p.begun = slices.DeleteFunc(p.begun, func(b *introduction) bool { // here, since the request is for this very process
		unfit := !p.keepsTo(b.Description)
		if unfit {
			p.introduced(b, nil)
		}
		return unfit
	})
	c := Call{
		to: p, process: p.Process, at: now, run: o.loop.Clock.Now(), pact: p.pact,
		asked: p.dueProposals(now), transfers: min(len(p.transfers), message.MaxBatch),
	}
	if !p.owesRenewal() {
		c.begun = message.Take(&p.begun, message.MaxBatch)
	}
	p.introduces = len(c.begun) > 0
	request.Aborted, request.Ended = message.Take(&p.aborted, message.MaxNews), message.Take(&p.ended, message.MaxNews)
	c.doubted = p.askAboutDoubts(request)
	for _, b := range c.begun {
		request.Begun, p.newsUntil = append(request.Begun, b.Introduction), now.Add(budget.NewsTime)
		if p.distant() {
			b.release()
		}
	}
	for _, asked := range c.asked {
		request.Proposals = append(request.Proposals, asked.Proposal)
	}
	for _, t := range p.transfers[:c.transfers] {
		t.StopsIn = t.stoppedAt.Sub(now)
		request.Transfers = append(request.Transfers, t.Transfer)
	}
	if c.pact != nil {
		request.Renewal = c.pact.renewal(p.side.Renewal(), o.config.Name)
		c.leases, c.left = len(request.Renewal.Leases), len(request.Renewal.Left)
	}
	return c
}

// owesRenewal reports whether the next call is to carry no introductions, because the last one did and was late. A term must outlast both.
func (p *backupPeer) owesRenewal() bool { return p.pact != nil && p.introduces && p.Late() }

// Answered takes the call's reply, after the peer has.
func (c *Call) Answered(now mono.Time, reply *message.Reply) {
	p := c.to
	if p.heardAt.Store(int64(now)); reply.Condition.Busy {
		p.busyAt = now
	}
	if reply.Process != c.process {
		p.ended, p.transfers = nil, nil // they were for its predecessor
	} else {
		p.settleDoubts(c.doubted, reply)
	}
	message.Take(&p.transfers, c.transfers)
	p.room.Store(int64(reply.Condition.Room - len(p.transfers)))
	p.ample.Store(int64(reply.Condition.Ample - len(p.transfers) - c.transfers))
	for _, hold := range reply.Spent {
		p.holdSpent(hold)
	}
	if c.pact != nil && c.pact == p.pact {
		p.renewalAnswered(now, c, reply)
	}
	c.settle(now, reply.Verdicts, reply.Holds)
	for _, r := range reply.Reached { // after the holds, since a near viewer can answer before the reply has left
		p.holdReached(r)
	}
}

// Failed notes that the call has had no reply.
func (c *Call) Failed(now mono.Time) { c.settle(now, nil, nil) }

// settle gives the call's proposals and introductions their outcomes.
func (c *Call) settle(now mono.Time, verdicts []message.Verdict, holds []uint64) {
	judged(now, c.asked, verdicts)
	for i, b := range c.begun {
		c.to.introduced(b, holds[min(i, len(holds)):])
	}
}
