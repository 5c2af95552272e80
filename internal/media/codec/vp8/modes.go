package vp8

import (
	"slices"

	"spillway.example/spillway/internal/media/codec/levels"
)

// No header says which buffers a frame predicts from. So this reads each macroblock's modes (RFC 6386, sections 16 and 17),
// and its motion vectors, on which the next one's probabilities depend. It reads no coefficient and makes no pixel.

const (
	// mostMacroblocks bounds the work for one frame. It is enough for 4096 by 2304 pixels.
	mostMacroblocks = 256 * 144
	// bySubblocks is the intra mode in which each subblock has its own.
	bySubblocks = 4
	// A vector counts quarters of a pixel, so a macroblock is this wide.
	macroblockSpan = 64
)

// The ways to code a macroblock's vector.
const (
	zeroVector = iota
	nearestVector
	nearVector
	newVector
	splitVectors
)

// And those for one of its parts.
const (
	fromLeft = iota
	fromAbove
	zeroPart
	newPart
)

type vector struct{ y, x int16 }

// macroblock is what its neighbours need to know of one. It is zero if it is intra or lies outside the picture.
type macroblock struct {
	buffer  levels.Buffers
	split   bool
	vectors [16]vector // by subblock. The last stands for the whole
}

// modeReader holds two rows of macroblocks, each behind one that lies outside.
type modeReader struct {
	*header
	columns, rows int
	above, own    []macroblock
}

// reads returns the buffers from which a delta frame's macroblocks are predicted, or all if it cannot tell.
func (m *modeReader) reads(h *header) (buffers levels.Buffers) {
	if m.columns*m.rows > mostMacroblocks {
		return levels.All
	}
	m.header = h
	m.above, m.own = slices.Grow(m.above[:0], m.columns+1)[:m.columns+1], slices.Grow(m.own[:0], m.columns+1)[:m.columns+1]
	clear(m.above)
	m.own[0] = macroblock{}
	for row := 0; row < m.rows && !h.overran(); row++ {
		for column := range m.columns {
			m.readMacroblock(row, column)
			buffers |= m.own[column+1].buffer
		}
		m.above, m.own = m.own, m.above
	}
	if m.header = nil; h.overran() {
		return levels.All
	}
	return buffers
}

func (m *modeReader) readMacroblock(row, column int) {
	if m.newMap {
		m.tree(segmentTree, m.segmentOdds[:])
	}
	if m.skippable {
		m.bool(m.skipOdds)
	}
	b := &m.own[column+1]
	switch *b = (macroblock{}); {
	case !m.bool(m.intraOdds):
		for i, each := 0, m.tree(lumaTree, m.odds.luma[:]) == bySubblocks; each && i < len(b.vectors); i++ {
			m.tree(subblockTree, subblockOdds)
		}
		m.count(m.odds.chroma[:])
		return
	case !m.bool(m.lastOdds):
		b.buffer = lastBuffer
	case !m.bool(m.goldenOdds):
		b.buffer = goldenBuffer
	default:
		b.buffer = alternateBuffer
	}
	near, odds := m.survey(column)
	var v vector
	switch mode := m.count(odds[:]); mode {
	case zeroVector:
		return
	case nearestVector, nearVector:
		v = m.clamp(near[mode], row, column)
	case newVector:
		v = m.readVector(m.clamp(near[0], row, column))
	case splitVectors:
		m.readSplit(column, m.clamp(near[0], row, column))
		return
	}
	for i := range b.vectors {
		b.vectors[i] = v
	}
}

// survey returns the best, the nearest and the near vector of a macroblock's neighbours, and the probabilities of its own mode (section 16.3).
func (m *modeReader) survey(column int) (near [4]vector, odds [4]uint8) {
	var weights [4]int
	found, splits, own := 0, 0, m.own[column+1].buffer
	for i, other := range [...]*macroblock{&m.above[column+1], &m.own[column], &m.above[column]} {
		weight, v := 2-i/2, other.vectors[15]
		if other.split {
			splits += weight
		}
		if (m.backwards&other.buffer == 0) != (m.backwards&own == 0) {
			v = vector{-v.y, -v.x}
		}
		switch {
		case other.buffer == 0:
		case v == vector{}:
			weights[0] += weight
		case v == near[found]:
			weights[found] += weight
		default:
			found++
			near[found], weights[found] = v, weight
		}
	}
	if found == 3 && near[3] == near[1] {
		weights[1]++
	}
	if weights[3] = splits; weights[2] > weights[1] {
		weights[1], weights[2], near[1], near[2] = weights[2], weights[1], near[2], near[1]
	}
	if weights[1] >= weights[0] {
		near[0] = near[1]
	}
	for i, weight := range weights {
		odds[i] = motionOdds[weight][i]
	}
	return near, odds
}

// clamp keeps a vector from pointing more than a macroblock outside the picture.
func (m *modeReader) clamp(v vector, row, column int) vector {
	within := func(value int16, at, count int) int16 {
		return int16(min(max(int(value), -(at+1)*macroblockSpan), (count-at)*macroblockSpan))
	}
	return vector{within(v.y, row, m.rows), within(v.x, column, m.columns)}
}

// readSplit follows section 16.4.
func (m *modeReader) readSplit(column int, best vector) {
	b, parts := &m.own[column+1], &splits[m.count(splitOdds)]
	var vectors [16]vector // by part
	read := uint8(0)
	for i, part := range parts {
		if part == read {
			left, above := m.own[column].vectors[i|3], m.above[column+1].vectors[i|12]
			if i%4 > 0 {
				left = b.vectors[i-1]
			}
			if i >= 4 {
				above = b.vectors[i-4]
			}
			switch m.count(partOdds[partContext(left, above)][:]) {
			case fromLeft:
				vectors[part] = left
			case fromAbove:
				vectors[part] = above
			case zeroPart:
			case newPart:
				vectors[part] = m.readVector(best)
			}
			read++
		}
		b.vectors[i] = vectors[part]
	}
	b.split = true
}

func partContext(left, above vector) int {
	switch zero := (vector{}); {
	case left == zero && above == zero:
		return 4
	case left == above:
		return 3
	case above == zero:
		return 2
	case left == zero:
		return 1
	}
	return 0
}

func (m *modeReader) readVector(base vector) vector {
	base.y += m.readComponent(&m.odds.vectors[0])
	base.x += m.readComponent(&m.odds.vectors[1])
	return base
}

// readComponent follows section 17.1.
func (m *modeReader) readComponent(odds *vectorOdds) (n int16) {
	const isLong, sign, short, long, impliedBit = 0, 1, 2, 9, 3
	if m.bool(odds[isLong]) {
		for _, bit := range [...]int{0, 1, 2, 9, 8, 7, 6, 5, 4} {
			if m.bool(odds[long+bit]) {
				n |= 1 << bit
			}
		}
		if n < 1<<impliedBit || m.bool(odds[long+impliedBit]) {
			n |= 1 << impliedBit
		}
	} else {
		n = int16(m.tree(shortTree, odds[short:]))
	}
	if n != 0 && m.bool(odds[sign]) {
		return -n
	}
	return n
}
