// Package mono is the monotonic clock that every state machine is driven by.
//
// State machines never read a clock: they take the time as an argument, so a
// test can run them in virtual time, and a step of the wall clock moves nothing.
package mono

import (
	"math"
	"time"
)

// Time is an instant in nanoseconds. The zero Time lies long in the past.
type Time int64

const (
	// Start is where the clock begins, a day after the zero Time. Tests begin there too.
	Start = Time(24 * time.Hour)
	// Never is later than every real instant.
	Never = Time(math.MaxInt64)
)

var started = time.Now()

// Now reads the clock. It keeps running while the process is stopped.
func Now() Time { return Start.Add(time.Since(started)) }

// Restart sets the clock back to Start. A simulation calls it first, since its time is not that in which the program began.
func Restart() { started = time.Now() }

// UnixNano returns the time of day at t, as it would be had the wall clock never been stepped.
func (t Time) UnixNano() int64 { return started.UnixNano() + int64(t-Start) }

// NextBeat returns the first multiple of an interval after t, by the time of day. Timers that keep to one beat
// share a wake-up, and so do the messages that such timers send from other machines with well-set clocks.
func (t Time) NextBeat(interval time.Duration) Time {
	return t.Add(interval - time.Duration(uint64(t.UnixNano())%uint64(interval)))
}

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
