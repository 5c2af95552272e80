// Package slicedata finds the macroblock at which an H.264 slice ends.
//
// No header says that, so it reads through the entropy-coded data (sections 7.3.3 to 7.3.5, 9.2 and 9.3), and keeps only
// what the next code depends on. It reconstructs no sample. It reads I and P slices of progressive 8-bit 4:2:0 pictures.
package slicedata

import (
	"slices"
	"time"
)

// Sequence is what a slice's syntax depends on in its sequence parameter set.
type Sequence struct {
	Columns, Rows   int // of macroblocks
	FrameNumberBits int
	OrderBits       int  // of pic_order_cnt_lsb; zero if there is none
	OrderDeltas     bool // slices have delta_pic_order_cnt
}

// mostMacroblocks bounds the work for one slice. It is the size of a picture of level 5.2.
const mostMacroblocks = 36864

// What the steps of reading take on a server's core. A decision may use up next to no bits, and a skipped macroblock none.
const perMacroblock, perBit, perDecision = 10 * time.Nanosecond, 5 * time.Nanosecond, 13 * time.Nanosecond

// Parser reads slices. Its zero value is ready to use.
type Parser struct {
	reader
	arithmetic arithmetic
	code       entropyCode

	// Of the parameter sets and the slice header.
	cabac, transform8x8, predicted     bool
	bottomOrder, weighted, deblocking  bool
	references, quantiser, contextsSet int

	recent            []macroblock // a row and one more
	this, left, above *macroblock

	macroblocks, decisions int // read of the latest slice
}

// Cost returns about how long the latest End took. It counts the work, so it is the same on any machine and at any load.
func (p *Parser) Cost() time.Duration {
	return time.Duration(p.macroblocks)*perMacroblock + time.Duration(p.at)*perBit + time.Duration(p.decisions)*perDecision
}

// End returns the number of the macroblock that follows a slice. It takes whole NAL units, and
// reports false for a slice that it cannot read, or that does not end just where its unit does.
func (p *Parser) End(sequence Sequence, pictureSet, slice []byte) (end int, ok bool) {
	p.macroblocks, p.decisions, p.at = 0, 0, 0
	size := sequence.Columns * sequence.Rows
	if size <= 0 || max(size, sequence.Columns, sequence.Rows) > mostMacroblocks || !p.readPictureSet(pictureSet) {
		return 0, false
	}
	p.load(slice[1:])
	first := p.within(p.unsigned(), size-1)
	if p.readHeader(sequence, slice[0]); p.failed {
		return 0, false
	}
	if p.code = (variableLength{p}); p.cabac {
		p.code = p.arithmetic.begin(p)
	}
	p.recent = slices.Grow(p.recent[:0], sequence.Columns+1)[:sequence.Columns+1]
	skips := -1 // macroblocks to skip before the next that is coded; -1 if that is yet to be read
	for end = first; end < size && !p.failed && p.at <= p.end+1; {
		p.enter(end, first, sequence.Columns)
		end, p.macroblocks = end+1, p.macroblocks+1
		if p.cabac {
			if !p.predicted || !p.arithmetic.skipped() {
				p.readMacroblock()
			}
			if p.arithmetic.terminates() {
				return end, !p.failed && p.at <= p.end+1 && p.end-p.at < 16 // encoders flush their last bits in several ways
			}
			continue
		}
		if p.predicted && skips < 0 {
			skips = p.within(p.unsigned(), size-end+1)
		}
		if skips = max(skips, 0) - 1; skips < 0 {
			p.readMacroblock()
		}
		if skips <= 0 && p.at == p.end {
			return end, !p.failed
		}
	}
	return 0, false
}

// enter moves to a macroblock. Those of other slices are not its neighbours.
func (p *Parser) enter(number, first, columns int) {
	p.this, p.left, p.above = &p.recent[number%len(p.recent)], &outside, &outside
	if *p.this = (macroblock{}); number > first && number%columns > 0 {
		p.left = &p.recent[(number-1)%len(p.recent)]
	}
	if number-columns >= first {
		p.above = &p.recent[(number-columns)%len(p.recent)]
	}
}

// readPictureSet follows section 7.3.2.2. It reports false for slice groups and redundant slices.
func (p *Parser) readPictureSet(unit []byte) bool {
	p.load(unit[1:])
	p.skip(2) // ids
	p.cabac, p.bottomOrder = p.flag(), p.flag()
	groups := p.unsigned() + 1
	p.references = p.unsigned() + 1
	p.skip(1)
	p.weighted = p.flag()
	p.bits(2) // weighted_bipred_idc
	p.quantiser = 26 + p.signed()
	p.skip(2)
	p.deblocking = p.flag()
	p.flag() // constrained_intra_pred_flag
	redundant := p.flag()
	p.transform8x8 = p.at < p.end && p.flag()
	return !p.failed && groups == 1 && !redundant
}

// readHeader follows section 7.3.3 from the slice's type.
func (p *Parser) readHeader(sequence Sequence, unitHeader byte) {
	const sliceTypes, sliceP, sliceI, typeMask, typeIDR, priorityMask = 5, 0, 2, 0x1f, 5, 0x60
	const mostReferences, mostQuantiser, noDeblocking = 32, 51, 1
	kind, key := p.unsigned()%sliceTypes, unitHeader&typeMask == typeIDR
	p.predicted, p.failed = kind == sliceP, p.failed || kind != sliceP && kind != sliceI
	p.skip(1) // the picture set
	if p.at += sequence.FrameNumberBits; key {
		p.skip(1)
	}
	if p.at += sequence.OrderBits; sequence.OrderDeltas {
		p.skip(1)
	}
	if p.bottomOrder && (sequence.OrderBits > 0 || sequence.OrderDeltas) {
		p.skip(1)
	}
	if p.predicted {
		if p.flag() {
			p.references = p.unsigned() + 1
		}
		p.references = p.within(p.references, mostReferences)
		p.skipReferenceLists()
	}
	switch {
	case key:
		p.bits(2)
	case unitHeader&priorityMask != 0 && p.flag():
		p.skipOperations([]int{0, 1, 1, 2, 1, 0, 1}, 0) // on the marking of references
	}
	if p.contextsSet = 0; p.cabac && p.predicted {
		p.contextsSet = 1 + p.within(p.unsigned(), len(contextStarts)-2)
	}
	p.quantiser = p.within(p.quantiser+p.signed(), mostQuantiser)
	if p.deblocking && p.within(p.unsigned(), 2) != noDeblocking {
		p.skip(2)
	}
}

func (p *Parser) skipReferenceLists() {
	if p.flag() {
		p.skipOperations([]int{1, 1, 1, 0}, 3) // on their order
	}
	if !p.weighted {
		return
	}
	p.skip(2) // the weights' denominators
	for range p.references {
		for _, planes := range [...]int{1, 2} {
			if p.flag() {
				p.skip(2 * planes)
			}
		}
	}
}

// skipOperations passes over a list up to its last operation, given how many operands each has.
func (p *Parser) skipOperations(operands []int, last int) {
	for !p.failed {
		operation := p.within(p.unsigned(), len(operands)-1)
		if p.skip(operands[operation]); operation == last {
			return
		}
	}
}
