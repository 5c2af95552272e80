package vp8

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/levels"
)

// A frame is disposable if it is shown, replaces no buffer, and leaves the rest of the decoder's state as it was:
// the probabilities, the segments and their map, and the loop filter's deltas (RFC 6386, sections 9.3, 9.6, 9.7 and 9.11).
// One that does the same but for the golden or the alternate buffer may be of a middle level. See journal/disposable-frames.md.

// prover follows the state of a track's decoder.
type prover struct {
	state
	known bool // every header since the last keyframe has been read
	// inherits is set once a frame has used an earlier frame's map of segments. Some decoders forget that map at
	// a frame without segments, so such a frame then counts as a change.
	inherits bool
	modes    modeReader
	levels   levels.Tracker
}

// mark takes the next frame, with its bytes, and sets what they prove.
func (p *prover) mark(frame *media.Frame, data []byte) {
	h, sound := readHeader(data, frame.Key, p.state)
	if frame.Key {
		const macroblockPixels = 16
		p.modes.columns, p.modes.rows = (int(frame.Width)+macroblockPixels-1)/macroblockPixels, (int(frame.Height)+macroblockPixels-1)/macroblockPixels
		p.state, p.known = h.state, sound
		p.levels.Key()
		return
	}
	if p.known = p.known && sound; !p.known {
		p.levels.Mark(frame, levels.Use{Reads: levels.All})
		return
	}
	before := p.state
	if p.state = h.state; !h.keepsOdds {
		p.odds = before.odds
	}
	p.inherits = p.inherits || h.segmented && !h.newMap
	stateless := h.shown && p.state == before && !h.newMap && (!h.keepsOdds || !h.newOdds) && (h.segmented || !p.inherits)
	use := levels.Use{Reads: h.copies, Writes: h.writes, Upper: stateless && h.writes&lastBuffer == 0 && h.copies == 0}
	if p.levels.Watching() {
		use.Reads |= p.modes.reads(&h)
	}
	frame.Disposable = stateless && h.writes == 0
	p.levels.Mark(frame, use)
}
