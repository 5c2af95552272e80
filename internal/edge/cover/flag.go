package cover

import (
	"cmp"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// An edge whose zone is cut off raises its viewers' flags, and goes on sending. That lasts only as long as a session's lease of packets,
// within which a stock client decides an appeal, and one of ours overlaps with a new session. Package lease explains why it is safe.

const (
	// A flag is read so often, and so far apart, before the session does without it.
	flagTries, flagRetry = 6, time.Second
	// overdue is how long before the end of its term a renewal is. The cut had begun by then, so what is heard later is from this side of it.
	overdue = lease.Term - lease.RenewInterval - 50*time.Millisecond
	// flagRest is how long an edge goes on under the flag before it takes the cut for lasting. An appeal uses up a generation.
	flagRest = 500 * time.Millisecond
	// newSessionsWithin is the time over which our own clients' offers are then spread.
	newSessionsWithin = 2 * time.Second
)

// flagStage is what an owner knows of its viewer's flag.
type flagStage uint8

const (
	flagUnknown flagStage = iota // its backups would not read it
	flagDown
	flagRaising
	flagUp     // and in time
	flagMissed // it may be up, but the backup may have read it first
)

// flag is the rest of its state, which no ordinary tick touches.
type flag struct {
	reading  *transport.FlagReading
	sentAt   mono.Time // the latest check about it
	upAt     mono.Time // when it was seen up, if that was too late
	deadline mono.Time // by which it must be seen up
	leaveAt  mono.Time // when to begin the appeal, or to ask for a new session
	tries    uint8     // of readings that were to find it down
	raised   bool      // this edge has raised it
}

// flagged reports whether the session's next leases are to have its backups read the flag.
// A session that could not go on for good under it is better off at those backups.
func (c *Cover) flagged() bool { return c.flagStage != flagUnknown && (c.overlaps || c.witnessed()) }

// findFlagDown is a part of the review. A flag that is up anyway would keep the backups from a lost zone's viewer.
func (c *Cover) findFlagDown(now mono.Time) {
	switch f := &c.flag; {
	case c.flagStage != flagUnknown || !c.backups.Appealable() && !f.raised || !c.conn.MayReadFlag():
	case f.reading != nil && f.reading.Flag() == transport.FlagDown:
		if c.flagStage, c.flag = flagDown, (flag{}); c.flagged() {
			c.backups.Changed()
		}
	case f.tries < flagTries && now.Sub(f.sentAt) >= flagRetry:
		if f.raised || c.inherited {
			c.conn.SetFlag(false)
		}
		f.reading, f.sentAt, f.tries = transport.NewFlagReading(), now, f.tries+1
		c.conn.ReadFlag(f.reading)
	}
}

// followFlag takes the flag's next step, and returns until when it lets the session send. That is zero unless it is up.
func (c *Cover) followFlag(now mono.Time, right backup.Right) mono.Time {
	f := &c.flag
	switch {
	case c.flagStage == flagUnknown:
	case c.flagStage == flagDown:
		if c.backups.LeaseEnd().Sub(now) < overdue {
			c.beginToRaise(now)
		}
	case right == backup.Send:
		c.flagStage, c.flag = flagUnknown, flag{raised: true}
		c.backups.Changed()
		c.findFlagDown(now)
	case c.flagStage == flagRaising && mono.Now() >= f.deadline:
		c.flagStage = flagMissed
	case c.flagStage == flagRaising && f.reading.Flag() == transport.FlagUp && mono.Now() < f.deadline:
		if c.flagStage, f.leaveAt = flagUp, now.Add(flagRest); c.overlaps {
			f.leaveAt = f.leaveAt.Add(rand.N(newSessionsWithin))
		}
	}
	// It is raised again until the deadline, in case an earlier check that lowers it has been overtaken.
	if c.flagStage > flagDown && now < f.deadline && now.Sub(f.sentAt) >= budget.FlagGap {
		f.sentAt = now
		c.conn.SetFlag(true)
		c.conn.ReadFlag(f.reading)
	}
	if c.flagStage != flagUp {
		return 0
	}
	// A session that waits for its backup at home too is not cut off with its zone. All calls may be late, and then its next offer would be too, so the verdicts get their time.
	end := c.backups.LeaseEndUnderFlag(c.conn.Counts().Packets)
	if c.overlaps && end != 0 && now >= end {
		f.leaveAt = max(f.leaveAt, now.Add(flagRest+c.backups.VerdictTime()))
	}
	if c.overlaps && now >= f.leaveAt && !c.session.Departing() {
		c.session.AskForNewSession(now)
	}
	return end
}

// beginToRaise raises the flag once the arbiters have had their turn, if the edge could go on: its viewer and a sender are on its side of the cut.
func (c *Cover) beginToRaise(now mono.Time) {
	f := &c.flag
	lapse, deadline := c.backups.FlagWindow()
	if lapse == mono.Never || now >= deadline {
		return
	}
	raiseAt, roundTrip := deadline.Add(-lease.FlagWithin), cmp.Or(c.sender.RoundTrip(), lease.FlagWithin)
	switch cutBy := lapse.Add(-overdue); {
	case now < cutBy:
	case c.conn.Heard() < cutBy:
		// The renewal may only be in a queue, which a check of every viewer would lengthen. So none is sent before its answer is needed.
		if now >= raiseAt.Add(-roundTrip) && now.Sub(f.sentAt) >= budget.FlagGap {
			f.sentAt = now
			c.conn.Check()
		}
	case now >= raiseAt && c.sender.SenderHeardAt() >= cutBy && now < c.backups.LeaseEndUnderFlag(c.conn.Counts().Packets) &&
		(c.overlaps || c.backups.LeavePacts()):
		c.flagStage, c.flag = flagRaising, flag{reading: transport.NewFlagReading(), deadline: deadline}
	}
}

// raiseLate raises the flag before an appeal, so that a backup which wins late keeps away. It returns since when it has been seen up, or zero.
func (c *Cover) raiseLate(now mono.Time) mono.Time {
	f := &c.flag
	if c.flagStage <= flagDown {
		c.flagStage, *f = flagMissed, flag{reading: transport.NewFlagReading()}
		c.appeal.dueAt = max(c.appeal.dueAt, now) // the backup will now leave the session to this edge, which must not give it up for having waited long
	}
	if f.upAt == 0 && f.reading.Flag() == transport.FlagUp {
		f.upAt = now
	}
	if f.upAt == 0 && c.flagStage == flagMissed && c.sender.TestifiedAt() >= now.Add(-budget.ReportGap) { // or the viewer has gone to the backup
		f.deadline = now.Add(budget.FlagGap)
	}
	return f.upAt
}
