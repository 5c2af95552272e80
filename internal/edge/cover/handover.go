package cover

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/sender"
)

// In a hand-over, an edge stops sending between two frames and tells a backup exactly where. The backup goes on with the next
// frame and the next packet indexes, so the viewer needs no keyframe. See journal/exact-hand-over.md.

const (
	// frameEndWait is how long a hand-over waits for a moment at which no stream is in the middle of a frame.
	frameEndWait = time.Second
	// loweringWait is how long it waits for the viewer to reach its lowest layers: until the sender can be asked again, and a round trip.
	loweringWait = 2500 * time.Millisecond
	// LongestHandOver is how long a planned hand-over may wait in all.
	LongestHandOver = frameEndWait + loweringWait
	// backupWait is how long a drain waits for an edge that has just restarted to stand by again.
	backupWait = 3 * time.Second
	// cutWait is how long it waits for one that is out of reach. A drain has 25 s.
	cutWait = 20 * time.Second
)

// stage is how far a hand-over has been planned.
type stage uint8

const (
	unplanned stage = iota
	planned         // the session goes to a backup at the next end of a frame
	lowering        // it goes to its lowest layers first, since the backup has no room for more
)

// plan is a session's state while it waits to be handed to a backup.
type plan struct {
	since   mono.Time
	needs   backup.Outlook // with a worse one, the plan is dropped
	stage   stage
	forLack bool // its only reason is that the edge lacks a stream, so it ends with that lack
	escape  escape
	cut     sender.Cut // set while the hand-over is due, which an edge that fails the viewer needs no plan for
}

// PlanHandOver has the viewer go to a backup soon, and reports false if none offers it so much.
func (c *Cover) PlanHandOver(now mono.Time, needs backup.Outlook) bool {
	if !c.HandOverPlanned() && !c.session.Departing() && c.conn != nil && c.backups.Outlook() >= needs {
		c.plan = plan{stage: planned, since: now, needs: needs}
	}
	c.plan.forLack = false
	return c.HandOverPlanned()
}

// HandOverPlanned reports whether the session is about to go to a backup.
func (c *Cover) HandOverPlanned() bool { return c.plan.stage != unplanned }

func (c *Cover) dropPlan() { c.plan = plan{} }

// handOverDue reports whether the session should go to a backup before this tick sends anything.
func (c *Cover) handOverDue(now mono.Time) bool {
	c.motive = backup.Motive{Failing: c.failsViewer(now), Leaving: c.shared.Draining.Load()}
	if !c.overlaps { // ours can open a new session, which has new places
		c.motive.Unsure = c.motive.Failing && c.debt.Unreached() && !c.shared.Reach.Doubted(now)
		switch c.motive.Lacking = c.lacking; {
		case c.lacking && !c.HandOverPlanned():
			c.plan.forLack = c.PlanHandOver(now, backup.AllLayers)
		case !c.lacking && c.plan.forLack:
			c.dropPlan()
		}
	}
	if until := c.plan.escape.until; until != 0 && now > until {
		c.dropPlan()
	}
	escape := c.plan.escape
	c.motive.Failing, c.motive.Lacking = c.motive.Failing || escape.broken, c.motive.Lacking || escape.until != 0
	missed := c.debt.Unreached() || escape.broken
	due := (c.motive.Failing || c.planIsReady(now)) && (missed || !c.awaitsStartCheck(now))
	switch {
	case !due:
		c.plan.cut = sender.NoCut
	case missed:
		c.plan.cut = sender.MissedCut
	default:
		c.plan.cut = sender.CleanCut
	}
	return due
}

// planIsReady reports whether a hand-over is planned, and the streams are at a good place for it.
func (c *Cover) planIsReady(now mono.Time) bool {
	if !c.HandOverPlanned() {
		return false
	}
	outlook, patience := c.backups.Outlook(), frameEndWait
	if outlook < c.plan.needs || c.session.Departing() {
		c.dropPlan()
		return false
	}
	if outlook == backup.LowestLayers && c.plan.escape.until == 0 || c.plan.stage == lowering {
		c.plan.stage, patience = lowering, LongestHandOver
	}
	begun := c.inherited || !c.sender.AwaitsFirstFrame() // a backup would pass over the cached group with which a newcomer begins
	if begun && !c.sender.BetweenFrames(sender.Limits{}) {
		c.sender.EndFrames()
	}
	return begun && c.sender.BetweenFrames(c.Limits()) || now.Sub(c.plan.since) > patience
}

// AwaitsBackup reports whether a drain should wait before it ends a stock client's session. In a rolling restart,
// the edge that was restarted last may be ready a moment before it stands by again. If its backups are still full after that,
// the session goes to one all the same, since this edge may soon be back to take it.
func (c *Cover) AwaitsBackup(now mono.Time) bool {
	if c.drainedAt = cmp.Or(c.drainedAt, now); c.backups.HasSilentBackup() {
		c.missedAt = min(now, c.drainedAt.Add(cutWait-backupWait))
	}
	switch waited := now.Sub(max(c.drainedAt, c.missedAt)); {
	case c.CanAskAgain(now):
		return false
	case waited < backupWait:
		return c.backups.ExpectsBackup()
	default:
		return waited < backupWait+LongestHandOver && c.backups.LetWait()
	}
}

// FollowPartner lets a drain hand a stock client's session to a backup at which only its partner's seat is left for it, until the given time.
func (c *Cover) FollowPartner(now mono.Time, partner string, until mono.Time) {
	if !c.follows && !c.CanAskAgain(now) {
		c.follows = true
		c.backups.SharesSeat(partner, until)
	}
}

// startCheck is an ICE check that follows the streams' first keyframes. It stands in for transport-cc feedback,
// which some clients do not send, and which an edge in the interim does not get.
type startCheck struct {
	first, last mono.Time // when it was sent; first is zero unless an answer is awaited
	answered    mono.Time // when the latest that has been answered was first sent
}

// awaitsStartCheck checks on a viewer while one of its starts is in doubt, and reports whether the hand-over should wait for that.
func (c *Cover) awaitsStartCheck(now mono.Time) bool {
	check := &c.startCheck
	if check.first != 0 && !c.conn.Checking() {
		*check = startCheck{answered: check.first}
	}
	if !c.sender.StartNeedsCheck(check.answered) {
		return false
	}
	if check.first == 0 {
		check.first = now
		c.conn.ForgetCheck()
	}
	if now.Sub(check.last) >= liveness.CheckEvery {
		check.last = now
		c.conn.Check()
	}
	return now.Sub(check.first) < liveness.UnansweredDoubt
}
