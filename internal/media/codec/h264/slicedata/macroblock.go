package slicedata

// Macroblock types, numbered as in a P slice (tables 7-11 and 7-13). Those of table 7-14, for B slices, follow.
const (
	type8x8      = 3
	type8x8Ref0  = 4
	typeIntraNxN = 5
	typeIntra16  = 6 // the first of 24
	typeRaw      = 30
	typeDirect   = 31
	typeB8x8     = typeDirect + 22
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
	chroma422DC
)

var blockSize = [...]int{16, 15, 16, 4, 15, 64, 8}

// absent is the count of coefficients in a block that is outside the slice.
const absent = 0xff

// macroblock is what later codes depend on. Its zero value is one that was skipped.
type macroblock struct {
	coded, intra, intra16    bool // a raw one counts as both
	typed                    bool // it is coded, and not as B_Direct_16x16
	field                    bool // its pair is coded as two fields
	uniform                  bool // it is raw or outside the slice, so all its blocks have one count
	transform8x8, chromaMode bool
	pattern                  uint8             // a bit for each quarter of luma, and above them the chroma's
	dc                       [3]uint8          // coefficients, by plane
	counts                   [3][4][4]uint8    // by plane, row and column
	references               [2][2][2]uint8    // by list, and the quarter's row and column
	motion                   [2][4][4][2]uint8 // the size of the vector's difference, by list, row, column and axis
}

var (
	outside = filled(macroblock{pattern: 0x0f}, absent)
	raw     = filled(macroblock{coded: true, intra: true, intra16: true, typed: true, pattern: 0x2f}, 16)
)

func filled(m macroblock, count uint8) macroblock {
	row := [4]uint8{count, count, count, count}
	for plane := range m.counts {
		m.dc[plane], m.counts[plane] = count, [4][4]uint8{row, row, row, row}
	}
	m.uniform = true
	return m
}

// entropyCode reads the syntax elements of a macroblock. Places are columns and rows of blocks within it.
type entropyCode interface {
	fieldPair() bool
	macroblockType() int
	quarterType() int
	transformSize() bool
	intraMode()
	chromaMode() int
	reference(list, x, y, choices int) int
	motion(list, x, y int) [2]uint8
	pattern() uint8
	quantiserChange(present bool)
	// block returns the number of coefficients, given those of the blocks to its left and above it.
	// The set of contexts is zero but for the second and third planes of 4:4:4.
	block(kind category, set int, left, above uint8) uint8
	afterRaw()
}

// readMacroblock follows section 7.3.5, from the mb_field_decoding_flag before it.
func (p *Parser) readMacroblock() {
	if p.pairs && (!p.bottom || !p.numbered(p.number-1).coded) {
		p.codePair(p.code.fieldPair())
	}
	m, kind := p.this, p.code.macroblockType()
	m.coded, m.typed, m.intra = true, kind != typeDirect, kind >= typeIntraNxN && kind <= typeRaw
	m.intra16 = m.intra && kind >= typeIntra16
	mayBe8x8 := false
	switch {
	case kind == typeRaw:
		p.readRaw()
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
	m.chromaMode = m.intra && p.subsampled() && p.code.chromaMode() != 0
	if !m.intra16 {
		if m.pattern = p.code.pattern(); mayBe8x8 && m.pattern&0x0f != 0 {
			m.transform8x8 = p.code.transformSize()
		}
	}
	residual := m.intra16 || m.pattern != 0
	if p.code.quantiserChange(residual); residual {
		p.readResidual()
	}
}

func (p *Parser) readRaw() {
	const lumaSamples = 256
	chromaSamples := [...]int{Chroma420: 128, Chroma422: 256, Chroma444: 512}[p.Chroma]
	field := p.this.field
	*p.this = raw
	p.this.field = field
	p.align()
	p.at += lumaSamples*p.LumaDepth + chromaSamples*p.ChromaDepth
	p.code.afterRaw()
}

func (p *Parser) readResidual() {
	switch p.readFullPlane(0); p.Chroma {
	case Chroma420:
		p.readChroma(chromaDC, 2)
	case Chroma422:
		p.readChroma(chroma422DC, 4)
	case Chroma444:
		p.readFullPlane(1)
		p.readFullPlane(2)
	}
}

// countsBeside returns the counts of the blocks to the left of a block and above it, in a plane of so many columns and rows.
func (n *neighbours) countsBeside(plane, x, y, columns, rows int) (left, above uint8) {
	beside, row := n.leftOf(x, y, rows)
	return beside.counts[plane][row][(x-1)&(columns-1)], n.aboveOf(y).counts[plane][(y-1)&(rows-1)][x]
}

// readFullPlane reads luma, or a plane of 4:4:4 chroma.
func (p *Parser) readFullPlane(plane int) {
	m, kind := p.this, luma4x4
	if m.intra16 {
		left, above := p.left.dc[plane], p.above.dc[plane]
		if !p.cabac {
			left, above = p.countsBeside(plane, 0, 0, 4, 4)
		}
		m.dc[plane], kind = p.code.block(lumaDC, plane, left, above), lumaAC
	}
	for quarter := range 4 {
		x, y, counts := quarter%2*2, quarter/2*2, &m.counts[plane]
		switch {
		case m.pattern>>quarter&1 == 0:
		case m.transform8x8 && p.cabac:
			count := p.read8x8(plane, x, y)
			counts[y][x], counts[y][x+1], counts[y+1][x], counts[y+1][x+1] = count, count, count, count
		default:
			for i := range 4 {
				left, above := p.countsBeside(plane, x+i%2, y+i/2, 4, 4)
				counts[y+i/2][x+i%2] = p.code.block(kind, plane, left, above)
			}
		}
	}
}

// read8x8 reads a CABAC block of 64 coefficients. To it, a neighbour with the small transform counts as empty (section 9.3.3.1.1.9).
func (p *Parser) read8x8(plane, x, y int) uint8 {
	left, above := p.countsBeside(plane, x, y, 4, 4)
	if m, _ := p.leftOf(x, y, 4); !m.transform8x8 && !m.uniform {
		left = 0
	}
	if m := p.aboveOf(y); !m.transform8x8 && !m.uniform {
		above = 0
	}
	return p.code.block(luma8x8, plane, left, above)
}

func (p *Parser) readChroma(dc category, rows int) {
	m := p.this
	for plane := 1; plane <= 2 && m.pattern>>4 > 0; plane++ {
		m.dc[plane] = p.code.block(dc, 0, p.left.dc[plane], p.above.dc[plane])
	}
	for plane := 1; plane <= 2 && m.pattern>>4 > 1; plane++ {
		for i := range 2 * rows {
			left, above := p.countsBeside(plane, i%2, i/2, 2, rows)
			m.counts[plane][i/2][i%2] = p.code.block(chromaAC, 0, left, above)
		}
	}
}
