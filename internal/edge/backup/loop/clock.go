package loop

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// Clock measures silence in the time for which this process has run. A process that stood still has heard nobody
// meanwhile, and if the whole machine did, the others have had no chance to speak. Leases do not use this clock.
type Clock struct {
	due      mono.Time // of the next step
	lookedAt mono.Time
	stalled  time.Duration // in all
	wokeAt   atomic.Int64  // the end of the latest stall that was longer than a renewal's interval; shards read it
}

// RunTime is an instant on a Clock.
type RunTime mono.Time

// Look returns the ordinary time, and notes a stall if a step is overdue.
func (c *Clock) Look() mono.Time {
	now := mono.Now()
	switch late := now.Sub(c.due); {
	case late > lease.RenewInterval: // it may have begun at any time since the last look
		c.stalled, c.due = c.stalled+now.Sub(c.lookedAt), now
		c.wokeAt.Store(int64(now))
	case late > budget.StallLimit:
		c.stalled, c.due = c.stalled+late, now
	}
	c.lookedAt = now
	return now
}

// Now returns the instant of the latest look.
func (c *Clock) Now() RunTime { return RunTime(c.lookedAt.Add(-c.stalled)) }

// After returns the ordinary time at which the process will have run for d since an instant, unless it stalls again.
func (c *Clock) After(since RunTime, d time.Duration) mono.Time {
	return mono.Time(since).Add(c.stalled + d)
}

// Due returns when the next step is.
func (c *Clock) Due() mono.Time { return c.due }

// WokeAt returns the end of the latest stall that was longer than a renewal's interval. Any goroutine may call it.
func (c *Clock) WokeAt() mono.Time { return mono.Time(c.wokeAt.Load()) }
