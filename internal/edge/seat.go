package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A viewer that owes no feedback is sent ICE checks once it has been silent for checkAfter, one every checkEvery.
// Left alone, a stock client may speak only every 5 s.
const checkAfter, checkEvery = 400 * time.Millisecond, 150 * time.Millisecond

// seat is a viewer's place at the edge. A session shares it with the one that replaces it.
// It is taken while either holds it, and a session holds it unless an answer is overdue: its handshake, or else see keepSeat.
type seat struct {
	holders   atomic.Int32
	connected atomic.Int32 // those of them that have connected
	sessions  []*viewer    // all that have connected on it, silent ones too; some may have ended
}

// seating is one session's hold on its seat.
type seating struct {
	seat       *seat
	number     int         // of the seat, which is its turn to move if the edge dies
	claimUntil mono.Time   // zero unless it has connected and waits for a seat
	seated     atomic.Bool // it is one of the seat's holders
	confirmed  atomic.Bool // it is one of the seat's connected holders
	played     atomic.Bool // here or, by its ticket, elsewhere
}

// checks are the ICE checks that a silent viewer is sent.
type checks struct {
	first, last mono.Time // first is zero if the viewer has been heard since
	ignored     bool      // it has let them all go by, and yet was there
}

// checkable is the part of a transport.Conn that tells whether a viewer is there.
type checkable interface {
	Heard() mono.Time
	Check()
	AnswersChecks() bool
}

// keepSeat frees the seat of a viewer that has answered neither media nor checks for unansweredSilence,
// and takes one again once it is heard. It reports false if none is left for a viewer of its standing.
func (v *viewer) keepSeat(now mono.Time, conn checkable) bool {
	owesFeedback := v.liveness.feedbacks > 0 && conn.Heard() < v.liveness.unanswered
	ignoresMedia := owesFeedback && now.Sub(v.liveness.unanswered) > unansweredSilence
	if v.liveness.checks.overdue(now, conn, owesFeedback && (v.client.overlaps || !ignoresMedia)) || ignoresMedia {
		v.edge.roster.release(v)
		return true
	}
	if !v.edge.roster.hold(v, v.edge.limit(v.seating.played.Load())) {
		return false
	}
	if !v.seating.played.Load() {
		v.seating.played.Store(true)
	}
	return true
}

// overdue sends a check if one is due, and reports whether the answer is too late.
// A client that is known to ignore checks has until it would have checked its own consent.
func (c *checks) overdue(now mono.Time, conn checkable, needless bool) bool {
	heard := conn.Heard()
	if c.first != 0 && heard >= c.first {
		if heard.Sub(c.first) > unansweredSilence {
			c.ignored = true
			conn.Check() // it may only have been cut off
		}
		c.first = 0
	}
	if silence := now.Sub(heard); !needless && silence > checkAfter && now.Sub(c.last) >= checkEvery && (c.first == 0 || silence < unansweredLimit) {
		conn.Check()
		if c.last = now; c.first == 0 {
			c.first = now
		}
	}
	if c.ignored && !conn.AnswersChecks() {
		return c.first != 0 && now.Sub(c.first) > unansweredLimit
	}
	return c.first != 0 && now.Sub(c.first) > unansweredSilence
}
