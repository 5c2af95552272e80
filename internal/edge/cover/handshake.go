package cover

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/transport"
)

// A stock client finishes its handshake only once every backup that may act on the session has its keys. If the edge fails at any
// moment, a backup can then either go on with the session or abort its handshake. The exception is a sound edge whose backups are too
// slow for that. See journal/bugs/edge-dies-in-a-handshake.md.

const (
	// keyingWait is how long a handshake waits for a backup that is in no pact with the edge.
	keyingWait = 250 * time.Millisecond
	// longestHold is when the edge aborts a handshake that it could not finish. A backup with the keys has taken over by then,
	// and the client still learns of the failure within 3 s of its offer.
	longestHold = 1500 * time.Millisecond
	// bypassedAfter is how long a client may reach a backup and not its own edge. That too leaves time to tell it within 3 s.
	bypassedAfter = 2 * time.Second
	// One that has heard the edge before is more likely on a slow or lossy link, and has slowAfter.
	slowAfter = 2 * bypassedAfter
	// askBackupsBefore that deadline, the edge begins to find out whether the client hears its backups.
	askBackupsBefore = bypassedAfter / 4
)

// holdHandshake keeps the client from connecting until finishHandshake lets it.
func (c *Cover) holdHandshake(session *transport.Session) {
	c.state = keying
	session.HoldHandshake()
}

// HoldsHandshake reports whether the client is still kept from connecting.
func (c *Cover) HoldsHandshake() bool { return c.state == keying }

// finishHandshake lets the client connect if it may, and reports whether it has. It gives the session up if that cannot happen in time.
func (c *Cover) finishHandshake(now mono.Time, right backup.Right) bool {
	held := now.Sub(c.ownedAt)
	mayBeCutOff := right != backup.Send || !c.shared.Source.FedWithin(now, keyingWait)
	// Backups that still renew their pacts are only slow. To abort would cost the viewer for certain what a failure of this edge only might.
	onlySlow := held >= longestHold && !mayBeCutOff && c.backups.RenewedSince(now.Add(-longestHold/2))
	switch keys := c.backups.Keying(); {
	case keys == backup.Keyed, onlySlow, keys == backup.Alone && !mayBeCutOff, keys == backup.OutOfReach && !mayBeCutOff && held >= keyingWait:
		c.state = owning
		c.conn.FinishHandshake()
		return true
	case right == backup.Quit:
		c.session.Abandoned(audience.Migrated) // the backup may have got the keys, though it never said so
	case held >= longestHold:
		c.session.Abandoned(audience.EdgeFailed)
	default:
		return false
	}
	c.conn.AbandonHandshake(longestHold - held)
	return false
}

// AbortIfBypassed has the backups abort the handshake of a stock client that reaches them, and shows no sign of hearing this edge.
// It would otherwise wait for 15 s or more. Each handshake has a deadline of its own, whatever becomes of the others.
// A client that hears no backup either is left alone, since its own link is slow or out. Any goroutine may call it.
func (c *Cover) AbortIfBypassed(now mono.Time, session *transport.Session) {
	unheardFor, answeredAt := c.backups.HeardElsewhereFor(now), session.AnsweredAt()
	if answeredAt != 0 {
		unheardFor = min(unheardFor, now.Sub(answeredAt))
	}
	if c.overlaps || unheardFor < liveness.CheckAfter {
		return
	}
	if unheardFor >= bypassedAfter && !c.bypassed.Swap(true) {
		c.shared.Newcomers.Miss(now)
	}
	deadline := bypassedAfter
	if (answeredAt != 0 || session.Shaking()) && !c.shared.Reach.SeemsCutOff(now) && !c.shared.Newcomers.SeemsCutOff(now) {
		deadline = slowAfter
	}
	if session.CheckInHandshake(); unheardFor < deadline-askBackupsBefore {
		return
	}
	session.Do(func(now mono.Time) {
		if c.conn == nil && !c.backups.ViewerHearsNone(now) && unheardFor >= deadline {
			c.backups.Abort()
			session.Close()
		}
	})
}
