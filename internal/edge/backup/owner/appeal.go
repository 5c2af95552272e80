package owner

import (
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// This file is a Cover's part in an appeal to the viewer, on either side. Package lease explains it.

// notOwned is the end of the term of a session on probation. It may yet be another edge's, so it must end without a goodbye.
var notOwned atomic.Int64

// BeginProbation bounds a session that has been taken over under a witnessed lease, given the count of sealed packets from which it goes on.
func (c *Cover) BeginProbation(sealed uint64) {
	c.leases.probation = lease.Probation(sealed)
	c.owned().onProbation.Store(true)
}

// EndProbation notes that the viewer has backed this edge.
func (c *Cover) EndProbation() {
	c.leases.probation, c.upkeepAt = 0, 0
	if owned, o := c.owned(), c.leases.owner; owned != nil {
		owned.onProbation.Store(false)
		o.loop.Post(func() { o.sweepAt = 0 })
	}
}

// witnessed reports whether every lease that the backup can hold allows an appeal.
func (b *bond) witnessed() bool { return b.pact.appealable && b.replaced(b.unwitnessed) }

// Appealable reports whether a backup could take the session over while this zone is only cut off, and goes on.
func (c *Cover) Appealable() bool {
	return slices.ContainsFunc(c.pacts[:], func(t *pact) bool { return t != nil && t.appealable })
}

// MayAppeal reports whether the session waits for backups in other zones, and for nothing else that an appeal could not settle.
func (c *Cover) MayAppeal(now mono.Time) (may bool) {
	if c.owned() == nil || c.leases.held() {
		return false
	}
	for _, b := range c.leases.bonds {
		if b == nil {
			continue
		}
		switch until := mono.Time(b.pact.until.Load()); {
		case b.witnessed():
			may = may || now >= until
		case until == 0:
			return false
		}
	}
	return may
}

// LeavePacts has the session leave them all, and reports whether only those are left that an appeal can settle.
// A backup at home that won its pact during the appeal would stop this edge, and the one abroad could not take over either.
func (c *Cover) LeavePacts() bool {
	if !c.leases.appealed {
		c.leases.appealed, c.upkeepAt = true, 0
	}
	return !slices.ContainsFunc(c.leases.bonds[:], func(b *bond) bool { return b != nil && !b.witnessed() })
}

// StayInPacts undoes that, for a session that this edge may serve again.
func (c *Cover) StayInPacts() {
	if c.leases != nil && c.leases.appealed {
		c.leases.appealed = false
		c.Changed()
	}
}

// Reclaim reports whether the session has left the pacts that the viewer's word does not settle.
// The caller must then abandon the session, and call the function once it has closed. This edge then takes it over anew.
// It has sent no media since stoppedAt, and the viewer has had none from the backup, so it may begin at the next keyframe after its last frame.
func (c *Cover) Reclaim(stoppedAt mono.Time, conn Conn, session Session) (takeOver func(), ok bool) {
	l, owned := c.leases, c.owned()
	if !c.LeavePacts() {
		return nil, false
	}
	state, lineup := session.State(true), owned.lineup.Load().Lineup
	state.Generation++ // that of the appeal, which no backup is told
	for i := range state.Streams {
		state.Streams[i].Place.Parked = true
	}
	lineup.Places = slices.Clone(lineup.Places)
	lineup.Places[lineup.Owner].Process = l.owner.config.Process
	lineup.Failures += lease.AppealJumps - 1 // the takeover counts the last
	limit := lease.Probation(lease.Past(l.packets.Ask(conn.Counts().Packets).Limit))
	packed, err := message.Pack(&state)
	last := message.Lease{Limit: limit, Lineup: &lineup, Path: conn.Path(), Secrets: state.Secrets, State: packed, Terms: state.LeaseTerms()}
	return func() { l.owner.config.Reclaim(owned.description, last, stoppedAt) }, err == nil
}
