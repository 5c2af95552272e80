package check

import (
	"fmt"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// chain follows the frames of one line, and says what is wrong with the next.
type chain struct {
	tag   synth.StreamTag
	last  synth.Truth // the newest frame accepted
	begun bool
}

// accept judges a frame that was read with the given error. It returns an empty
// kind, and moves on, if the frame is whole, in order and decodable.
func (c *chain) accept(t synth.Truth, err error) (kind record.FlawKind, detail string) {
	switch {
	case err != nil:
		return record.Damaged, err.Error()
	case t.Stream != c.tag:
		return record.Foreign, "it belongs to another stream"
	case c.begun && t.Frame == c.last.Frame:
		return record.Repeat, "it had been delivered already"
	case c.begun && t.Frame < c.last.Frame:
		return record.Reorder, fmt.Sprintf("it came after frame %d", c.last.Frame)
	case !t.Key && !t.Audio && !c.holds(t):
		return record.BrokenChain, fmt.Sprintf("it depends on frame %d of layer %d, which was not the frame before it", t.Reference, t.Layer)
	}
	c.last, c.begun = t, true
	return "", ""
}

// holds reports whether the last frame is the one that t depends on.
func (c *chain) holds(t synth.Truth) bool {
	return c.begun && t.Reference == c.last.Frame && t.Layer == c.last.Layer && t.Publication == c.last.Publication
}
