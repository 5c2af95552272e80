package cache

import (
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
)

// An edge that is behind gives up what its viewers are late for, within these limits.
const (
	// lastRepair is how old a frame may be and still be repaired. It is less than maxLag,
	// since a repair has still to cross the queue that dropped the packet.
	lastRepair = 600 * media.Second / 1000
	// longestSkip keeps a skip, with the lag before it, within the 3 s that a picture may stand still.
	longestSkip = 2 * media.Second
	// anchorEvery is the rest of those 3 s. A viewer that loses a keyframe so soon
	// after another is no worse off than after a skip.
	anchorEvery = media.Second
)

// Waited returns how long a viewer that had caught up has been kept waiting for its next frame.
func (c *Cursor) Waited(now mono.Time) time.Duration {
	if c.track == nil || !c.caughtUp {
		return 0
	}
	if f := c.track.at(c.next); f != nil {
		return now.Sub(f.arrived)
	}
	return 0
}

// SkipStale gives up the rest of a group if the wait for it has been longer than maxLag.
// Unless a vital keyframe awaits, it passes over other layers' stale ones too, each of which would show one late picture.
func (c *Cursor) SkipStale(now mono.Time) {
	if c.Waited(now) <= maxLag.Duration() || !c.canSkip() {
		return
	}
	if key := c.track.keyAfter(c.position); key == nil || !c.vital(key.Frame) {
		c.position = max(c.position, c.track.newest.Load().Position-maxLag)
	}
	c.track = nil
}

// Stale reports whether a frame that was taken earlier is by now better given up than completed.
func (c *Cursor) Stale(f *media.Frame) bool {
	return !c.vital(f) && (c.track == nil || c.track.newest.Load().Position-f.Position >= lastRepair && c.canSkip())
}

// vital reports whether a frame is worth having however late: it is a keyframe, and not on the heels of another.
func (c *Cursor) vital(f *media.Frame) bool {
	return f.Key && (f.Position == c.anchor || f.Position-c.anchor >= anchorEvery)
}

// canSkip reports whether the picture was live, and would not stand still for too long until the next keyframe.
func (c *Cursor) canSkip() bool { return c.caughtUp && c.track.untilKeyframe() <= longestSkip }
