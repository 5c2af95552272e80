package standby

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

// This file decides when a backup takes an owner for failed.

// ownerState is what is known of an edge whose sessions this one backs up.
type ownerState struct {
	replicas map[string]*replica // of which it has been the last to speak
	stake    stake

	node      string
	zone      string // empty if it is this edge's own
	side      lease.Backup
	panel     *peer.Panel             // of the latest pact
	allowance time.Duration           // likewise, for the distance
	margin    time.Duration           // and for late calls
	left      []media.PublicationName // that its sessions may have left
	unheard   []*peer.Peer            // the arbiters of this pact and earlier ones whose latest calls have failed

	news              // that it has yet to be told
	told   news       // in the latest reply, which it may not have read
	serial uint64     // of the request that had that reply
	lapsed []*replica // since that reply

	calledAt   loop.RunTime    // its latest request
	heardAt    loop.RunTime    // its latest renewal
	stalledAt  mono.Time       // when it last came back from a stall
	connection context.Context // of its latest renewal
	closedAt   loop.RunTime    // when that ended; zero while it is open
	probed     bool            // the backup has tried to connect to it since that renewal
	paused     bool            // its machine has taken that connection, so only its process stands still

	grantedAt  mono.Time // its latest renewal, if that was granted
	completeAt mono.Time // all the changes to leases that it had made by then have come; zero if that is not known
}

// pastOwner is what is kept of that for good, so that a pact which has ended is never opened again, and no late request is heeded.
type pastOwner struct {
	side   lease.Backup
	serial uint64
}

// isPast reports whether an owner has left nothing here, and has not called for a long time.
func (b *Backup) isPast(now mono.Time, o *ownerState) bool {
	return o.side.State() != lease.Open && len(o.replicas) == 0 && now >= b.loop.Clock.After(o.calledAt, budget.AbandonAfter)
}

// stake is what a backup could gain by winning an owner's pact.
type stake struct {
	serial   uint64                // of the request after which it was counted
	sessions [lease.MaxBackups]int // in the pact, by this edge's rank
	unkeyed  int                   // whose handshakes it would abort
}

// atStake counts that once for each silence, since every step asks for it under the lock with which renewals are granted.
func (o *ownerState) atStake() stake {
	if o.stake.serial != o.serial {
		o.stake = stake{serial: o.serial}
		for _, r := range o.replicas {
			switch {
			case r.hold.Pact() != o.side.Pact():
			case r.latest.Rank == lease.First:
				o.stake.sessions[lease.First]++
			default:
				o.stake.sessions[lease.Second]++
			}
			if !r.connected {
				o.stake.unkeyed++
			}
		}
	}
	return o.stake
}

// noteRenewal is called before noteConnection. A connection has one call at a time, so a renewal was sent after the one before was answered.
func (o *ownerState) noteRenewal(connection context.Context, now mono.Time, leases int, granted bool) {
	if o.completeAt = o.grantedAt; !granted || o.connection != connection || leases >= message.MaxLeases {
		o.completeAt = 0
	}
	if o.grantedAt = now; !granted {
		o.grantedAt = 0
	}
}

// unopposedAt stands in for a reading of the flag once an owner's process has ended, since Firefox's stays up after its first migration.
// An owner withdraws a session's leases before it looks at the flag for an appeal, so it had not done that for one that is still in the pact.
func (o *ownerState) unopposedAt(pact lease.Pact) mono.Time {
	if o.closedAt == 0 || o.side.Pact() != pact {
		return 0
	}
	return o.completeAt
}

// silentAt returns when an owner will have been silent for some time, beyond what the distance between two zones explains.
func (b *Backup) silentAt(o *ownerState, silence time.Duration) mono.Time {
	return b.loop.Clock.After(o.heardAt, silence+o.allowance)
}

// heardFrom notes an owner's renewal. If it continues a pact, it was due a renewal's interval after the last.
func (b *Backup) heardFrom(now mono.Time, o *ownerState, continues bool) {
	if continues && now > b.silentAt(o, budget.StallGap) {
		o.stalledAt = now
	}
	o.heardAt, o.probed, o.paused = b.loop.Clock.Now(), false, false
}

// probeMachine finds out whether a silent owner's process still exists, if that is due. Otherwise it returns when it will be.
func (b *Backup) probeMachine(now mono.Time, o *ownerState) mono.Time {
	if budget.BackupPatience+o.margin >= budget.PausePatience {
		return mono.Never
	}
	if due := b.silentAt(o, budget.ConnectAfter+o.margin-o.allowance/2); now < due { // a half is a round trip or more
		return due
	}
	if !o.probed && o.closedAt == 0 {
		o.probed = true
		heardAt := o.heardAt
		b.config.Connect(o.node, func() { o.paused = o.paused || o.heardAt == heardAt })
	}
	return mono.Never
}

// noteConnection has the Backup learn when the connection that carries an owner's renewals ends.
func (b *Backup) noteConnection(connection context.Context, o *ownerState) {
	if o.connection == connection {
		return
	}
	o.connection, o.closedAt = connection, 0
	context.AfterFunc(connection, func() {
		b.loop.Post(func() {
			if o.connection == connection {
				o.closedAt = b.loop.Clock.Now()
			}
		})
		b.loop.Kick()
	})
}

// watch claims the pact of an owner that has fallen silent. It returns when it next has something to do.
func (b *Backup) watch(now mono.Time, o *ownerState) mono.Time {
	if o.side.State() != lease.Open {
		if now >= b.loop.Clock.After(o.calledAt, budget.AbandonAfter) {
			o.news, o.told, o.lapsed = news{}, news{}, nil
		}
		return mono.Never
	}
	pact := o.side.Pact()
	winner, next := o.panel.Press(now, b.claimAt(now, o), o.margin, pact, b.config.Process)
	if winner == 0 && now >= b.loop.Clock.After(o.heardAt, budget.AbandonAfter) {
		winner = pact.Owner // giving a pact up is always safe
	}
	if b.inherit(o, o.side.Decided(pact, winner)); winner == b.config.Process {
		b.abortUnkeyed(o)
	}
	return min(next, b.probeMachine(now, o), b.noteTermEnd(now, o), now.NextBeat(lease.RenewInterval)) // the clock sees a stall only if a step is due in it
}

// claimAt returns when to claim an owner's open pact, unless a renewal comes first. A long term already outlasts a pause or a stall.
func (b *Backup) claimAt(now mono.Time, o *ownerState) mono.Time {
	due := b.silentAt(o, budget.BackupPatience+o.margin)
	if o.paused && o.closedAt == 0 {
		due = max(due, b.silentAt(o, budget.PausePatience))
	}
	if now.Sub(max(o.stalledAt, b.loop.Clock.WokeAt())) < budget.StallMemory || now >= due && !b.canCarry(o) {
		due = max(due, b.silentAt(o, budget.StallPatience))
	}
	if o.closedAt != 0 {
		due = min(due, max(b.silentAt(o, budget.ClosedPatience+o.margin), b.loop.Clock.After(o.closedAt, budget.RedialTime+o.allowance)))
	}
	if now >= due && (o.hasNothingAtStake() || o.closedAt == 0 && b.isShut() && now < b.silentAt(o, budget.StockWait)) {
		return mono.Never
	}
	return due
}

// isShut reports whether this edge could seat nobody. It would only take the sessions from an owner that may be late, and their other backup needs no claim of this one's.
func (b *Backup) isShut() bool {
	condition := b.edge.Condition()
	return condition.Willing && condition.Room <= 0
}

// hasNothingAtStake reports whether this edge could neither take over nor abort any session by winning an owner's pact.
// The owner may have entered sessions whose leases have been lost on the way, and would have to drop those.
func (o *ownerState) hasNothingAtStake() bool { return o.atStake() == stake{serial: o.serial} }

// canCarry reports whether this edge has a feed, and room for the sessions of a pact. Those of which it is
// the second backup would go to other edges, which it takes to have as much room as itself.
func (b *Backup) canCarry(o *ownerState) bool {
	condition, sessions := b.edge.Condition(), o.atStake().sessions
	return condition.Serving && condition.AtOnce >= slices.Max(sessions[:])
}

// reviewArbiters keeps in touch with an owner's arbiters, and notes those that do not answer. The owner may take
// such a node off the panel, and must learn when it can have it back.
func (o *ownerState) reviewArbiters() {
	for _, p := range o.panel.Peers() {
		if !slices.Contains(o.unheard, p) {
			o.unheard = append(o.unheard, p)
		}
	}
	o.unheard = slices.DeleteFunc(o.unheard, func(p *peer.Peer) bool {
		p.Need()
		return p.Health != peer.Down || !p.Listed && !slices.Contains(o.panel.Peers(), p)
	})
}

// abortUnkeyed has the viewers told whose handshakes a failed owner has left unfinished. No backup has keys for those sessions.
// A session that another backup has taken over has a new owner by then, and so is left alone.
// So are our own clients. They give a handshake up sooner by themselves, and an owner that is only cut off may have finished it.
func (b *Backup) abortUnkeyed(o *ownerState) {
	calledAt := o.calledAt
	time.AfterFunc(budget.AbortDelay, func() {
		b.loop.Post(func() {
			for _, r := range o.replicas {
				if o.calledAt == calledAt && !r.connected && r.description.Stagger >= message.NeverAsks {
					b.drop(r)
					r.standby.Abort()
				}
			}
		})
		b.loop.Kick()
	})
}
