package owner

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// A short term has a dead edge's viewers back soon, but a call that is 150 ms late freezes a healthy edge's. So the term follows the risk.
// A backup reads it only from a new pact, so a change takes one. See journal/term-follows-the-risk.md.

// timing is what a pact adds to the usual times.
type timing struct {
	extension, allowance time.Duration // to the term and to both sides' patience, for the distance between two zones
	margin               time.Duration // to the term, for the risk of late calls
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

// outdatesTerm reports whether the open pact is to make way for one with another margin.
// One that covers the loss of the zone keeps its long term, since its sessions would have no such cover while it was being replaced.
func (p *backupPeer) outdatesTerm(now mono.Time) bool {
	if p.pact.outlivesZone && p.pact.margin > 0 {
		return false
	}
	return p.risky(now) != p.pact.risky && p.timingFor(now).margin != p.pact.margin
}

// patience returns how long after its last granted renewal the owner claims the open pact. There is no use in waiting for a process that has ended.
func (p *backupPeer) patience() time.Duration {
	t := p.pact
	if p.Gone() || p.Process != t.id.Backup {
		return budget.OwnerPatience + t.allowance
	}
	return budget.OwnerPatience + t.allowance + budget.OwnerMargin(t.margin)
}
