// Package slicedata finds the macroblock at which an H.264 slice ends.
//
// No header says that, so it reads through the entropy-coded data (sections 7.3.3 to 7.3.5, 9.2 and 9.3), and keeps only
// what the next code depends on. It reconstructs no sample. It reads I, P and B slices, progressive or interlaced, in any
// chroma format and depth. It does not read slice groups, SI slices or separately coded colour planes, which browsers do not decode.
package slicedata

import (
	"math/bits"
	"slices"
)

// mostMacroblocks bounds the work for one slice. It is the size of a picture of the highest level, 6.2.
const mostMacroblocks = 139264

// longestHeader is in bytes, with weights for 64 references.
const longestHeader = 1500

// Parser reads slices. Its zero value is ready to use.
type Parser struct {
	// Yield, unless nil, is called after every few hundred macroblocks. It may block, to let other work go first.
	Yield func()

	Sequence
	header
	reader
	neighbours
	arithmetic arithmetic
	code       entropyCode
}

// Span is the macroblocks of one slice.
type Span struct {
	Picture          uint64 // a digest of the header's fields that tell one frame or field from the next (section 7.4.1.2.4)
	First, End, Size int    // End is the one after its last, and Size is how many the picture has
	Field            bool   // the picture is a field
	Redundant        bool   // the slice is a spare copy, which decoders ignore
}

// Read returns the macroblocks that a slice codes. It takes whole NAL units, and
// reports false for a slice that it cannot read, or that does not end just where its unit does.
func (p *Parser) Read(sequence Sequence, pictureSet, slice []byte) (Span, bool) {
	size := sequence.Columns * sequence.Rows
	if size <= 0 || max(size, sequence.Columns, sequence.Rows) > mostMacroblocks || !p.readHeader(sequence, pictureSet, slice) {
		return Span{}, false
	}
	size >>= one(p.field)
	ring := 1 << bits.Len(uint(2*p.Columns+1))
	p.recent, p.column = slices.Grow(p.recent[:0], ring)[:ring], (p.first>>one(p.pairs))%p.Columns
	read := p.readVariableLength
	if p.cabac {
		read = p.readArithmetic
	}
	end, ok := read(size)
	return Span{p.picture, p.first, end, size, p.field, p.redundant}, ok && !p.failed
}

// Resets reports whether a slice has memory management operation 5, after which frame_num starts again. It reads only the header.
func (p *Parser) Resets(sequence Sequence, pictureSet, slice []byte) bool {
	return p.readHeader(sequence, pictureSet, slice[:min(len(slice), longestHeader)]) && p.resets
}

// References returns the pictures from which a slice may be predicted: bit n stands for the one whose frame_num is n+1 below its own.
// That holds if it and all slices since the keyframe are regular: I or P slices of frames, which leave marking to the sliding window.
func (p *Parser) References(sequence Sequence, pictureSet, slice []byte) (back uint16, regular bool) {
	if len(pictureSet) == 0 || !p.readHeader(sequence, pictureSet, slice[:min(len(slice), longestHeader)]) || p.unusual || p.field || p.kind == sliceB {
		return 0, false
	}
	if p.kind == sliceP && p.references[0] > p.reordered { // the rest of the list has the latest first (section 8.2.4.2.1)
		return p.listed | uint16(1<<min(p.references[0], 16)-1), true
	}
	return p.listed, true
}

// readVariableLength follows section 7.3.4 for CAVLC.
func (p *Parser) readVariableLength(size int) (end int, ok bool) {
	p.code = variableLength{p}
	skips := -1 // macroblocks to skip before the next that is coded; -1 if that is yet to be read
	for number := p.first; number < size && !p.failed && p.at <= p.end; number++ {
		p.enter(number)
		if p.kind != sliceI && skips < 0 {
			skips = p.within(p.unsigned(), size-number)
		}
		if skips = max(skips, 0) - 1; skips < 0 {
			p.readMacroblock()
		}
		if skips <= 0 && p.at == p.end {
			return number + 1, true
		}
	}
	return 0, false
}

// readArithmetic follows section 7.3.4 for CABAC.
func (p *Parser) readArithmetic(size int) (end int, ok bool) {
	a := p.arithmetic.begin(p)
	p.code = a
	for number := p.first; number < size && !p.failed && a.position() <= p.end+1; number++ {
		if p.enter(number); p.kind == sliceI || !a.skipped() {
			p.readMacroblock()
		}
		if (!p.pairs || p.bottom) && a.terminates() {
			return number + 1, a.position() <= p.end+1 && p.end-a.position() < 16 // encoders flush their last bits in several ways
		}
	}
	return 0, false
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
