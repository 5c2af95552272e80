package origin

import (
	"cmp"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/splice"
)

const (
	// setUpTrips is the fewest one-way trips from an offer to the end of its handshake: the answer, and three flights of DTLS.
	setUpTrips = 4
	// uplinkTrips is the fewest of them from the sender, whose way may have all the delay: an ICE check, and two flights of DTLS.
	uplinkTrips = 3
	// recheckInterval is how often the round trip is timed while the sender's frames seem to have slowed.
	recheckInterval = 5 * time.Second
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

	recheckedAt  mono.Time     // when the latest later check was sent
	awaitedSince mono.Time     // when it was first sent; zero once it is answered
	roundTrip    time.Duration // by the last that was answered, or zero
}

// measure is called on each tick of the session, of which the first comes as the handshake ends. With check set, it also
// times a round trip, which corrects for a handshake that lost packets. The answer to any later check is a bound too.
func (t *trip) measure(now, offeredAt mono.Time, conn connection, check bool) {
	switch {
	case t.connectedAt == 0:
		t.connectedAt, t.checking = now, check
		setUp := now.Sub(offeredAt) - time.Duration(t.heldUp.Load())
		t.atMost = max(setUp/setUpTrips, setUp/uplinkTrips-splice.UnknownLag)
	case t.checking && !conn.Checking():
		t.atMost, t.checking = min(t.atMost, now.Sub(t.connectedAt)), false
	}
	if t.checking && t.checks < firstChecks && now.Sub(t.connectedAt) >= time.Duration(t.checks)*checkInterval {
		t.checks++
		conn.Check()
	}
}

// recheck times a round trip now and then. It leaves alone a check that the asker has open.
func (t *trip) recheck(now mono.Time, conn connection) {
	if t.awaitedSince != 0 && !conn.Checking() {
		t.roundTrip, t.awaitedSince = now.Sub(t.awaitedSince), 0
	}
	if now.Sub(t.recheckedAt) >= recheckInterval && (t.awaitedSince != 0 || !conn.Checking()) {
		t.recheckedAt, t.awaitedSince = now, cmp.Or(t.awaitedSince, now)
		conn.Check()
	}
}

// share returns how much of a lateness may be the path's, and not that of a slow clock. Only a round trip tells the two apart.
func (t *trip) share(lateness time.Duration) time.Duration {
	return min(lateness, cmp.Or(t.roundTrip, election.LongestLag))
}
