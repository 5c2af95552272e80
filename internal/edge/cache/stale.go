package cache

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A viewer gives up what would reach it too late, within these limits.
const (
	// lastFrame is how late a frame may be expected at the viewer. The rest of the
	// second that a picture may run behind is for the tiers above, and for bad guesses.
	lastFrame = 800 * time.Millisecond
	// lastRepair is the same for a repair, of which less has to be guessed.
	lastRepair = 850 * time.Millisecond
	// A frame that was held up above has that much less, but leastShare at least: a skip gains only what the viewer's own link adds.
	leastShare = lastFrame / 2
	// restsAfter is the longest that the next frame may be held up above. After that the picture is at rest, and grows no later.
	restsAfter = 400 * time.Millisecond
	// lastKey is how late a backlog may make a keyframe. It is less, since a leap to a keyframe stops no picture.
	lastKey = 500 * time.Millisecond
	// leapFrom is the backlog that LeapIfLate drops at a keyframe. It is longer than an overdue tick explains.
	leapFrom = 350 * time.Millisecond
	// The frames behind a huge keyframe may be keySlack later than it, and must gain a second in every leastGain.
	keySlack, leastGain = 150 * time.Millisecond, 4
	// longestSkip keeps a skip, with the lag before it, within the 3 s that a picture may stand still.
	longestSkip = 2 * media.Second
	// anchorEvery is the rest of those 3 s. A viewer that loses a keyframe so soon
	// after another is no worse off than after a skip.
	anchorEvery = media.Second
)

// Waited returns how long a viewer that had caught up has been kept waiting for its next frame.
func (c *Cursor) Waited(now mono.Time) time.Duration {
	if c.track == nil || !c.caughtUp || c.paused {
		return 0
	}
	f := c.track.at(c.next)
	if c.skipping {
		_, f = c.nextKey()
	}
	if f == nil {
		return 0
	}
	return max(now.Sub(f.arrived)-c.held(now), 0)
}

// Skipping reports whether the viewer has given up the rest of its group.
func (c *Cursor) Skipping() bool { return c.track != nil && c.skipping }

// SkipStale has a viewer that falls behind do without the upper temporal levels. If that is not enough,
// it leaps to a keyframe that the backlog would make late, or gives up the rest of a group that is.
// A frame with none behind it is never given up, since the picture may rest on it.
// If the keyframe that it counted on does not come, the viewer takes the group up again, and catches up as a joiner does.
// Transit says how long some bytes would take to reach the viewer, beyond its path's own delay.
func (c *Cursor) SkipStale(now mono.Time, transit func(bytes int) time.Duration) {
	if c.track == nil || c.paused {
		return
	}
	c.noteShortage(now, transit)
	held := c.held(now)
	late := func(f *Frame) bool {
		return c.canSkip(c.track, f.Position) && now.Sub(f.arrived)-held+transit(f.size) > c.latest(f, transit)
	}
	next := c.track.at(c.next)
	if next != nil && next != c.track.newest.Load() && !c.skipping {
		key := c.track.keyAfter(c.position)
		c.skipping = late(next) && !c.waitedWithTheFeed(now, next, transit) || key != nil && key != next && now.Sub(key.arrived)-held+transit(c.bytesThrough(key)) > lastKey
		c.skipAt = now
	}
	if !c.skipping {
		return
	}
	switch _, key := c.nextKey(); {
	case key != nil && !c.vital(key.Frame) && late(key):
		c.position = key.Position
	case key == nil && now.Sub(c.skipAt) > answerWithin.Duration() && next != nil && next.Position > c.position:
		c.skipping, c.caughtUp = false, false
	}
}

// waitedWithTheFeed reports whether a frame is late only by a stall that held up the next one too, as when the whole node was paused.
// The frames that such a stall kept upstream are still sent. This one, which they depend on, is then judged as if it had come with them.
func (c *Cursor) waitedWithTheFeed(now mono.Time, f *Frame, transit func(bytes int) time.Duration) bool {
	next := c.track.at(f.number + 1)
	return next != nil && now.Sub(next.arrived)+(next.Position-f.Position).Duration()-c.held(now)+transit(f.size) <= c.latest(next, transit)
}

// LeapIfLate drops a backlog that SkipStale would keep, once there is a keyframe to go on from.
// A viewer of a late edge then begins each group nearly live, and seldom reaches the deadline before the next.
func (c *Cursor) LeapIfLate(now mono.Time) {
	if !c.skipping && c.Waited(now) > leapFrom {
		_, key := c.nextKey()
		c.skipping, c.skipAt = key != nil, now
	}
}

// latest returns how late a frame may be expected. Behind a keyframe that alone takes the link about that long,
// it may be as late as that while the backlog shrinks. Otherwise such a viewer would see nothing but keyframes.
func (c *Cursor) latest(f *Frame, transit func(bytes int) time.Duration) time.Duration {
	key, limit := c.track.key.Load(), max(min(lastFrame, lastRepair-f.delayed), leastShare)
	if key == nil || f.Key || f.Position < key.Position || c.tooMuch(c.track) {
		return limit
	}
	return max(limit, transit(key.size)-transit(0)+keySlack-(f.Position-key.Position).Duration()/leastGain)
}

// KeyframeAhead reports whether the layer being sent has a keyframe that is yet to be taken.
func (c *Cursor) KeyframeAhead() bool { return c.track != nil && c.track.keyAfter(c.position) != nil }

// nextKey returns the latest keyframe that is yet to be taken, of the target or else of the layer being sent.
func (c *Cursor) nextKey() (*Track, *Frame) {
	if c.target != nil {
		if key := c.keyOf(c.target); key != nil {
			return c.target, key
		}
	}
	return c.track, c.track.keyAfter(c.position)
}

// bytesThrough returns the size of the frames from the next one to last.
func (c *Cursor) bytesThrough(last *Frame) (bytes int) {
	for f := last; f != nil && f.number >= c.next; f = c.track.at(f.number - 1) {
		bytes += f.size
	}
	return bytes
}

// Stale reports whether a frame that was taken earlier is by now better given up than completed
// by a repair that is so long in transit. Its lateness counts from the sender. A keyframe is not vital once its layer is too much for the viewer.
func (c *Cursor) Stale(now mono.Time, f *media.Frame, transit time.Duration) bool {
	if c.publication == nil || f.Position < c.joined { // the cached group was late from the start
		return false
	}
	layer := &c.publication.tracks[f.Track]
	tooMuch := c.tooMuch(layer)
	if layer.newest.Load() == nil || c.vital(f) && !tooMuch {
		return false
	}
	limit := lastRepair
	if tooMuch && c.target.keyAfter(f.Position) != nil {
		limit = lastKey
	}
	return layer.lateness(now, f.Position)+transit >= limit && c.canSkip(layer, f.Position)
}

// HeldAbove returns the part of a frame's lateness that is not to count against its repair. A feed that is late
// brings the next keyframe just as late, so giving the frame up gains nothing, and the repair keeps leastShare.
func (c *Cursor) HeldAbove() time.Duration {
	if c.track == nil || c.track.newest.Load() == nil {
		return 0
	}
	return max(c.track.newest.Load().delayed-(lastRepair-leastShare), 0)
}

// Lateness returns how far behind the sender a frame that has been taken is by now. It is zero unless the viewer was live.
func (c *Cursor) Lateness(now mono.Time, f *media.Frame) time.Duration {
	if !c.caughtUp || c.publication == nil || f.Position < c.joined {
		return 0
	}
	return c.publication.tracks[f.Track].lateness(now, f.Position)
}

// Behind is the lateness of the last frame taken, whether or not the viewer was live.
func (c *Cursor) Behind(now mono.Time) time.Duration {
	if c.track == nil || c.paused {
		return 0
	}
	return c.track.lateness(now, c.position)
}

// lateness returns how far behind the sender a position of the track is by now.
func (t *Track) lateness(now mono.Time, at media.Position) time.Duration {
	newest := t.newest.Load()
	if newest == nil {
		return 0
	}
	return (newest.Position - at).Duration() + newest.delayed + min(max(now.Sub(newest.arrived), 0), restsAfter)
}

// vital reports whether a frame is worth having however late: it is a keyframe, and not on the heels of another.
// So is one at which the viewer leaves a layer that is too much, whose last keyframe may never have got through.
func (c *Cursor) vital(f *media.Frame) bool {
	return f.Key && (f.Position == c.anchor || f.Position-c.anchor >= anchorEvery || f.Position > c.position && c.CanFall())
}

// canSkip reports whether the picture was live, and would not stand still for too long
// if the layer's frames were given up from a position on.
func (c *Cursor) canSkip(layer *Track, from media.Position) bool {
	leaving := c.tooMuch(layer) && (c.target.keyAfter(from) != nil || c.target.keyframeInSight())
	return c.caughtUp && (layer.untilKeyframe() <= longestSkip || leaving)
}

// tooMuch reports whether the cursor is aimed at a thinner layer.
func (c *Cursor) tooMuch(layer *Track) bool { return c.target != nil && c.target.Rate() < layer.Rate() }

// CanFall reports whether a keyframe has come at which the cursor can leave a layer that is too much for its viewer.
func (c *Cursor) CanFall() bool {
	return c.track != nil && c.tooMuch(c.track) && c.target.keyAfter(c.position) != nil
}

// noteSkip adds up the frames that a viewer who was live passes over in going on at a keyframe.
func (c *Cursor) noteSkip(key *Frame) {
	if c.track == nil || !c.caughtUp {
		return
	}
	if first := c.track.at(c.next); first != nil {
		c.skipped += max(key.Position-first.Position, 0)
	}
}

// TakeSkipped returns how much of the picture has been given up since the last call.
func (c *Cursor) TakeSkipped() (skipped time.Duration) {
	skipped, c.skipped = c.skipped.Duration(), 0
	return skipped
}
