package slicedata

// yieldEvery is how many macroblocks are read between two calls of Yield. The costliest take about 20 µs each.
const yieldEvery = 128

// neighbours is the macroblock that is being read, and those next to it (sections 6.4.9 to 6.4.12).
// Macroblocks of other slices are not neighbours.
type neighbours struct {
	recent         []macroblock // a ring of more than a row of pairs. Its length is a power of two
	number, column int          // the column is that of the next macroblock or pair

	this, left, above *macroblock

	// These are for pictures of pairs.
	bottom              bool           // this is the second of its pair
	mixed               bool           // the pair on the left is coded the other way, so its rows do not line up with ours
	leftPair, abovePair [2]*macroblock // top and bottom
}

func (n *neighbours) numbered(number int) *macroblock { return &n.recent[number&(len(n.recent)-1)] }

// enter moves to the next macroblock, which counts as skipped until it is read.
func (p *Parser) enter(number int) {
	if number%yieldEvery == 0 && p.Yield != nil {
		p.Yield()
	}
	p.number, p.this = number, p.numbered(number)
	if *p.this = (macroblock{}); p.pairs {
		p.enterInPair()
		return
	}
	p.left, p.above, p.mixed = &outside, &outside, false
	if p.advanceColumn() {
		p.left = p.numbered(number - 1)
	}
	if number-p.Columns >= p.first {
		p.above = p.numbered(number - p.Columns)
	}
}

// advanceColumn reports whether there is a neighbour on the left.
func (p *Parser) advanceColumn() bool {
	hasLeft := p.column > 0 && p.number > p.first
	if p.column++; p.column == p.Columns {
		p.column = 0
	}
	return hasLeft
}

func (p *Parser) enterInPair() {
	if p.bottom = p.number%2 == 1; p.bottom {
		p.codePair(p.numbered(p.number - 1).field)
		return
	}
	p.leftPair, p.abovePair = [2]*macroblock{&outside, &outside}, [2]*macroblock{&outside, &outside}
	field := false // until its flag is read, a pair is taken to be coded as its neighbour is (section 7.4.4)
	if above := p.number - 2*p.Columns; above >= p.first {
		p.abovePair = [2]*macroblock{p.numbered(above), p.numbered(above + 1)}
		field = p.abovePair[0].field
	}
	if p.advanceColumn() {
		p.leftPair = [2]*macroblock{p.numbered(p.number - 2), p.numbered(p.number - 1)}
		field = p.leftPair[0].field
	}
	p.codePair(field)
}

// codePair sets whether the pair is coded as two fields, and finds the neighbours that follow from that (table 6-4).
func (n *neighbours) codePair(field bool) {
	top := n.numbered(n.number &^ 1)
	top.field, n.this.field = field, field
	n.mixed = n.leftPair[0].field != field
	n.left = n.leftPair[one(n.bottom && !n.mixed)]
	switch {
	case n.bottom && !field:
		n.above = top
	case !n.bottom && field && n.abovePair[0].field:
		n.above = n.abovePair[0]
	default:
		n.above = n.abovePair[1]
	}
}

// leftOf returns the macroblock and the row of the block to the left of a block, in a plane of so many rows of blocks.
func (n *neighbours) leftOf(x, y, rows int) (*macroblock, int) {
	switch {
	case x > 0:
		return n.this, y
	case !n.mixed:
		return n.left, y
	case n.this.field:
		return n.leftPair[2*y/rows], 2 * y % rows
	case n.bottom:
		y += rows
	}
	return n.left, y / 2
}

// aboveOf returns the macroblock that holds the row of blocks above a row.
func (n *neighbours) aboveOf(y int) *macroblock {
	if y > 0 {
		return n.this
	}
	return n.above
}
