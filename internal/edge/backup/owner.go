package backup

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// This file decides when a backup takes an owner for failed. Safety depends on none of these times.

const (
	// backupPatience is the silence after which a backup claims the pact. It is the longest that keeps the gap in the audio under 0.5 s.
	backupPatience = 370 * time.Millisecond
	// If the owner's connection has closed, its process has most likely ended. The backup then claims after closedPatience,
	// so that viewers are nominated by the end of the term. It leaves an owner that is alive redialTime to connect again.
	closedPatience, redialTime = 250 * time.Millisecond, 200 * time.Millisecond
	// stallPatience applies if either edge has lately stalled and come back, or the backup cannot carry the sessions.
	// Viewers are then better off waiting out another stall than migrating.
	stallPatience = 900 * time.Millisecond
	// pausePatience applies if the owner's machine still takes connections for it. It outlasts a pause of 0.6 s,
	// and leaves even a second backup time to take over before our clients ask again.
	pausePatience = 800 * time.Millisecond
	// knockAfter is the silence after which the backup connects to the owner's machine, to have the outcome by backupPatience.
	knockAfter = backupPatience - maxRoundTrip - 30*time.Millisecond
	// A gap of stallGap between two renewals shows a stall, which is remembered for stallMemory.
	stallGap, stallMemory = 2 * lease.RenewInterval, 30 * time.Second
)

// owner is an edge whose sessions this one backs up. It is kept for good, so that a pact which has ended is never opened again.
type owner struct {
	node    string
	side    lease.Backup
	panel   *panel  // of the latest pact
	unheard []*peer // the arbiters of this pact and earlier ones whose latest calls have failed

	news           // that it has yet to be told
	told   news    // in the latest reply, which it may not have read
	serial uint64  // of the request that had that reply
	lapsed []*ward // since that reply

	calledAt   runTime         // its latest request
	heardAt    runTime         // its latest renewal
	stalledAt  mono.Time       // when it last came back from a stall
	connection context.Context // of its latest renewal
	closedAt   runTime         // when that ended; zero while it is open
	knocked    bool            // the backup has tried to connect to it since that renewal
	paused     bool            // its machine has taken that connection, so only its process stands still
}

// heardFrom notes an owner's renewal. If it continues a pact, it was due a renewal's interval after the last.
func (s *Service) heardFrom(now mono.Time, o *owner, continues bool) {
	if continues && now > s.clock.after(o.heardAt, stallGap) {
		o.stalledAt = now
	}
	o.heardAt, o.knocked, o.paused = s.clock.now(), false, false
}

// knock finds out whether a silent owner's process still exists, if that is due. Otherwise it returns when it will be.
func (s *Service) knock(now mono.Time, o *owner) mono.Time {
	if due := s.clock.after(o.heardAt, knockAfter); now < due {
		return due
	}
	if !o.knocked && o.closedAt == 0 {
		o.knocked = true
		go func(node string, heardAt runTime) {
			if s.config.Accepts(s.ctx, node) {
				s.tasks.Put(func() { o.paused = o.paused || o.heardAt == heardAt })
			}
		}(o.node, o.heardAt)
	}
	return mono.Never
}

// noteConnection has the Service learn when the connection that carries an owner's renewals ends.
func (s *Service) noteConnection(connection context.Context, o *owner) {
	if o.connection == connection {
		return
	}
	o.connection, o.closedAt = connection, 0
	context.AfterFunc(connection, func() {
		s.tasks.Put(func() {
			if o.connection == connection {
				o.closedAt = s.clock.now()
			}
		})
		s.kick()
	})
}

// watch claims the pact of an owner that has fallen silent. It returns when it next has something to do.
func (s *Service) watch(now mono.Time, o *owner) mono.Time {
	if o.side.State() != lease.Open {
		if now >= s.clock.after(o.calledAt, abandonAfter) {
			o.news, o.told, o.lapsed = news{}, news{}, nil
		}
		return mono.Never
	}
	pact := o.side.Pact()
	winner, next := o.panel.press(now, s.claimAt(now, o), pact, s.self)
	if winner == 0 && now >= s.clock.after(o.heardAt, abandonAfter) {
		winner = pact.Owner // giving a pact up is always safe
	}
	if s.inherit(o, o.side.Decided(pact, winner)); winner == s.self {
		s.abortUnkeyed(o)
	}
	return min(next, s.knock(now, o), now.NextBeat(lease.RenewInterval)) // the clock sees a stall only if a step is due in it
}

// claimAt returns when to claim an owner's open pact, unless a renewal comes first.
func (s *Service) claimAt(now mono.Time, o *owner) mono.Time {
	due := s.clock.after(o.heardAt, backupPatience)
	if o.paused && o.closedAt == 0 {
		due = s.clock.after(o.heardAt, pausePatience)
	}
	if now.Sub(max(o.stalledAt, mono.Time(s.clock.wokeAt.Load()))) < stallMemory || now >= due && !s.canCarry(o.side.Pact()) {
		due = s.clock.after(o.heardAt, stallPatience)
	}
	if o.closedAt != 0 {
		due = min(due, max(s.clock.after(o.heardAt, closedPatience), s.clock.after(o.closedAt, redialTime)))
	}
	return due
}

// canCarry reports whether this edge has a feed, and room for the sessions of a pact. Those of which it is
// the second backup would go to other edges, which it takes to have as much room as itself.
func (s *Service) canCarry(pact lease.Pact) bool {
	var first, second int
	for _, w := range s.wards {
		if w.hold.Pact() == pact {
			first, second = first+rank(w.latest.Rank == lease.First), second+rank(w.latest.Rank != lease.First)
		}
	}
	condition := s.edge.Condition()
	return condition.Serving && condition.AtOnce >= max(first, second)
}

// reviewArbiters keeps in touch with an owner's arbiters, and notes those that do not answer. The owner may take
// such a node off the panel, and must learn when it can have it back.
func (o *owner) reviewArbiters() {
	for _, p := range o.panel.peers {
		if !slices.Contains(o.unheard, p) {
			o.unheard = append(o.unheard, p)
		}
	}
	o.unheard = slices.DeleteFunc(o.unheard, func(p *peer) bool {
		p.need()
		return p.health != down || !p.listed && !slices.Contains(o.panel.peers, p)
	})
}
