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
	held  synth.Held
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
	case !t.Key && !t.Audio && (!c.begun || !c.held.Decodes(t)):
		return record.BrokenChain, fmt.Sprintf("it depends on frame %d of layer %d, which the decoder does not hold", t.Reference, t.Layer)
	}
	c.last, c.begun = t, true
	c.held.Take(t)
	return "", ""
}

// assumeReference takes the frame that t refers to for delivered. The order of frames is still judged by the last one seen.
func (c *chain) assumeReference(t synth.Truth) { c.held.Assume(t) }
