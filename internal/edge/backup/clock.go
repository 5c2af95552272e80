package backup

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// A step that comes stallLimit late shows that the process has stood still.
const stallLimit = 30 * time.Millisecond

// runningClock measures silence in the time for which this process has run. A process that stood still has heard nobody
// meanwhile, and if the whole machine did, the others have had no chance to speak. Leases do not use this clock.
type runningClock struct {
	due      mono.Time // of the Service's next step
	lookedAt mono.Time
	stalled  time.Duration // in all
	wokeAt   atomic.Int64  // the end of the latest stall that was longer than a renewal's interval; shards read it
}

// runTime is an instant on a runningClock.
type runTime mono.Time

// look returns the ordinary time, and notes a stall if the Service's step is overdue.
func (c *runningClock) look() mono.Time {
	now := mono.Now()
	switch late := now.Sub(c.due); {
	case late > lease.RenewInterval: // it may have begun at any time since the last look
		c.stalled, c.due = c.stalled+now.Sub(c.lookedAt), now
		c.wokeAt.Store(int64(now))
	case late > stallLimit:
		c.stalled, c.due = c.stalled+late, now
	}
	c.lookedAt = now
	return now
}

// now returns the instant of the latest look.
func (c *runningClock) now() runTime { return runTime(c.lookedAt.Add(-c.stalled)) }

// after returns the ordinary time at which the process will have run for d since an instant, unless it stalls again.
func (c *runningClock) after(since runTime, d time.Duration) mono.Time {
	return mono.Time(since).Add(c.stalled + d)
}
