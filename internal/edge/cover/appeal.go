package cover

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/ops/audience"
)

// An edge whose zone is cut off loses the pacts with its backups in other zones. Our own clients then open new sessions. For a stock client
// that those backups leave to it or do not reach, the edge appeals to the viewer, and goes on. Package lease explains why that is safe.

// appealStage is how far an owner has got with that.
type appealStage uint8

const (
	unopposed appealStage = iota
	yielding              // its lease has ended, and the backup has its turn
	appealing
)

// appeal is the rest of its state, which no ordinary tick touches.
type appeal struct {
	stoppedAt mono.Time // its first tick without media
	dueAt     mono.Time // when it may begin, or has begun
	sentAt    mono.Time // its latest sender report
	// unopposedUntil is by when a takeover must have connected, for its last owner to be unable to win one.
	unopposedUntil mono.Time
	knownLost      bool   // it has heard that the backup has won
	takeOver       func() // set once it has been won
}

// witnessed reports whether the session's next leases are to allow an appeal.
func (c *Cover) witnessed() bool { return !c.overlaps && c.sender.HasWitness() }

// followWitness ends a probation, and has the backups told when the viewer has become a witness or is no longer one.
func (c *Cover) followWitness() {
	if c.onProbation && c.sender.Backed() {
		c.onProbation = false
		c.backups.EndProbation()
	}
	if witnessed := c.witnessed(); witnessed != c.hasWitness {
		if c.hasWitness = witnessed; c.backups.Appealable() {
			c.backups.Changed()
		}
	}
}

// beginProbation is for a session whose last owner may appeal.
func (c *Cover) beginProbation(m backup.Migration) {
	c.backups.BeginProbation(m.Sealed)
	c.appeal.unopposedUntil = m.UnopposedAt.Add(budget.FlagNotice - budget.FeedbackWait)
}

// yieldsToAppeal holds a late takeover's media back until a report shows that the last owner has made no appeal, and ends the session if it has.
// Both edges could otherwise send the same frames, however long ago that edge's term ended: it may be far ahead of this one, or far behind.
// A viewer that has had no media for long may report on none, so the wait is bounded.
func (c *Cover) yieldsToAppeal(now mono.Time) bool {
	if c.connectedAt < c.appeal.unopposedUntil {
		return false
	}
	contested, known := c.sender.Contested()
	if contested {
		c.session.Abandoned(audience.Migrated)
		c.conn.Abandon()
	} else if known { // all its later reports come here too
		c.appeal.unopposedUntil = mono.Never
	}
	return contested || !known && now.Sub(c.connectedAt) < budget.TestimonyWithin
}

// appeals takes the next step of an appeal, and reports whether the session waits for one or has ended by one.
// A pact that is known to be lost changes nothing while the viewer still reports here, since the backup may have given it up.
// A session that goes on under the flag meanwhile waits for nothing, and makes its jump just before a keyframe.
func (c *Cover) appeals(now mono.Time, right backup.Right, goesOn bool) bool {
	a := &c.appeal
	if right == backup.Send || !c.witnessed() || !c.backups.MayAppeal(now) {
		if c.stage == appealing {
			c.sender.StopBeforeKeyframe(false)
			c.backups.Changed()
		}
		if c.stage != unopposed {
			c.backups.StayInPacts()
		}
		c.stage = unopposed
		return false
	}
	if c.stage == unopposed {
		a.stoppedAt, a.knownLost = now, false
		c.stage, a.dueAt = yielding, now.Add(max(budget.AppealAfter, budget.StallPatience+c.backups.VerdictTime()+budget.NominationTime))
	}
	if goesOn {
		a.stoppedAt = now
	}
	if c.stage == yielding {
		if due, waits := c.appealIsDue(now, right, goesOn); !due || !c.sender.BeginAppeal() {
			return waits
		}
		c.stage, a.dueAt = appealing, now
	}
	if !c.sender.Backed() {
		if now.Sub(a.sentAt) >= budget.AppealGap {
			a.sentAt = now
			c.sender.Appeal(now, c.conn)
		}
	} else if goesOn && !c.sender.StopBeforeKeyframe(true) {
		return false
	} else if takeOver, ok := c.backups.Reclaim(a.stoppedAt, c.conn, c); ok {
		a.takeOver = takeOver
		c.session.Abandoned(audience.Migrated)
		c.conn.Abandon()
		return true
	}
	return !goesOn && now.Sub(max(a.dueAt, a.stoppedAt)) < budget.TestimonyWithin
}

// appealIsDue reports whether to begin one, and otherwise whether to wait for that. If a backup nominated itself afterwards, neither edge would get the report that it needs.
// So the backups are first kept away: one at home by leaving its pact, and one abroad by the flag, or else by time.
func (c *Cover) appealIsDue(now mono.Time, right backup.Right, goesOn bool) (due, waits bool) {
	a := &c.appeal
	if c.flagStage == flagUp {
		return !goesOn || now >= c.flag.leaveAt, false
	}
	// An edge whose viewer has gone to the backup would only keep that on probation. What a paused one hears on waking is old.
	reportedAt, raised := c.sender.TestifiedAt(), c.flagStage > flagDown
	able := raised || c.sender.FedWithin(now, source.StarvedAfter) && !c.backups.Waking(now) && now.Sub(reportedAt) < budget.ReportGap
	if right == backup.Quit && !a.knownLost && !c.backups.Flagged() { // the backup reads no flag, and may only just have won
		a.knownLost, a.dueAt = true, max(a.dueAt, now.Add(budget.AppealAfter))
	}
	if able && now >= a.dueAt.Add(-budget.NominationTime) && c.backups.LeavePacts() {
		upAt := c.raiseLate(now)
		due = upAt != 0 && now.Sub(upAt) >= budget.FlagNotice && reportedAt >= max(a.dueAt, upAt.Add(budget.NominationTime))
	}
	return due, now.Sub(a.dueAt) < budget.TestimonyWithin && (right == backup.Wait || able)
}
