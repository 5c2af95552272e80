package synth

import "slices"

// coder turns mosaics into H.264 slices, losslessly. Section numbers are those of the standard.
//
// Every 4x4 cell is flat, so its residual is a single DC coefficient. A keyframe
// predicts each cell from the one to its left, and a delta from the previous reference.
// That costs a few hundred bytes; raw macroblocks of the same picture make up the size.
type coder struct {
	bitWriter
	geometry
	tints          []tint // per macroblock row
	picture, shown mosaic // what is being coded, and what the decoder holds for reference
	base           mosaic // while that is a middle picture: the one before it

	key, disposable     bool
	middle, holdsMiddle bool
	keyframes, sinceKey int // the latter counts reference pictures, with the keyframe
	sliceTop            int // the slice's first row of cells: nothing above it may be used

	coefficients []uint8 // per cell, as CAVLC's context counts them
	modes        []uint8 // per cell, the intra prediction mode
	grain        uint64
}

// Macroblock types (tables 7-11 and 7-13) and prediction modes (tables 7-16 and 8-2).
const (
	typeIntraCells      = 0
	typeIntraHorizontal = 2
	typeRawInKey        = 25
	typePredicted       = 0
	typeRawInDelta      = 30

	lumaHorizontal, lumaMean     = 1, 2
	chromaHorizontal, chromaMean = 1, 0

	chromaPattern = 1 << 4 // in coded_block_pattern: DC coefficients only
)

// cellOrder is the order in which a macroblock's cells are coded (6.4.3).
var cellOrder = [16]struct{ x, y int }{
	{0, 0}, {1, 0}, {0, 1}, {1, 1}, {2, 0}, {3, 0}, {2, 1}, {3, 1},
	{0, 2}, {1, 2}, {0, 3}, {1, 3}, {2, 2}, {3, 2}, {2, 3}, {3, 3},
}

// residuals holds a macroblock's differences from its prediction, in cellOrder.
type residuals [16]int8

// pattern returns the luma part of coded_block_pattern: a bit for each quarter that has a residual.
func (r *residuals) pattern() (pattern uint8) {
	for i, level := range r {
		if level != 0 {
			pattern |= 1 << (i / 4)
		}
	}
	return pattern
}

// code writes c.picture as slices, with the macroblocks in raw (a rising list) uncompressed.
func (c *coder) code(units [][]byte, frame Truth, sliceCount int, raw []int) [][]byte {
	c.key, c.disposable, c.out = frame.Key, frame.Disposable, c.out[:0]
	if c.middle = frame.Middle; c.holdsMiddle && !c.disposable {
		c.shown, c.base = c.base, c.shown
	}
	if c.key {
		c.keyframes, c.sinceKey = c.keyframes+1, 0
		for i := range c.modes {
			c.modes[i] = lumaMean
		}
	}
	clear(c.coefficients)
	for slice := range sliceCount {
		top, bottom := c.rows*slice/sliceCount, c.rows*(slice+1)/sliceCount
		start := c.beginSlice(top * c.columns)
		raw = c.sliceData(top, bottom, raw)
		units = append(units, c.end(start))
	}
	if !c.disposable {
		c.picture, c.base, c.shown = c.base, c.shown, c.picture
		c.sinceKey, c.holdsMiddle = c.sinceKey+1, c.middle
	}
	return units
}

// sliceData writes some rows of macroblocks (7.3.4) and returns what is left of raw.
func (c *coder) sliceData(top, bottom int, raw []int) []int {
	c.sliceTop = top * macroblockCells
	skipped := 0
	for row := top; row < bottom; row++ {
		for column := range c.columns {
			x, y := column*macroblockCells, row*macroblockCells
			isRaw := len(raw) > 0 && raw[0] == row*c.columns+column
			if !c.key {
				if !isRaw && c.picture.sameMacroblock(c.shown, x, y) {
					skipped++
					continue
				}
				c.unsigned(skipped)
				skipped = 0
			}
			switch {
			case isRaw:
				c.rawMacroblock(x, y)
				raw = raw[1:]
			case c.key:
				c.intraMacroblock(x, y)
			default:
				c.predictedMacroblock(x, y)
			}
		}
	}
	if skipped > 0 {
		c.unsigned(skipped)
	}
	return raw
}

func (c *coder) predictedMacroblock(x, y int) {
	var r residuals
	for i, cell := range cellOrder {
		at := c.picture.index(x+cell.x, y+cell.y)
		r[i] = c.picture.tones[at] - c.shown.tones[at]
	}
	c.unsigned(typePredicted, 0, 0) // no motion
	c.lumaResiduals(x, y, &r, r.pattern(), interPatterns[:])
}

func (c *coder) intraMacroblock(x, y int) {
	var r residuals
	for i, cell := range cellOrder {
		r[i] = c.intraResidual(x+cell.x, y+cell.y)
	}
	pattern := r.pattern()
	if x > 0 && pattern == 0 {
		c.unsigned(typeIntraHorizontal, chromaHorizontal, 0)
		c.block(c.tokensAt(x, y), 0)
		return
	}
	c.unsigned(typeIntraCells)
	for _, cell := range cellOrder {
		c.intraMode(x+cell.x, y+cell.y)
	}
	if x > 0 {
		c.unsigned(chromaHorizontal)
		c.lumaResiduals(x, y, &r, pattern, intraPatterns[:])
		return
	}
	// The row's first macroblock sets its tint, from the one above or from grey.
	var above tint
	if y > c.sliceTop {
		above = c.tints[y/macroblockCells-1]
	}
	own := c.tints[y/macroblockCells]
	c.unsigned(chromaMean)
	c.lumaResiduals(x, y, &r, pattern|chromaPattern, intraPatterns[:])
	c.block(&chromaTokens, own.blue-above.blue)
	c.block(&chromaTokens, own.red-above.red)
}

// intraResidual predicts a cell from its left. At the picture's edge, the mean of its
// neighbours is the cell above, or mid-grey if there is none.
func (c *coder) intraResidual(x, y int) int8 {
	tones, at := c.picture.tones, c.picture.index(x, y)
	switch {
	case x > 0:
		return tones[at] - tones[at-1]
	case y > c.sliceTop:
		return tones[at] - tones[at-c.picture.width]
	default:
		return tones[at]
	}
}

// intraMode writes a cell's prediction mode, relative to the likeliest one (8.3.1.1).
func (c *coder) intraMode(x, y int) {
	at := c.picture.index(x, y)
	mode, likely := uint8(lumaMean), uint8(lumaMean)
	if x > 0 {
		mode = lumaHorizontal
		if y > c.sliceTop {
			likely = min(c.modes[at-1], c.modes[at-c.picture.width])
		}
	}
	c.modes[at] = mode
	if mode == likely {
		c.put(1, 1)
	} else {
		c.put(lumaHorizontal, 4)
	}
}

// lumaResiduals writes the coded block pattern and the cells of the quarters in it.
func (c *coder) lumaResiduals(x, y int, r *residuals, pattern uint8, patterns []uint8) {
	c.unsigned(slices.Index(patterns, pattern))
	if pattern != 0 {
		c.signed(0) // the quantiser stays
	}
	for i, cell := range cellOrder {
		if pattern&(1<<(i/4)) == 0 {
			continue
		}
		c.block(c.tokensAt(x+cell.x, y+cell.y), r[i])
		if r[i] != 0 {
			c.coefficients[c.picture.index(x+cell.x, y+cell.y)] = 1
		}
	}
}

// rawMacroblock writes the macroblock as I_PCM samples. The picture's first has room for the truth.
func (c *coder) rawMacroblock(x, y int) {
	const lumaSamples, chromaSamples = 256, 64
	var samples [lumaSamples + 2*chromaSamples]byte
	for row := range macroblockPixels {
		at := c.picture.index(x, y+row/cellPixels)
		c.rawRow(samples[row*macroblockPixels:], c.picture.tones[at:at+macroblockCells], row < macroblockPixels-1)
		copy(c.coefficients[at:], []uint8{16, 16, 16, 16})
	}
	own := c.tints[y/macroblockCells]
	for i := range chromaSamples {
		samples[lumaSamples+i] = byte(128 + tintStep*int(own.blue))
		samples[lumaSamples+chromaSamples+i] = byte(128 + tintStep*int(own.red))
	}
	if x == 0 && y == 0 {
		copy(samples[:], blankTruth)
	}
	if c.key {
		c.unsigned(typeRawInKey)
	} else {
		c.unsigned(typeRawInDelta)
	}
	c.raw(samples[:])
}

// rawRow fills in a row of luma. An invisible grain makes every packet unlike every other, so
// that the checksum notices a swap; it spares the right and bottom edges, which others predict from.
func (c *coder) rawRow(samples []byte, tones []int8, grainy bool) {
	c.grain = c.grain*6364136223846793005 + 1442695040888963407
	grain := uint16(0)
	if grainy {
		grain = uint16(c.grain >> 49)
	}
	for i := range macroblockPixels {
		samples[i] = byte(128+toneStep*int(tones[i/cellPixels])) | byte(grain>>i&1)
	}
}
