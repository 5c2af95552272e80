package origin

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// setUpTrips is the fewest one-way trips from an offer to the end of its handshake: the answer, and three flights of DTLS.
	setUpTrips = 4
	// longestTrip bounds the estimate of one of those.
	longestTrip = 400 * time.Millisecond
	// A new session is sent up to firstChecks ICE checks, checkInterval apart, until it answers one.
	firstChecks, checkInterval = 8, 250 * time.Millisecond
)

// trip bounds the one-way delay of a sender's path. A takeover by the sender holds viewers back by that much, so the bound
// must be tight. It rests only on exchanges that the sender answers at once: the handshake, and an ICE check after it.
// See journal/bugs/late-start-passes-for-a-long-path.md.
type trip struct {
	heldUp      atomic.Int64  // how long the origin itself kept the handshake waiting
	connectedAt mono.Time     // zero until the handshake is done
	atMost      time.Duration // the bound
	checks      int           // how many it has been sent
	checking    bool          // no ICE check has been answered yet
}

// measure is called on each tick of the session, of which the first comes as the handshake ends. With check set, it also
// times a round trip, which corrects for a handshake that lost packets. The answer to any later check is a bound too.
func (t *trip) measure(now, offeredAt mono.Time, conn connection, check bool) {
	switch {
	case t.connectedAt == 0:
		t.connectedAt, t.checking = now, check
		t.atMost = min((now.Sub(offeredAt)-time.Duration(t.heldUp.Load()))/setUpTrips, longestTrip)
	case t.checking && !conn.Checking():
		t.atMost, t.checking = min(t.atMost, now.Sub(t.connectedAt)), false
	}
	if t.checking && t.checks < firstChecks && now.Sub(t.connectedAt) >= time.Duration(t.checks)*checkInterval {
		t.checks++
		conn.Check()
	}
}
