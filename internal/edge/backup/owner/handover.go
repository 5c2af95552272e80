package owner

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// This file is the part of a Cover with which an edge gives a session to a backup of its own accord.

// Outlook is what a session could expect if it were handed over now.
type Outlook uint8

// The outlooks, worst first.
const (
	NoTaker      Outlook = iota // no backup has a feed and room, or the client had better open a new session
	LowestLayers                // the backup has no room for more
	InterimPlace                // it has, but the session could not stay there
	AllLayers
)

// Outlook returns the session's.
func (c *Cover) Outlook() Outlook {
	owned := c.owned()
	if owned == nil || c.leases.held() {
		return NoTaker
	}
	l := owned.lineup.Load()
	_, taker, ok := l.taker()
	switch interim := !l.mayStayAt(taker); {
	case !ok || interim && !l.Stock:
		return NoTaker
	case l.peers[taker].ample.Load() <= 0:
		return LowestLayers
	case interim:
		return InterimPlace
	}
	return AllLayers
}

// ExpectsBackup reports whether an edge could yet stand by for the session, once it has restarted or the viewer has connected.
func (c *Cover) ExpectsBackup() bool {
	if owned := c.owned(); owned != nil && !c.leases.held() {
		l := owned.lineup.Load()
		for _, i := range l.others() {
			if l.mayReach(i) || l.awaitsRecall(i) {
				return true
			}
		}
	}
	return false
}

// HasSilentBackup reports whether one of the session's other edges may only be cut off.
func (c *Cover) HasSilentBackup() bool {
	owned := c.owned()
	return owned != nil && slices.ContainsFunc(owned.lineup.Load().peers, func(p *backupPeer) bool { return p != nil && p.view.Load().silent })
}

// Stock reports whether the session's client may not ask again.
func (c *Cover) Stock() bool {
	owned := c.owned()
	return owned != nil && owned.lineup.Load().Stock
}

// MarkStock notes that the session's client may no longer be able to ask again.
func (c *Cover) MarkStock() { c.changeLineup(func(l *lineup) { l.Stock = true }) }

// SharesSeat has the session proposed to full backups too for a while, since its partner may have taken the last seat there.
func (c *Cover) SharesSeat(partner string, until mono.Time) {
	c.changeLineup(func(l *lineup) { l.partner, l.sharesUntil = partner, until })
}

// LetWait lets the session go to a backup that has no seat for it, and reports whether it has such a backup. It then waits there as after a crash.
func (c *Cover) LetWait() bool {
	owned := c.owned()
	if owned == nil || c.leases.held() {
		return false
	}
	l := *owned.lineup.Load()
	if !l.mayWait {
		c.changeLineup(func(l *lineup) { l.mayWait = true })
	}
	l.mayWait = true
	_, _, ok := l.taker()
	return ok
}

// Interim reports whether the edge serves the session only until the one that its client has selected is back. The client's
// feedback and checks then go to that one's address. It also reports whether the session can now go to an edge at which it may stay.
func (c *Cover) Interim() (interim, over bool) {
	if !c.interim {
		return false, false
	}
	owned := c.owned()
	if c.interim = owned != nil && owned.lineup.Load().interim(); !c.interim {
		return false, false
	}
	l := owned.lineup.Load()
	_, taker, ok := l.taker()
	return true, ok && taker >= l.Selected
}

// Motive is why an edge hands a session over, and so what it settles for. With the zero Motive the session may as well stay, and only its first taker will do.
type Motive struct {
	Failing bool // the edge cannot serve it, so any backup that reaches the viewer is better
	Leaving bool // the edge drains, so in the end any backup with a seat is better than a goodbye
	Lacking bool // the edge lacks one of its streams or is degraded, so a backup that keeps up is better, if the session can stay there
	Unsure  bool // the fault may be in the viewer's own link, whose return a backup can notice first
}

// settlesFor reports whether a verdict is good enough, so long after the search for an heir began.
func (m Motive) settlesFor(v message.Verdict, waited time.Duration) bool {
	return v >= message.Ready || v == message.Behind && (m.Failing || waited >= budget.CatchUpWait && (m.Leaving || !m.Lacking)) || v == message.Unheard && m.Leaving && waited >= budget.UnheardWait
}

// heirSearch is a session's state while it is to be handed over.
type heirSearch struct {
	proposals
	since, triedAt mono.Time
	unsettledAt    mono.Time // when no verdict last was good enough
}

// findHeir proposes the hand-over to the session's takers, and returns the first that has confirmed enough.
func (l *leases) findHeir(now mono.Time, owned *session, lineup *lineup, motive Motive, terms message.Proposal) (rank lease.Rank, place int, ok bool) {
	if l.search == nil || now.Sub(l.search.triedAt) > budget.PromiseTime {
		l.search = &heirSearch{since: now}
	}
	l.search.triedAt = now
	waited, best := now.Sub(l.search.since), message.Declined
	for r, i := range lineup.backups() {
		if !lineup.takes(i) || motive == (Motive{Lacking: true}) && !lineup.mayStayAt(i) {
			continue
		}
		terms.Hold, terms.Partner = message.HoldID{Session: owned.description.Session, Number: lineup.Places[i].Hold}, lineup.partner
		verdict := l.search.ask(now, lineup, r, i, terms)
		if lineup.mayWait && lineup.peers[i].room.Load() <= 0 {
			verdict = max(verdict, message.Unheard) // it checks no viewer for whom it has no seat
		}
		if verdict > best {
			rank, place, best = r, i, verdict
		}
		if motive == (Motive{}) || waited < budget.NextHeirAfter || best >= message.Behind && motive.settlesFor(best, waited) {
			break
		}
	}
	if !motive.settlesFor(best, waited) {
		l.search.unsettledAt = now
		return 0, 0, false
	}
	return rank, place, !motive.Unsure || now.Sub(l.search.unsettledAt) >= budget.FeedbackWait
}

// HandOver gives the session to a backup, if one can take it. The caller must then abandon the session, and send nothing more.
// The backup must first confirm that, and the session must then leave its other backup's pact. Meanwhile the caller goes on
// serving it, and calls again. The proposal need only describe the streams.
func (c *Cover) HandOver(now mono.Time, conn Conn, session Session, motive Motive, streams message.Proposal) bool {
	owned := c.owned()
	if owned == nil || c.leases.held() {
		return false
	}
	l := owned.lineup.Load()
	r, heir, ok := c.leases.findHeir(now, owned, l, motive, streams)
	if !ok {
		return false
	}
	held, place := c.leases, l.Places[heir]
	hold := message.HoldID{Session: owned.description.Session, Number: place.Hold}
	if b := held.bonds[r]; !held.packets.MayHandOver(r) || !l.peers[heir].answersNow(now) || b != nil && (b.hold != hold || b.pact.id.Backup != place.Process) {
		held.heir, held.heirUntil = r, now.Add(budget.HeirTime)
		c.upkeep(now, conn, session)
		return false
	}
	state, terms := session.State(!held.hasSecrets(r, place.Process, hold)), held.packets.Ask(conn.Counts().Packets)
	last := message.Lease{Hold: hold, Limit: terms.Limit, Lineup: &l.Lineup, Path: conn.Path(), Secrets: state.Secrets, State: message.PackLater(&state), Added: state.Added, Dropped: state.Dropped, Terms: state.LeaseTerms()}
	held.search.end()
	l.peers[heir].ample.Add(-1)
	held.owner.give(l, heir, transfer{Transfer: message.Transfer{Lease: last}, stoppedAt: mono.Now()})
	return true
}

// give sends a session to the backup at one of its places. Any goroutine may call it.
func (o *Owner) give(l *lineup, place int, t transfer) {
	t.givenAt, t.stock = mono.Now(), l.Stock
	l.peers[place].room.Add(-1)
	o.handedOver.Add(1)
	o.loop.Post(func() { l.peers[place].transfer(l.Places[place].Process, t) })
	o.loop.Kick()
}
