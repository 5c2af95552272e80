package cover

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/source"
)

// failsViewer reports whether the edge has lost its feed, or does not reach this viewer, and a backup might.
// A viewer that gets nothing may still be heard, so only its acknowledgements count.
func (c *Cover) failsViewer(now mono.Time) bool {
	reach := c.shared.Reach
	// A migrated session begins without a word from its viewer, who may never have heard this edge.
	neverHeard := c.inherited && c.conn.Heard() <= c.connectedAt
	if !neverHeard && !c.owesAnswer(now) {
		c.debt.Settle(now)
	}
	unreachedFor := c.debt.Age(now, max(c.connectedAt, c.sender.Acks().Latest))
	if unreachedFor > liveness.UnansweredDoubt && (!neverHeard || unreachedFor > liveness.UnansweredSilence) {
		c.debt.Charge(now, reach)
	}
	// The edge may have lost its way to only some viewers. Our own clients then move by themselves.
	stranded := !c.overlaps && unreachedFor > liveness.UnansweredAlone
	// A stock client whose own link has come back answers a check long before it reports.
	cutOff := unreachedFor > liveness.UnansweredSilence && (neverHeard || stranded || reach.UnconfirmedFor(now, liveness.UnansweredDoubt)) &&
		(c.overlaps || now.Sub(c.conn.CheckAnswered()) > liveness.UnansweredSilence)
	return (!c.sender.FedWithin(now, source.StarvedAfter) || cutOff) && !c.backups.Waking(now)
}

// owesAnswer reports whether the viewer is late in acknowledging media. A stock client that does not do so as a rule, or not yet, owes answers to checks.
func (c *Cover) owesAnswer(now mono.Time) bool {
	acks, owesFeedback := c.sender.Acks(), c.sender.OwesFeedback(now)
	if acks.Regular() {
		return owesFeedback
	}
	return !c.overlaps && (acks.Count > 0 && owesFeedback || c.session.OwesCheck() || c.needsChecks() && c.conn.Checking())
}

// mayBeStranded reports whether a stock client has acknowledged nothing for so long that only its answers to checks keep it at this edge.
func (c *Cover) mayBeStranded(now mono.Time) bool {
	return !c.overlaps && c.debt.Unreached() && c.debt.Age(now, c.sender.Acks().Latest) > liveness.UnansweredSilence && c.backups.HasPlaces()
}

// needsChecks reports whether only its answers to checks can show that a stock client hears the edge. It may be heard although it does not.
func (c *Cover) needsChecks() bool {
	return !c.overlaps && c.sender.Acks().Count == 0 && c.backups.HasPlaces() && (c.inherited || c.conn.AnswersChecks())
}
