// Package hold has two small timers for state machines.
package hold

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// While keeps in since the time from which a condition has been true without a break, or zero if it is false.
func While(since *mono.Time, condition bool, now mono.Time) {
	if !condition {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

// Off is a hold-off timer for something that can be tested only by trying it, when each failed try is costly.
// It runs for 30 s, and twice as long after each further failure, up to 8 minutes.
type Off struct {
	until  mono.Time
	length time.Duration
}

// Fail starts the timer.
func (o *Off) Fail(now mono.Time) {
	const shortest, longest = 30 * time.Second, 8 * time.Minute
	if now.Sub(o.until) > longest {
		o.length = 0
	}
	o.length = min(max(2*o.length, shortest), longest)
	o.until = now.Add(o.length)
}

// Running reports whether it is too soon to try again.
func (o *Off) Running(now mono.Time) bool { return now < o.until }
