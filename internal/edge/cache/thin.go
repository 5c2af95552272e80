package cache

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A cursor that thins passes over disposable frames. That needs no keyframe to begin or to end, and the viewer's
// packets are numbered as they are sent, so it sees no gap. See journal/disposable-frames.md.

const (
	// longestThinnedGap is the most that thinning puts between two pictures. A browser counts a gap as a freeze from 150 ms beyond the usual one.
	longestThinnedGap = 150 * media.Second / 1000
	// thinFrom is how late a live viewer's frames must be before it thins by itself. That is more than an ordinary
	// keyframe delays them, and leaves the lighter load time to work before the group is given up at lastFrame.
	thinFrom = lastFrame * 3 / 8
)

// Thin says whether the cursor passes over disposable frames even while its viewer keeps up.
func (c *Cursor) Thin(thinning bool) { c.thinning = thinning }

// noteShortage has the cursor thin while it waits for a lower layer's keyframe, and its next frame would be late.
// With no such layer to go to, giving up the ends of groups shows more frames for the same bytes.
func (c *Cursor) noteShortage(now mono.Time, transit func(bytes int) time.Duration) {
	size := 0
	if next := c.track.at(c.next); next != nil {
		size = next.size
	}
	c.short = c.caughtUp && c.tooMuch(c.track) && c.Waited(now)+transit(size) > thinFrom
}

// passOver moves past the disposable frames that have a successor close enough to stand in for them.
// It reports whether the next frame is to wait for such a successor. If none comes, it is sent after all, since the picture may rest on it.
func (c *Cursor) passOver(now mono.Time) (waits bool) {
	if !c.thinning && !c.short || c.track == nil || c.skipping {
		return false
	}
	limit := c.position + longestThinnedGap
	for f := c.track.at(c.next); f != nil && f.Disposable; f = c.track.at(c.next) {
		successor := c.track.at(c.next + 1)
		if successor == nil {
			return f.Position+c.track.frameTime() <= limit && now.Sub(f.arrived) < (limit-f.Position).Duration()
		}
		if successor.Position > limit {
			break
		}
		c.next++
	}
	return false
}
