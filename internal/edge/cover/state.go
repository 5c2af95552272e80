package cover

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/sender"
)

// This file keeps the state that the backups have up to date.

// State implements owner.Session.
func (c *Cover) State(withSecrets bool) backup.State {
	history, overlap := c.session.Record()
	state := c.sender.Snapshot(c.plan.cut, c.Limits(), c.startCheck.answered)
	state.Reports, state.Renewed, state.Renewal = c.conn.Counts().Reports, c.renewed, c.renewal
	state.Planned, state.History, state.Overlap = c.HandOverPlanned(), history, overlap
	if state.Witnessed = c.witnessed(); c.stage == appealing {
		state.Generation-- // a lease may yet get through, and the viewer must not be able to back that backup too
	}
	state.Flagged = c.flagged()
	state.Changes = c.changes.Load().Ages(mono.Now())
	if withSecrets {
		if secrets, err := c.conn.Secrets(); err == nil { // without them, the backup says why it cannot take over
			state.Secrets = &secrets
		}
	}
	return state
}

// Changed has the backups sent the session's state soon.
func (c *Cover) Changed() { c.backups.Changed() }

// Note acts on a change of the sender's state.
func (c *Cover) Note(change sender.Change) {
	switch change {
	case sender.Changed:
		c.backups.Changed()
	case sender.Outdated:
		c.backups.Outdated()
	}
}

// LayerSwitched tells a backup that would serve the session only in the interim, since that keeps to the layers that it was told of.
func (c *Cover) LayerSwitched() {
	if c.inherited && c.backups.MayGoBelow() {
		c.backups.Changed()
	}
}

// Record has the backups sent a change that a request has made, and returns what to wait for. The request's dates may be nil.
func (c *Cover) Record(dates *signal.ChangeDates) backup.Receipt {
	if dates != nil {
		c.changes.Store(dates)
	}
	return c.backups.Record(c.conn, c)
}

// ChangeDates returns those of the session's latest changes, or nil. Any goroutine may call it.
func (c *Cover) ChangeDates() *signal.ChangeDates { return c.changes.Load() }

// Renew notes the session's new token. A session that is ending, because that token does not cover it, does not migrate.
func (c *Cover) Renew(holder signal.Holder, serial uint32, ending bool) {
	c.renewed, c.renewal = &holder, serial
	c.backups.Withhold(ending)
}
