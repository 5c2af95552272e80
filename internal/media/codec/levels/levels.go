// Package levels finds a stream's middle temporal level, from what each frame reads and writes of its decoder's reference buffers.
//
// No frame can prove that later ones will not refer to it. So the mark Middle is only a forecast, made once the stream has kept to
// its pattern. What is proved is each frame's Reach, and an edge sends no frame whose Reach includes one that its viewer lacks.
// See journal/disposable-frames.md.
package levels

import "spillway.example/spillway/internal/media"

const (
	// provenAfter is how many times the middle level must have begun afresh, with no lower frame needing it, before it is marked.
	provenAfter = 2
	// longestChain is how many middle frames in a row may each need an earlier one. With more, a viewer who lacked one would not get the level back.
	longestChain = 3
)

// Buffers is a set of a decoder's reference buffers, one bit for each.
type Buffers uint16

// All is the set of every buffer.
const All = ^Buffers(0)

// Use is what a delta frame does with the buffers.
type Use struct {
	// Reads must include every buffer on which anything that the decoder makes of the frame depends. Writes must have only buffers that it surely replaces.
	Reads, Writes Buffers
	// Upper says that the frame seems to lie above the base level, that it changes nothing in the decoder but those buffers, and that it carries no data.
	Upper bool
}

// Tracker follows one track. It must see every frame that is passed on, in order. The zero Tracker is ready.
type Tracker struct {
	number  int64
	held    [16]int64 // by buffer: the number of the upper frame in it, or zero
	fresh   int       // upper frames that have needed no other, up to provenAfter
	chain   int       // those since the last such
	refuted bool      // the stream has broken the pattern in this group
}

// Watching reports whether Reads matters for the next frame. Otherwise the codec need not work it out.
func (t *Tracker) Watching() bool { return t.held != [len(t.held)]int64{} }

// Key takes a keyframe, which replaces every buffer.
func (t *Tracker) Key() { t.held, t.chain, t.refuted = [len(t.held)]int64{}, 0, false }

// Mark sets a delta frame's Middle and Reach.
func (t *Tracker) Mark(frame *media.Frame, use Use) {
	t.number++
	for buffer, number := range t.held {
		if number != 0 && use.Reads>>buffer&1 != 0 {
			frame.Reach = max(frame.Reach, uint8(min(t.number-number, media.MaxReach)))
		}
	}
	if use.Writes == 0 {
		return
	}
	switch {
	case frame.Reach != 0 && (!use.Upper || t.chain == longestChain):
		t.fresh, t.refuted = 0, true
	case frame.Reach != 0:
		t.chain++
	case use.Upper && !t.refuted:
		frame.Middle, t.fresh, t.chain = t.fresh == provenAfter, min(t.fresh+1, provenAfter), 0
	}
	frame.Middle = frame.Middle || use.Upper && frame.Reach != 0 && t.fresh == provenAfter
	for buffer := range t.held {
		if use.Writes>>buffer&1 == 0 {
			continue
		}
		if t.held[buffer] = 0; use.Upper && !t.refuted {
			t.held[buffer] = t.number
		}
	}
}
