package owner

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// This file is a Cover's part in going on under the viewer's flag. Package lease explains it.

// flagged reports whether every lease that the backup can hold has it read the flag.
func (b *bond) flagged() bool { return b.pact.appealable && b.replaced(b.unflagged) }

// replaced reports whether the backup can no longer hold the lease of some number. Zero is no lease.
func (b *bond) replaced(number uint64) bool {
	return number == 0 || b.read != nil && b.read.Number > number
}

// flagWindow is how long after its term's end the backup leaves the owner to raise the flag.
// An owner whose backup has failed has won by the time that it would begin.
func (t *pact) flagWindow() time.Duration {
	return t.allowance + lease.FlagWithin
}

// FlagWindow returns when the first of the flagged leases' terms ends, and by when the flag must be seen up. Both are mono.Never if there is no such lease, or the node is stopping.
func (c *Cover) FlagWindow() (lapse, deadline mono.Time) {
	lapse, deadline = mono.Never, mono.Never
	for _, b := range c.leases.bonds {
		if b == nil || !b.flagged() || c.leases.owner.config.Context.Err() != nil {
			continue
		}
		if until := mono.Time(b.pact.until.Load()); until != mono.Never {
			lapse, deadline = min(lapse, until), min(deadline, until.Add(b.pact.flagWindow()))
		}
	}
	return lapse, deadline
}

// LeaseEndUnderFlag is LeaseEnd for a session whose flag was seen up in time, given its count of sealed packets. It is zero once those run short.
func (c *Cover) LeaseEndUnderFlag(sealed uint64) mono.Time {
	if sealed+lease.AppealReserve >= c.limit {
		return 0
	}
	end := mono.Never
	for _, b := range c.leases.bonds {
		if b != nil && !b.flagged() {
			end = min(end, mono.Time(b.pact.until.Load()))
		}
	}
	return end
}

// dueAt returns the count of sealed packets at which the next lease is due.
func (l *leases) dueAt(now mono.Time) uint64 {
	since := now.Sub(l.askedAt)
	due := l.packets.DueAt(since)
	if l.flagged && due != lease.Unlimited {
		return max(due-lease.FlagLead, l.packets.DueAt(0))
	}
	return due
}

// Flagged reports whether a backup would read the flag before it took the session over.
func (c *Cover) Flagged() bool {
	return slices.ContainsFunc(c.leases.bonds[:], func(b *bond) bool { return b != nil && b.flagged() })
}
