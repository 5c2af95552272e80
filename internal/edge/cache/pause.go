package cache

import "spillway.example/spillway/internal/base/mono"

// After an encoder's stall, the origin holds its frames for a while and then passes them on together. A browser would take their age
// for network delay, and stand still for as long at a leap to the next keyframe. So they open the picture anew, as a cached group does.

// gatherTime is how long the first of those frames waits for the rest, which show how far off live is.
const gatherTime = burst

// endsPause reports whether a frame comes late, and after a long gap in the track's positions.
func (t *Track) endsPause(f *Frame) bool {
	previous := t.newest.Load()
	return previous != nil && f.Position-previous.Position > slowestFrames && f.delayed > maxLag.Duration()
}

// gathers has the picture opened anew if the next frame ends a pause, and reports whether that frame is still to wait.
func (c *Cursor) gathers(now mono.Time) bool {
	if c.track == nil {
		return false
	}
	next := c.track.at(c.next)
	if next == nil || !next.endsPause {
		return false
	}
	c.restamp = true
	return now.Sub(next.arrived) < gatherTime
}
