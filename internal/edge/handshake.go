package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/transport"
)

// A stock client finishes its handshake only once every backup that may act on the session has its keys. If the edge fails at any
// moment, a backup can then either go on with the session or abort its handshake. See journal/bugs/edge-dies-in-a-handshake.md.

const (
	// keyingWait is how long a handshake waits for a backup that is in no pact with the edge.
	keyingWait = 250 * time.Millisecond
	// longestHold is when the edge aborts a handshake that it could not finish. A backup with the keys has taken over by then,
	// and the client still learns of the failure within 3 s of its offer.
	longestHold = 1500 * time.Millisecond
	// bypassedAfter is how long a client may reach a backup and not its own edge. That too leaves time to tell it within 3 s.
	bypassedAfter = 2 * time.Second
)

// finishHandshake lets the client connect if it may, and reports whether it has. It gives the session up if that cannot happen in time.
func (v *viewer) finishHandshake(now mono.Time, conn *transport.Conn, right backup.Right) bool {
	m := &v.migration
	held := now.Sub(m.ownedAt)
	mayBeCutOff := right != backup.Send || !v.edge.fedWithin(now, keyingWait)
	switch keying := m.cover.Keying(); {
	case keying == backup.Keyed, keying == backup.Alone && !mayBeCutOff, keying == backup.OutOfReach && !mayBeCutOff && held >= keyingWait:
		m.holdsHandshake = false
		conn.FinishHandshake()
		return true
	case right == backup.Quit:
		v.visit.endsAs(audience.Migrated) // the backup may have got the keys, though it never said so
	case held >= longestHold:
		v.visit.endsAs(audience.EdgeFailed)
	default:
		return false
	}
	v.liveness.lost = true // so that its end is not counted against the edge's reach
	conn.AbandonHandshake(longestHold - held)
	return false
}

// abortIfBypassed has the backups abort the handshake of a stock client that reaches them, and not this edge. It would otherwise wait for 15 s or more.
// One whose checks arrive may only be slow, unless others have failed too and it ignores the edge's own. Any goroutine may call it.
func (v *viewer) abortIfBypassed(now mono.Time) {
	cover := &v.migration.cover
	switch heardFor := cover.HeardElsewhereFor(now); {
	case v.client.overlaps, heardFor == 0, v.session.AnsweredAt() != 0:
	case heardFor < bypassedAfter:
		v.session.CheckInHandshake()
	default:
		if !v.migration.bypassed.Swap(true) {
			v.edge.newcomers.miss(now)
		}
		if !v.session.Checked() || v.edge.reach.seemsCutOff(now) || v.edge.newcomers.seemsCutOff(now) {
			cover.Abort()
			v.session.Close()
		}
	}
}
