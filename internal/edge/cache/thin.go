package cache

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A cursor that thins passes over disposable frames. That needs no keyframe to begin or to end, and the viewer's
// packets are numbered as they are sent, so it sees no gap. See journal/disposable-frames.md.

// longestThinnedGap is the most that thinning puts between two pictures. A browser counts a gap as a freeze from 150 ms beyond the usual one.
const longestThinnedGap = 150 * media.Second / 1000

// Thin says whether the cursor passes over disposable frames from now on.
func (c *Cursor) Thin(thinning bool) { c.thinning = thinning }

// passOver moves past the disposable frames that have a successor close enough to stand in for them.
// It reports whether the next frame is to wait for such a successor. If none comes, it is sent after all, since the picture may rest on it.
func (c *Cursor) passOver(now mono.Time) (waits bool) {
	if !c.thinning || c.track == nil || c.skipping {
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
