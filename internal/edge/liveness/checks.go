package liveness

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A viewer that owes no feedback is sent ICE checks once it has been silent for CheckAfter, one every CheckEvery.
// Left alone, a stock client may speak only every 5 s.
const (
	CheckAfter = 400 * time.Millisecond
	CheckEvery = 150 * time.Millisecond
)

// Checks are the ICE checks that a silent viewer is sent.
type Checks struct {
	first, last mono.Time // first is zero if the viewer has been heard since
	ignored     bool      // it has let them all go by, and yet was there
}

// Checkable is the part of a transport.Conn that tells whether a viewer is there.
type Checkable interface {
	Heard() mono.Time
	Check()
	AnswersChecks() bool
}

// Overdue sends a check if one is due, and reports whether the answer is too late.
// A client that is known to ignore checks has until it would have checked its own consent.
func (c *Checks) Overdue(now mono.Time, conn Checkable, needless bool) bool {
	heard := conn.Heard()
	if c.first != 0 && heard >= c.first {
		if heard.Sub(c.first) > UnansweredSilence {
			c.ignored = true
			conn.Check() // it may only have been cut off
		}
		c.first = 0
	}
	if silence := now.Sub(heard); !needless && silence > CheckAfter && now.Sub(c.last) >= CheckEvery && (c.first == 0 || silence < UnansweredLimit) {
		conn.Check()
		if c.last = now; c.first == 0 {
			c.first = now
		}
	}
	if c.ignored && !conn.AnswersChecks() {
		return c.first != 0 && now.Sub(c.first) > UnansweredLimit
	}
	return c.first != 0 && now.Sub(c.first) > UnansweredSilence
}

// Awaited reports whether a client that is expected to answer checks has yet to answer one.
func (c *Checks) Awaited() bool { return c.first != 0 && !c.ignored }
