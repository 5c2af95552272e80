package vp8

import "spillway.example/spillway/internal/media/codec/levels"

// The reference buffers.
const (
	lastBuffer levels.Buffers = 1 << iota
	goldenBuffer
	alternateBuffer
)

const (
	tagSize    = 3
	shownBit   = 0x10 // in the tag's first byte
	versionBit = 0x08 // likewise; versions from 4 on are reserved
)

// state is what a decoder keeps from one frame for the next, apart from pictures, the map of segments and the coefficients' probabilities.
type state struct {
	segments     segments
	filterDeltas [8]int8
	odds         modeOdds
}

type segments struct {
	absolute bool
	values   [8]int8 // four quantisers, and four levels of the loop filter
}

type modeOdds struct {
	luma    [4]uint8
	chroma  [3]uint8
	vectors [2]vectorOdds
}

type vectorOdds [19]uint8

// header is what a frame's header says (RFC 6386, sections 9 and 19.2).
type header struct {
	boolReader // at the first macroblock
	state      // as it holds for this frame

	shown       bool
	segmented   bool
	newMap      bool // each macroblock names its segment
	segmentOdds [3]uint8
	keepsOdds   bool // its probabilities hold for later frames too
	newOdds     bool // it changes some of the coefficients'

	writes, copies levels.Buffers // the buffers that it replaces, and those that it copies to another
	backwards      levels.Buffers // those whose vectors have the other sign

	skippable                                 bool
	skipOdds, intraOdds, lastOdds, goldenOdds uint8
}

// readHeader reads that of a frame which follows some state, and reports whether it is sound.
func readHeader(frame []byte, key bool, before state) (h header, ok bool) {
	start := tagSize
	if h.state = before; key {
		start, h.state = keyHeaderSize, state{odds: keyOdds}
	}
	if len(frame) < start || frame[0]&versionBit != 0 {
		return h, false
	}
	size := int(frame[0])>>5 | int(frame[1])<<3 | int(frame[2])<<11
	if size == 0 || size > len(frame)-start {
		return h, false
	}
	h.boolReader, h.shown = newBoolReader(frame[start:start+size]), frame[0]&shownBit != 0
	if key {
		h.number(2) // colour space and clamping
	}
	h.readSegments()
	h.readFilterAndQuantisers()
	if key {
		return h, !h.overran()
	}
	h.readBuffers()
	h.readOdds()
	return h, !h.overran()
}

func (h *header) readSegments() {
	if h.segmented = h.flag(); !h.segmented {
		return
	}
	if h.newMap = h.flag(); h.flag() {
		h.segments.absolute = h.flag()
		for i := range h.segments.values {
			h.segments.values[i] = h.update(0, 7-i/4)
		}
	}
	for i := 0; h.newMap && i < len(h.segmentOdds); i++ {
		if h.segmentOdds[i] = 255; h.flag() {
			h.segmentOdds[i] = h.number(8)
		}
	}
}

func (h *header) readFilterAndQuantisers() {
	h.number(1 + 6) // the filter's type and level
	h.number(3)     // its sharpness
	if adjusted := h.flag(); adjusted && h.flag() {
		for i, old := range h.filterDeltas {
			h.filterDeltas[i] = h.update(old, 6)
		}
	}
	h.number(2) // partitions
	h.number(7) // the quantiser
	for range 5 {
		h.update(0, 4)
	}
}

func (h *header) readBuffers() {
	const fromLast = 1
	others := [...]levels.Buffers{goldenBuffer, alternateBuffer}
	for _, buffer := range others {
		if h.flag() {
			h.writes |= buffer
		}
	}
	refreshed := h.writes
	for i, buffer := range others {
		if refreshed&buffer != 0 {
			continue
		}
		if source := h.number(2); source == fromLast {
			h.writes, h.copies = h.writes|buffer, h.copies|lastBuffer
		} else if source != 0 {
			h.writes, h.copies = h.writes|buffer, h.copies|others[1-i]|buffer // the value 3 is reserved, and may leave the buffer as it is
		}
	}
	for _, buffer := range others {
		if h.flag() {
			h.backwards |= buffer
		}
	}
	if h.keepsOdds = h.flag(); h.flag() {
		h.writes |= lastBuffer
	}
}

func (h *header) readOdds() {
	for _, odds := range &coefficientUpdates {
		if h.bool(odds) {
			h.newOdds = true
			h.number(8)
		}
	}
	if h.skippable = h.flag(); h.skippable {
		h.skipOdds = h.number(8)
	}
	h.intraOdds, h.lastOdds, h.goldenOdds = h.number(8), h.number(8), h.number(8)
	for _, list := range [...][]uint8{h.odds.luma[:], h.odds.chroma[:]} {
		for i, replaced := 0, h.flag(); replaced && i < len(list); i++ {
			list[i] = h.number(8)
		}
	}
	for component := range h.odds.vectors {
		for i, odds := range &vectorUpdates[component] {
			if h.bool(odds) {
				h.odds.vectors[component][i] = max(h.number(7)<<1, 1)
			}
		}
	}
}
