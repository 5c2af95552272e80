package slicedata

// Macroblock types, numbered as in a P slice (tables 7-11 and 7-13).
const (
	type8x8      = 3
	type8x8Ref0  = 4
	typeIntraNxN = 5
	typeIntra16  = 6 // the first of 24
	typeRaw      = 30
)

// category is a kind of block of coefficients (table 9-42).
type category uint8

const (
	lumaDC category = iota
	lumaAC
	luma4x4
	chromaDC
	chromaAC
	luma8x8
)

var blockSize = [...]int{16, 15, 16, 4, 15, 64}

// absent is the count of coefficients in a block that is outside the slice.
const absent = 0xff

// macroblock is what later codes depend on. Its zero value is one that was skipped.
type macroblock struct {
	coded, intra, intra16    bool // a raw one counts as both
	transform8x8, chromaMode bool
	pattern                  uint8          // a bit for each quarter of luma, and above them the chroma's
	dc                       [3]uint8       // coefficients, by plane
	counts                   [3][4][4]uint8 // by plane, row and column
	farther                  [2][2]bool     // the quarter's reference is not the first
	motion                   [4][4][2]uint8 // the size of the vector's difference
}

var outside, raw = filled(macroblock{pattern: 0x0f}, absent), filled(macroblock{coded: true, intra: true, intra16: true, pattern: 0x2f}, 16)

func filled(m macroblock, count uint8) macroblock {
	row := [4]uint8{count, count, count, count}
	for plane := range m.counts {
		m.dc[plane], m.counts[plane] = count, [4][4]uint8{row, row, row, row}
	}
	return m
}

// entropyCode reads the syntax elements of a macroblock. Places are columns and rows within it.
type entropyCode interface {
	macroblockType() int
	quarterType() int
	transformSize() bool
	intraMode()
	chromaMode() int
	reference(x, y int) int
	motion(x, y int) [2]uint8
	pattern() uint8
	quantiserChange(present bool)
	// block returns the number of coefficients, given those of the blocks to its left and above it.
	block(kind category, left, above uint8) uint8
	afterRaw()
}

// readMacroblock follows section 7.3.5.
func (p *Parser) readMacroblock() {
	const rawBits = 384 * 8
	m, kind := p.this, p.code.macroblockType()
	m.coded, m.intra, m.intra16 = true, kind >= typeIntraNxN, kind >= typeIntra16
	mayBe8x8 := false
	switch {
	case kind == typeRaw:
		p.align()
		*m, p.at = raw, p.at+rawBits
		p.code.afterRaw()
		return
	case m.intra16:
		m.pattern = uint8((kind-typeIntra16)/4%3<<4 | (kind-typeIntra16)/12*0x0f)
	case m.intra:
		blocks := 16
		if m.transform8x8 = p.transform8x8 && p.code.transformSize(); m.transform8x8 {
			blocks = 4
		}
		for range blocks {
			p.code.intraMode()
		}
	default:
		mayBe8x8 = p.readMotion(kind) && p.transform8x8
	}
	m.chromaMode = m.intra && p.code.chromaMode() != 0
	if !m.intra16 {
		if m.pattern = p.code.pattern(); mayBe8x8 && m.pattern&0x0f != 0 {
			m.transform8x8 = p.code.transformSize()
		}
	}
	p.code.quantiserChange(m.intra16 || m.pattern != 0)
	p.readLuma()
	p.readChroma()
}

// shapes are the widths and heights of partitions, by type, in halves of what is parted.
var shapes = [...][2]int{{2, 2}, {2, 1}, {1, 2}, {1, 1}, type8x8Ref0: {1, 1}}

// readMotion reports whether no partition is smaller than a quarter.
func (p *Parser) readMotion(kind int) (large bool) {
	m, width, height := p.this, shapes[kind][0], shapes[kind][1]
	var quarters [2][2]int
	for i := 0; i < 4 && kind >= type8x8; i++ {
		quarters[i/2][i%2] = p.code.quarterType()
	}
	for y := 0; y < 2 && p.references > 1 && kind != type8x8Ref0; y += height {
		for x := 0; x < 2; x += width {
			farther := p.within(p.code.reference(x, y), p.references-1) > 0
			m.farther[y][x], m.farther[y+height-1][x], m.farther[y][x+width-1], m.farther[y+height-1][x+width-1] = farther, farther, farther, farther
		}
	}
	for y := 0; y < 2; y += height {
		for x := 0; x < 2; x += width {
			shape := shapes[quarters[y][x]]
			p.readVectors(2*x, 2*y, 2*width, 2*height, width*shape[0], height*shape[1])
		}
	}
	return quarters == [2][2]int{}
}

// readVectors reads one for each part of a partition. All is counted in blocks.
func (p *Parser) readVectors(left, top, width, height, partWidth, partHeight int) {
	for y := top; y < top+height; y += partHeight {
		for x := left; x < left+width; x += partWidth {
			size := p.code.motion(x, y)
			for row := y; row < y+partHeight; row++ {
				for column := x; column < x+partWidth; column++ {
					p.this.motion[row][column] = size
				}
			}
		}
	}
}

// beside returns the macroblocks that hold what is to the left of a place, and above it.
func (p *Parser) beside(x, y int) (left, above *macroblock) {
	if left, above = p.this, p.this; x == 0 {
		left = p.left
	}
	if y == 0 {
		above = p.above
	}
	return left, above
}

// readBlock reads the block at a place in a plane whose last row and column are given.
func (p *Parser) readBlock(kind category, plane, x, y, last int) uint8 {
	left, above := p.beside(x, y)
	return p.code.block(kind, left.counts[plane][y][(x-1)&last], above.counts[plane][(y-1)&last][x])
}

func (p *Parser) readLuma() {
	m, kind := p.this, luma4x4
	switch {
	case m.intra16 && p.cabac:
		m.dc[0], kind = p.code.block(lumaDC, p.left.dc[0], p.above.dc[0]), lumaAC
	case m.intra16:
		m.dc[0], kind = p.readBlock(lumaDC, 0, 0, 0, 3), lumaAC
	}
	for quarter := range 4 {
		x, y, counts := quarter%2*2, quarter/2*2, &m.counts[0]
		switch {
		case m.pattern>>quarter&1 == 0:
		case m.transform8x8 && p.cabac:
			count := p.code.block(luma8x8, 0, 0)
			counts[y][x], counts[y][x+1], counts[y+1][x], counts[y+1][x+1] = count, count, count, count
		default:
			for i := range 4 {
				counts[y+i/2][x+i%2] = p.readBlock(kind, 0, x+i%2, y+i/2, 3)
			}
		}
	}
}

func (p *Parser) readChroma() {
	m := p.this
	for plane := 1; plane <= 2 && m.pattern>>4 > 0; plane++ {
		m.dc[plane] = p.code.block(chromaDC, p.left.dc[plane], p.above.dc[plane])
	}
	for plane := 1; plane <= 2 && m.pattern>>4 > 1; plane++ {
		for i := range 4 {
			m.counts[plane][i/2][i%2] = p.readBlock(chromaAC, plane, i%2, i/2, 1)
		}
	}
}
