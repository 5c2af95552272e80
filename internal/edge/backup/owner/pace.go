package owner

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// Giving a session a backup again takes about as many packets as a second of a thin stream. When a zone returns, every session needs that
// at once. On a link that is nearly full the renewals would wait behind those packets, and all leases would lapse. So sessions take turns,
// and the edge gives more turns for as long as its calls stay prompt. See journal/bugs/waking-zone-freezes-the-others.md.

// pace deals out those turns.
type pace struct {
	turns   atomic.Int64 // that are left; shards take them too
	perBeat float64
	owed    float64 // the fraction of a turn that the last beat left over
	beatAt  mono.Time
}

// take uses up a turn, and reports false if there is none. Any goroutine may call it.
func (p *pace) take() bool {
	for left := p.turns.Load(); left > 0; left = p.turns.Load() {
		if p.turns.CompareAndSwap(left, left-1) {
			return true
		}
	}
	return false
}

// idle reports whether no session is waiting for a turn.
func (p *pace) idle() bool { return p.turns.Load() >= budget.RepairBurst }

// refill gives the next turns, if they are due, at an edge with so many sessions. Its calls are late if they wait in a queue.
func (p *pace) refill(now mono.Time, sessions int, late func() bool) {
	if now < p.beatAt {
		return
	}
	least := max(float64(sessions)*lease.RenewInterval.Seconds()/budget.RepairWithin.Seconds(), 1)
	if p.turns.Load() > 0 || late() {
		p.perBeat = max(p.perBeat/2, least)
	} else {
		p.perBeat = max(p.perBeat, least) + least/4
	}
	p.owed += p.perBeat
	turns := int64(p.owed)
	p.owed -= float64(turns)
	p.turns.Store(min(p.turns.Load()+turns, max(turns, budget.RepairBurst)))
	p.beatAt = now.NextBeat(lease.RenewInterval)
}

// mayReplace reports whether to end a pact whose panel has lost a node. All pacts lose the same one, and each of their sessions then needs
// three leases. So an edge whose calls may be late ends them a few at a time, unless the backup could no longer win.
func (o *Owner) mayReplace(now mono.Time, t *pact) bool {
	if t.margin == 0 || !t.panel.Elects(t.id, t.id.Backup) {
		return true
	} else if now < o.replaceAt {
		return false
	}
	share := float64(t.size()) / float64(lease.MaxBackups*max(len(o.sessions), 1))
	o.replaceAt = max(o.replaceAt, now.Add(-lease.RenewInterval)).Add(time.Duration(share * float64(budget.SpreadOver)))
	return true
}

// callsAreLate reports whether half of the backups or more have been slow to answer. One alone may have troubles of its own.
func (o *Owner) callsAreLate() bool {
	var late, all int
	for _, p := range o.backups {
		if p.pact == nil {
			continue
		}
		if all++; p.Queued() > budget.QueueLimit {
			late++
		}
	}
	return late > 0 && 2*late >= all
}

// takesTurn reports whether a session may be given a backup again now. One that must leave this edge needs no turn.
func (o *Owner) takesTurn(owned *session) bool {
	return o.leaving() || owned.unseated || owned.lineup.Load().interim() || o.pace.take()
}

// mayEnterYet has a session that was playing before a pact was resumed take its turn, if its other backup covers it meanwhile.
func (l *leases) mayEnterYet(now mono.Time, owned *session, r lease.Rank, t *pact) bool {
	if t.resumed && l.packets.Leasing(r.Other()) && owned.lineup.Load().since < t.openedAt.Add(-budget.FirstNewsWithin) && now >= mono.Time(owned.turnUntil.Load()) {
		if !l.owner.pace.take() {
			return false
		}
		owned.noteTurn(now)
	}
	return true
}

func (owned *session) noteTurn(now mono.Time) { owned.turnUntil.Store(int64(now.Add(budget.TurnTime))) }
