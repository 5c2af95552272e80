package av1

import "math/bits"

// A picture's tiles may come in several OBUs, and only its header says how many tiles there are. This file reads that far (sections 5.9.5 to 5.9.15).

// size is a picture's, before any superresolution.
type size struct{ width, height int }

// tiling is how many tiles a picture has, and how many bits number one. It is zero if that is not known.
type tiling struct{ count, bits int }

// choices are the earlier fields of a frame header on which the later ones depend.
type choices struct {
	intra, resilient, ownSize, fixedCDFs, screenTools, integerMVs bool
}

// readSize returns a picture's size, and the width at which it is coded. The references have the given size, or zero if theirs differ.
func (s *sequence) readSize(r *reader, c choices, referred size) (shown size, codedWidth int) {
	const numerator, leastDenominator = 8, 9
	shown, borrowed := size{s.width, s.height}, false
	for i := 0; i < references && c.ownSize && !c.intra && !c.resilient && !borrowed; i++ {
		borrowed = r.flag()
	}
	if borrowed {
		shown = referred
	} else if c.ownSize {
		shown = size{r.bits(s.widthBits) + 1, r.bits(s.heightBits) + 1}
	}
	if codedWidth = shown.width; s.superres && r.flag() {
		denominator := r.bits(3) + leastDenominator
		codedWidth = (shown.width*numerator + denominator/2) / denominator
	}
	if !borrowed && r.flag() {
		r.bits(32) // the size to render at
	}
	return shown, codedWidth
}

// skipTools reads what lies between a picture's size and its tiles.
func (s *sequence) skipTools(r *reader, c choices, scaled bool) {
	if c.intra && c.screenTools && !scaled {
		r.bits(1) // allow_intrabc
	}
	if !c.intra {
		if !c.integerMVs {
			r.bits(1) // allow_high_precision_mv
		}
		if !r.flag() {
			r.bits(2) // interpolation_filter
		}
		if r.bits(1); !c.resilient && s.referenceMVs {
			r.bits(1)
		}
	}
	if !c.fixedCDFs {
		r.bits(1)
	}
}

func (s *sequence) readTiling(r *reader, width, height int) tiling {
	const mostAcross, widestPixels, largestPixels = 64, 4096, 4096 * 2304
	block := 64
	if s.largeBlocks {
		block = 128
	}
	columns, rows, widest := divideUp(width, block), divideUp(height, block), widestPixels/block
	leastColumnBits := log2(divideUp(columns, widest))
	leastBits := max(leastColumnBits, log2(divideUp(columns*rows, largestPixels/block/block)))
	if r.flag() { // they are uniform
		across := func(blocks, power int) (count, _ int) {
			for power < log2(min(blocks, mostAcross)) && r.flag() {
				power++
			}
			return divideUp(blocks, divideUp(blocks, 1<<power)), power
		}
		wide, columnBits := across(columns, leastColumnBits)
		high, rowBits := across(rows, max(leastBits-columnBits, 0))
		return tiling{wide * high, columnBits + rowBits}
	}
	across := func(blocks, limit int) (count, largest int) {
		for ; blocks > 0; count++ {
			length := r.below(min(blocks, limit)) + 1
			blocks, largest = blocks-length, max(largest, length)
		}
		return count, largest
	}
	area := columns * rows
	if leastBits > 0 {
		area >>= leastBits + 1
	}
	wide, largest := across(columns, widest)
	high, _ := across(rows, max(area/largest, 1))
	return tiling{wide * high, log2(wide) + log2(high)}
}

// below reads ns(n).
func (r *reader) below(n int) int {
	width := bits.Len(uint(n))
	short := 1<<width - n
	value := r.bits(width - 1)
	if value < short {
		return value
	}
	return value<<1 - short + r.bits(1)
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// log2 rounds up.
func log2(n int) int { return bits.Len(uint(n - 1)) }

// coveredBy reports whether the OBUs after a picture's header have all its tiles, in order. Without a count, any group will do.
func (t tiling) coveredBy(obus []obu) bool {
	next := 0
	for _, o := range obus {
		if hasFrameHeader(o) {
			break
		}
		if o.kind() != typeTileGroup {
			continue
		}
		r := &reader{data: o.body}
		if t.count <= 1 || !r.flag() {
			return true
		}
		if r.bits(t.bits) != next {
			return false
		}
		next = r.bits(t.bits) + 1
	}
	return next > 0 && next == t.count
}
