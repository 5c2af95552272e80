package cache

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// maxHold is how long a frame waits for another layer to show whether it has a keyframe there, beyond the time that this is known to take.
	maxHold = 400 * time.Millisecond
	// longestHold is how far behind a viewer is kept so that it can change layers. If more is needed, it stays on its own while that runs.
	longestHold = media.Second
)

// doubt is what a viewer's last frame says of how far other layers may be out of step with it.
type doubt struct{ skew, slip media.Position }

func doubtOf(f *Frame) doubt { return doubt{f.Skew, f.Slip} }

// skipTo returns how far past the last frame a frame of another layer must lie to be sure to show a later picture.
func (d doubt) skipTo(f *Frame) media.Position { return d.slip + max(d.skew, f.Skew) }

// doubtAt returns the doubt of a viewer that is to open on a slot, and whose last frame was at the cursor's position, on whichever layer.
// A layer's slip counts only on another layer, and its skew only on itself, or if it has stopped and the others no longer allow for it.
func (c *Cursor) doubtAt(now mono.Time, slot media.TrackID) (d doubt) {
	for _, layer := range c.publication.allLayers() {
		f, own := layer.reaching(c.position), layer.slot == slot
		if f != nil && (own || !layer.Running(now)) {
			d.skew = max(d.skew, f.Skew)
		}
		switch newest := layer.newest.Load(); {
		case own, c.unseen[layer.slot]:
		case f != nil:
			d.slip = max(d.slip, f.Slip)
		case c.position-newest.Position <= media.GuessedLead: // a drain's cursor lies ahead of the last frame
			d.slip = max(d.slip, newest.Position+newest.Slip-c.position)
		}
	}
	return d
}

// keyOf returns a layer's latest keyframe, if it is sure to show a later picture than the last frame taken.
func (c *Cursor) keyOf(layer *Track) *Frame {
	key := layer.keyAfter(c.position)
	if key != nil && layer != c.track && !key.Position.After(c.position+c.doubt.skipTo(key)) {
		return nil
	}
	return key
}

// change returns the target's keyframe if it is time to go on with that. If not, it reports whether the pending frame must wait for it.
func (c *Cursor) change(now mono.Time, pending *Frame, lagging bool) (key *Frame, waits bool) {
	// A big layer's keyframe comes after a small layer's frame of the same instant. Once that frame had been sent,
	// the keyframe would repeat its picture and could not be used. This look comes first, since the keyframe may land meanwhile.
	waits = pending != nil && c.holds(now) && trails(now, pending, c.target)
	key = c.keyOf(c.target)
	if key != nil && (pending == nil || lagging || !key.Position.After(pending.Position+doubtOf(pending).skipTo(key))) {
		return key, false
	}
	if waits && now.Sub(pending.arrived) > maxHold {
		c.caughtUp = false // should the wait end without a change, it catches up as a joiner does, and skips nothing
	}
	return nil, waits
}

// anyKey is for a viewer whose layer has stopped. It returns the lowest running layer's keyframe, once the target has shown that it has none there.
func (c *Cursor) anyKey(now mono.Time) (*Track, *Frame) {
	for _, layer := range c.Layers() {
		if key := c.keyOf(layer); key != nil && layer.Running(now) && (c.target == nil || !c.target.Running(now) || !trails(now, key, c.target)) {
			return layer, key
		}
	}
	return nil, nil
}

// trails reports whether a layer has yet to get past f by what a change would skip, and may be only a little later than usual.
func trails(now mono.Time, f *Frame, other *Track) bool {
	newest := other.newest.Load()
	skip := doubtOf(f).skipTo(newest)
	if key := other.key.Load(); key != nil && key.Skew <= skip+media.Ticks(maxHold) {
		skip = max(skip, doubtOf(f).skipTo(key)) // keyframes are evidence themselves, so the next may say as much as the last
	}
	return (f.Position + skip).After(newest.Position) && now.Sub(f.arrived) < maxHold+min(skip+other.lateBy(), longestHold).Duration()
}

// holdFor returns how far behind its own layer the cursor must stay, if it is not to pass the other's next keyframe.
func (c *Cursor) holdFor(other *Track) media.Position {
	return max(doubtOf(c.track.newest.Load()).skipTo(other.newest.Load())+other.lateBy()-c.track.lateBy(), 0)
}

// holds reports whether the cursor keeps level with a target that it is yet to change to.
func (c *Cursor) holds(now mono.Time) bool {
	return c.track != nil && c.target != nil && c.target != c.track && c.target.Running(now) && c.holdFor(c.target) <= longestHold
}

// held returns how long frames wait for that. It is not the viewer's link that makes them late.
func (c *Cursor) held(now mono.Time) time.Duration {
	if !c.holds(now) {
		return 0
	}
	return c.holdFor(c.target).Duration()
}

// CanRiseTo reports whether the viewer can change to a layer in order, and stay live.
func (c *Cursor) CanRiseTo(now mono.Time, layer *Track) bool {
	return layer.lateBy() <= media.Ticks(lastFrame) && (c.track == nil || !c.track.Running(now) || c.holdFor(layer) <= longestHold)
}

// Hurry has the cursor ask for a keyframe of its target as soon as it could use one, since someone is waiting for the change.
func (c *Cursor) Hurry() { c.hurried = true }

// tooSoon reports whether a keyframe that was made now would lie within what the viewer must skip.
func (c *Cursor) tooSoon(now mono.Time, layer *Track) bool {
	newest, key := layer.newest.Load(), layer.key.Load()
	// It would get a skew that reaches back to the last one, and the sender could not be asked again for 2 s. A viewer who has a picture can wait.
	nearLast := key != nil && newest.Position-key.Position < media.NearKeyframes
	switch c.track {
	case layer:
		return false
	case nil:
		nearNext := layer.untilKeyframe() > 0 && layer.untilKeyframe() <= 2*media.NearKeyframes // the request takes its time
		return c.position+c.openingSkip(now, newest) > newest.Position || (nearLast || nearNext) && !c.begun && c.seen.Age == media.StillPlaying
	}
	return nearLast || c.position+c.doubt.skipTo(newest) > newest.Position+layer.frameTime()
}

// openingSkip is skipTo for a viewer without a layer. It is not known on which it saw this publication, if it did.
func (c *Cursor) openingSkip(now mono.Time, f *Frame) media.Position {
	if !slices.ContainsFunc(c.publication.allLayers(), func(layer *Track) bool { return layer.opening <= c.position }) {
		return 0
	}
	return max(c.doubt.skipTo(f), c.doubtAt(now, f.Track).skipTo(f))
}
