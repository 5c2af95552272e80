package cache

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// handOverLead is the time that a viewer has to join another edge.
const handOverLead = media.Second / 2

// HandOver ends the cursor where another edge will begin: at the first keyframe,
// on any layer, after the position that it returns. The viewer misses no frame and gets none twice.
// A cursor that has yet to begin ends at once, since its viewer will ask for the same start elsewhere.
// So does one that is paused or between two senders, whose viewer is to resume after its last frame.
func (c *Cursor) HandOver() (after media.Position, playing bool) {
	p := c.publication
	if p == nil || !c.begun || !c.inside || c.paused {
		c.handOver, c.stop = beginning, beginning
		return c.reached() &^ 1, false // an odd CSRC would be a name
	}
	c.handOver = min(max(p.newestPosition(), c.stamp)+handOverLead, c.stamp+media.GuessedLead)
	return c.handOver + c.shift, true
}

// CancelHandOver has the cursor go on from where it has stopped, and catch up as a joiner does.
func (c *Cursor) CancelHandOver() {
	c.handOver, c.stop, c.restamp, c.caughtUp = forever, forever, true, false
}

// reached returns a timestamp at or shortly before the viewer's last frame. After a migration, another edge may have sent that.
func (c *Cursor) reached() media.Position {
	switch {
	case c.begun:
		return c.stamp + c.shift
	case c.after != nil:
		return media.Position(*c.after)
	}
	return c.StampAt(c.came)
}

// Done reports whether the cursor has reached its hand-over.
func (c *Cursor) Done() bool { return c.stop == beginning }

// beyondHandOver reports whether f is the next edge's to send, or may yet turn out to be.
func (c *Cursor) beyondHandOver(now mono.Time, f *Frame) bool {
	if !(f.Position + f.Slip).After(c.handOver) {
		return false
	}
	if c.Done() { // its viewer may stay for seconds, and the search below would read every cached frame in each tick
		return true
	}
	unsure := false
	for _, layer := range c.decodable() {
		// Even a layer that has stopped may come back with the keyframe, until another has brought one.
		unsure = unsure || trails(now, f, layer) && (layer.Running(now) || c.stop == forever)
		// The next edge skips a keyframe's own skew at least.
		key := layer.firstKeyAfter(c.handOver)
		for key != nil && !key.Position.After(c.handOver+key.Skew) {
			key = layer.firstKeyAfter(key.Position)
		}
		if key != nil {
			c.stop = min(c.stop, key.Position-max(key.Skew, f.Skew))
		}
	}
	if !c.stop.After(f.Position + f.Slip) {
		c.handOver, c.stop = beginning, beginning
	}
	return unsure || c.Done()
}
