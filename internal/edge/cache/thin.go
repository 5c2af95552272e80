package cache

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A cursor that thins passes over the frames of the upper temporal levels. That needs no keyframe to begin or to end, and the viewer's
// packets are numbered as they are sent, so it sees no gap. See journal/disposable-frames.md.

// Thinning says which frames a cursor passes over. Each level includes those before it.
type Thinning uint8

// The levels. With three temporal levels they leave all, half and a quarter of the frames.
const (
	KeepAll Thinning = iota
	DropDisposable
	DropMiddle
)

const (
	// longestThinnedGap is the most that thinning puts between two pictures: four frames at 24 a second.
	// A browser counts a gap as a freeze from 150 ms beyond the usual one.
	longestThinnedGap = 170 * media.Second / 1000
	// thinFrom is how late a live viewer's frames must be before it thins by itself. That is more than an ordinary
	// keyframe delays them, and leaves the lighter load time to work before the group is given up at lastFrame.
	thinFrom = lastFrame * 3 / 8
	// middleFrom is how late they must be before it goes without the middle level too, unless it is waiting for a lower layer.
	middleFrom = lastFrame / 2
)

// thinner is a cursor's state of thinning.
type thinner struct {
	told   Thinning // by the edge
	needed Thinning // by the viewer's own link
	taken  int64    // the number of the last frame taken
	lacked int64    // that of the latest middle frame that has been passed over since a keyframe, or zero
}

// Thin says which frames the cursor passes over even while its viewer keeps up.
func (c *Cursor) Thin(level Thinning) { c.told = level }

// ThinnedRate returns the bit/s that are left of the track at a level.
func (t *Track) ThinnedRate(level Thinning) int {
	switch disposable, middle := t.UpperRates(); level {
	case DropDisposable:
		return t.Rate() - disposable
	case DropMiddle:
		return t.Rate() - disposable - middle
	}
	return t.Rate()
}

func (l Thinning) drops(f *Frame) bool {
	return f.Disposable && l >= DropDisposable || f.Middle && l >= DropMiddle
}

// needs reports whether a frame may refer to the middle frame of a given number, or to one before it. Zero is no frame.
func (f *Frame) needs(lacked int64) bool {
	return lacked != 0 && f.Reach != 0 && (f.Reach == media.MaxReach || f.number-int64(f.Reach) <= lacked)
}

// noteShortage has the cursor of a live viewer thin while its next frame would be late.
func (c *Cursor) noteShortage(now mono.Time, transit func(bytes int) time.Duration) {
	size := 0
	if next := c.track.at(c.next); next != nil {
		size = next.size
	}
	switch late := c.Waited(now) + transit(size); {
	case !c.caughtUp || late <= thinFrom:
		c.needed = KeepAll
	case late <= middleFrom && !c.tooMuch(c.track):
		c.needed = DropDisposable
	default:
		c.needed = DropMiddle
	}
}

// passOver moves past the frames that the viewer is to go without, as far as a successor is close enough to stand in for them and needs none of them.
// It reports whether the next frame is to wait for such a successor. If none comes, it is sent after all, since the picture may rest on it.
func (c *Cursor) passOver(now mono.Time) (waits bool) {
	level := max(c.told, c.needed)
	if level == KeepAll && c.lacked == 0 || c.track == nil || c.skipping {
		return false
	}
	c.passUndecodable(now)
	limit, lacked := c.position+longestThinnedGap, c.lacked
	for f := c.track.at(c.next); f != nil && level.drops(f); {
		if f.Middle {
			lacked = f.number
		}
		successor := c.track.at(f.number + 1)
		if successor == nil {
			return f.Position+c.track.frameTime() <= limit && now.Sub(f.arrived) < (limit-f.Position).Duration()
		}
		if f = successor; f.Position > limit {
			break
		}
		if !f.needs(lacked) {
			c.next, c.lacked = f.number, lacked
		}
	}
	return false
}

// passUndecodable moves past the frames that need one which the viewer lacks. If it cannot do without one of those, it gives up the rest of the group.
func (c *Cursor) passUndecodable(now mono.Time) {
	for f := c.track.at(c.next); f != nil && f.needs(c.lacked); f = c.track.at(c.next) {
		if !DropMiddle.drops(f) {
			c.skipping, c.skipAt = true, now
			return
		}
		if c.next++; f.Middle {
			c.lacked = f.number
		}
	}
}
