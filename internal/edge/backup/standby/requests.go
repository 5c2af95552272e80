package standby

import (
	"context"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// This file is a backup's answer to an owner's request. The service calls these methods in order.

// Admit reports whether a request has something for a backup, and is its owner's latest. Only then may the others be called with it.
func (b *Backup) Admit(request *message.Request) bool {
	o := b.owners[request.From]
	if o == nil {
		if request.Begun == nil && request.Ended == nil && request.Proposals == nil && request.Transfers == nil && request.Renewal == nil {
			return false
		}
		past := b.past[request.From]
		o = &ownerState{side: past.side, serial: past.serial}
		b.owners[request.From] = o
		delete(b.past, request.From)
	}
	if !o.admit(request) {
		return false
	}
	o.calledAt = b.loop.Clock.Now()
	return true
}

// StandBy opens and closes standbys.
func (b *Backup) StandBy(request *message.Request, reply *message.Reply) {
	for _, hold := range request.Aborted {
		if r := b.replica(hold); r != nil && !r.connected {
			b.drop(r)
			r.standby.Abort()
		}
	}
	if len(request.Begun) > 0 && reply.Condition.Willing {
		reply.Candidates = b.edge.Candidates()
		for _, introduction := range request.Begun {
			reply.Holds = append(reply.Holds, b.standBy(b.owners[request.From], introduction))
		}
	}
	for _, hold := range request.Ended { // after the introductions, which may keep their standbys
		if r := b.replica(hold); r != nil {
			b.drop(r)
			r.standby.Close()
		} else if r := b.arriving[hold.Session]; r != nil && r.id == hold {
			r.giveBack()
		}
	}
}

// Accept returns the takeovers of the sessions that the owner gives to this edge.
func (b *Backup) Accept(now mono.Time, request *message.Request) (takeovers []*Takeover) {
	for _, t := range request.Transfers {
		if r := b.replica(t.Lease.Hold); r != nil && r.hold.Accept() {
			r.note(&t.Lease)
			takeovers = append(takeovers, b.takeover(r, now.Add(t.StopsIn), !t.Inherited))
		}
	}
	return takeovers
}

// Grant answers the proposals and the renewal. The context ends when the owner's connection does.
func (b *Backup) Grant(connection context.Context, now mono.Time, request *message.Request, reply *message.Reply) {
	b.judge(now, request.Proposals, reply.Condition.Room-len(b.arriving), reply.Verdicts)
	if o := b.owners[request.From]; request.Renewal != nil {
		b.renew(now, o, request.Renewal, reply)
		o.noteRenewal(connection, now, len(request.Renewal.Leases), reply.Answer == lease.Granted)
		b.noteConnection(connection, o)
	}
}

// Tell adds what has become of the owner's holds.
func (b *Backup) Tell(request *message.Request, reply *message.Reply) {
	b.owners[request.From].tell(reply)
}

// standBy makes a replica of a session, and returns the number of its hold, or zero if it cannot.
func (b *Backup) standBy(o *ownerState, introduction message.Introduction) uint64 {
	d := introduction.Description
	if d == nil {
		return 0
	}
	if earlier := b.replicas[d.Session]; earlier != nil {
		if earlier.restartsAs(introduction) {
			earlier.restart(o, d)
			return earlier.id.Number
		}
		b.drop(earlier)
		earlier.standby.Close()
	}
	b.holds++
	r := &replica{backup: b, id: message.HoldID{Session: d.Session, Number: b.holds}, description: d, owner: o, connected: len(introduction.Paths) > 0}
	var err error
	if r.standby, err = b.edge.StandBy(d, r); err != nil {
		return 0
	}
	if b.keep(r, o); len(introduction.Paths) > 0 {
		r.standby.Recall(introduction.Paths, introduction.Selected)
	}
	return r.id.Number
}

func (b *Backup) renew(now mono.Time, o *ownerState, renewal *message.Renewal, reply *message.Reply) {
	pact, earlier := renewal.Pact, o.side.Pact()
	var won lease.Inheritance
	reply.Answer, won = o.side.Renew(now, b.config.Process, renewal.Renewal)
	b.inherit(o, won)
	if reply.Answer == lease.Ignored {
		return
	}
	if b.heardFrom(now, o, pact == earlier); reply.Answer != lease.Granted {
		return
	}
	if pact != earlier {
		o.panel, o.node, o.allowance, o.margin = b.peers.NewPanel(renewal.Panel), renewal.Node, renewal.Allowance-renewal.Margin, renewal.Margin
		o.left = nil
		if o.zone = b.peers.ForeignZone(o.node); o.zone != "" {
			b.expectAt = now
		}
		b.loop.Kick() // there is a new deadline to watch
	}
	o.noteLeft(renewal.Left)
	reply.Contested = o.panel.Claimed()
	for i := range renewal.Leases {
		l := &renewal.Leases[i]
		if r := b.replica(l.Hold); r == nil {
			reply.Spent = append(reply.Spent, l.Hold)
		} else if r.hold.Raise(pact, l.Limit, l.Number, l.Withdrawn) {
			b.followViewer(r, l.Path.Peer, r.owner == o)
			if r.owner != o {
				if b.keep(r, o); r.paths != nil {
					o.reached = append(o.reached, message.Reached{Hold: r.id, Paths: r.paths})
				}
			}
			if r.latest.Limit == 0 {
				r.standby.ExpectCheck()
				b.findViewer(r, l.Path.Peer)
			}
			r.note(l)
		}
	}
}
