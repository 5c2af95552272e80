package owner

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// A short term has a dead edge's viewers back soon, but a call that is 150 ms late freezes a healthy edge's. So the term follows the risk.
// A change takes a new pact, unless shorten applies. See journal/term-follows-the-risk.md.

// timing is what a pact adds to the usual times.
type timing struct {
	extension, allowance time.Duration // to the term and to both sides' patience, for the distance between two zones
	margin               time.Duration // to the term, for the risk of late calls, when the pact is opened
	risky                bool          // the pact allows for that risk. A distant one may need no margin for it
}

// timingFor returns that of a pact which is opened now.
func (p *backupPeer) timingFor(now mono.Time) (t timing) {
	var distance time.Duration
	if p.CoversZone() {
		distance = p.Distance()
	}
	t.extension, t.allowance = budget.Extension(distance)
	if t.risky = p.risky(now); t.risky {
		t.margin = lease.Margin(distance)
	}
	return t
}

// risky reports whether either edge has lately been busy, or calls between them have been late.
func (p *backupPeer) risky(now mono.Time) bool {
	o, since := p.owner, now.Add(-budget.RiskMemory)
	at := max(p.busyAt, o.busyAt)
	return p.Extends && (at != 0 && at > since || p.LateSince(since))
}

// outdatesTerm reports whether a new pact would have another margin than the open one.
func (p *backupPeer) outdatesTerm(now mono.Time) bool {
	return p.risky(now) != p.pact.risky && p.timingFor(now).margin != p.pact.presentMargin()
}

// shorten takes the margin off a pact that covers the loss of the zone, once the risk has passed.
// Its sessions have no other such pact, so they would be lost with the zone while it was being replaced.
func (p *backupPeer) shorten(now mono.Time) {
	if t := p.pact; t.outlivesZone && t.renewed && t.presentMargin() > 0 && !p.risky(now) {
		p.side.Shorten(t.margin)
		t.risky = false
		t.shortened.Store(true)
	}
}

// presentMargin returns the margin that the pact's terms have by now. Shards may call it.
func (t *pact) presentMargin() time.Duration {
	if t.shortened.Load() {
		return 0
	}
	return t.margin
}

// patience returns how long after its last granted renewal the owner claims the open pact. There is no use in waiting for a process that has ended.
func (p *backupPeer) patience() time.Duration {
	t := p.pact
	if p.Gone() || p.Process != t.id.Backup {
		return budget.OwnerPatience + t.allowance
	}
	return budget.OwnerPatience + t.allowance + budget.OwnerMargin(t.presentMargin())
}
