package slicedata

// The first context of each syntax element (table 9-34).
const (
	atIntraType     = 3
	atSkip          = 11
	atType          = 14
	atTypeSuffix    = 17
	atQuarterType   = 21
	atSkipB         = 24
	atTypeB         = 27
	atTypeSuffixB   = 32
	atQuarterTypeB  = 36
	atMotionX       = 40
	atMotionY       = 47
	atReference     = 54
	atQuantiser     = 60
	atChromaMode    = 64
	atIntraMode     = 68
	atFieldPair     = 70
	atLumaPattern   = 73
	atChromaPattern = 77
	atTransformSize = 399
)

// blockContexts are those of a block's elements, by its category (table 9-40). The pairs are for frames and for fields.
var blockContexts = [...]struct {
	coded, level      int
	significant, last [2]int
	// These give what each scanning position adds to the two above.
	significantStep [2]*[63]uint8
	lastStep        *[63]uint8
}{
	lumaDC:      {85, 227, [2]int{105, 277}, [2]int{166, 338}, [2]*[63]uint8{&rising, &rising}, &rising},
	lumaAC:      {89, 237, [2]int{120, 292}, [2]int{181, 353}, [2]*[63]uint8{&rising, &rising}, &rising},
	luma4x4:     {93, 247, [2]int{134, 306}, [2]int{195, 367}, [2]*[63]uint8{&rising, &rising}, &rising},
	chromaDC:    {97, 257, [2]int{149, 321}, [2]int{210, 382}, [2]*[63]uint8{&rising, &rising}, &rising},
	chromaAC:    {101, 266, [2]int{152, 324}, [2]int{213, 385}, [2]*[63]uint8{&rising, &rising}, &rising},
	luma8x8:     {460, 426, [2]int{402, 436}, [2]int{417, 451}, [2]*[63]uint8{&significant8x8, &fieldSignificant8x8}, &last8x8},
	chroma422DC: {97, 257, [2]int{149, 321}, [2]int{210, 382}, [2]*[63]uint8{&risingInTwos, &risingInTwos}, &risingInTwos},
}

var rising, risingInTwos = [63]uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}, [63]uint8{0, 0, 1, 1, 2, 2, 2}

// arithmetic is CABAC (section 9.3).
type arithmetic struct {
	*Parser
	engine  engine
	states  [3][contexts]uint8 // by set of contexts
	changed bool               // the last macroblock changed the quantiser
}

func (a *arithmetic) begin(p *Parser) *arithmetic {
	a.Parser = p
	for i, start := range &contextStarts[p.contextsSet] {
		if state := min(max(int(start[0])*max(p.quantiser, 0)>>4+int(start[1]), 1), 126); state <= 63 {
			a.states[0][i] = uint8(2 * (63 - state))
		} else {
			a.states[0][i] = uint8(2*(state-64) + 1)
		}
	}
	a.states[1], a.states[2] = a.states[0], a.states[0]
	a.align()
	a.afterRaw()
	return a
}

func (a *arithmetic) afterRaw() {
	a.engine, a.changed = engine{width: 510, offset: int64(a.within(a.bits(9), 509))}, false
}

// position returns how many bits the standard's decoder would have read.
func (a *arithmetic) position() int { return a.at - int(a.engine.ahead) }

// bin reads one decision.
func (a *arithmetic) bin(context int) (value int) {
	a.engine, value = a.engine.filled(&a.reader).decide(&a.states[0][context])
	return value
}

func (a *arithmetic) bypass() (value int) {
	a.engine, value = a.engine.filled(&a.reader).bypass()
	return value
}

// terminates reads the decision that ends a slice, or comes before raw samples.
func (a *arithmetic) terminates() bool {
	e := a.engine.filled(&a.reader)
	if e.width -= 2; e.offset >= e.width<<e.ahead {
		a.at, a.engine.ahead = a.at-int(e.ahead), 0
		return true
	}
	if e.width < 256 {
		e.width, e.ahead = 2*e.width, e.ahead-1
	}
	a.engine = e
	return false
}

// unary counts ones, up to most. After the first, their contexts rise from second to last.
func (a *arithmetic) unary(first, second, last, most int) (ones int) {
	for context := first; ones < most && a.bin(context) == 1; ones++ {
		context = min(second+ones, last)
	}
	return ones
}

// escaped reads an Exp-Golomb code of the given order.
func (a *arithmetic) escaped(order int) (value int) {
	const longest = 24
	for ; order < longest && a.bypass() == 1; order++ {
		value += 1 << order
	}
	for order--; order >= 0; order-- {
		value += a.bypass() << order
	}
	return value
}

func (a *arithmetic) skipped() bool {
	base := atSkip
	if a.kind == sliceB {
		base = atSkipB
	}
	skipped := a.bin(base+one(a.left.coded)+one(a.above.coded)) == 1
	a.changed = a.changed && !skipped
	return skipped
}

func (a *arithmetic) fieldPair() bool {
	return a.bin(atFieldPair+one(a.leftPair[0].field)+one(a.abovePair[0].field)) == 1
}

func (a *arithmetic) macroblockType() int {
	switch {
	case a.kind == sliceI:
		return a.intraType(atIntraType+one(a.left.intra16)+one(a.above.intra16), atIntraType, [...]int{3, 4, 5, 6, 7})
	case a.kind == sliceB:
		return a.bidirectionalType()
	case a.bin(atType) == 1:
		return a.intraSuffix(atTypeSuffix)
	case a.bin(atType+1) == 0:
		return type8x8 * a.bin(atType+2)
	}
	return 2 - a.bin(atType+3)
}

// bidirectionalType follows table 9-37(b).
func (a *arithmetic) bidirectionalType() int {
	const later = atTypeB + 5
	switch {
	case a.bin(atTypeB+one(a.left.typed)+one(a.above.typed)) == 0:
		return typeDirect
	case a.bin(atTypeB+3) == 0:
		return typeDirect + 1 + a.bin(later)
	}
	switch code := 8*a.bin(atTypeB+4) + 4*a.bin(later) + 2*a.bin(later) + a.bin(later); {
	case code < 8:
		return typeDirect + 3 + code
	case code == 13:
		return a.intraSuffix(atTypeSuffixB)
	case code == 14:
		return typeDirect + 11
	case code == 15:
		return typeB8x8
	default:
		return typeDirect + 2*code - 4 + a.bin(later)
	}
}

func (a *arithmetic) intraSuffix(base int) int {
	return a.intraType(base, base, [...]int{1, 2, 2, 3, 3})
}

// intraType takes the context of its first bin, and those of the later ones from a base (table 9-39).
func (a *arithmetic) intraType(first, base int, later [5]int) int {
	switch {
	case a.bin(first) == 0:
		return typeIntraNxN
	case a.terminates():
		return typeRaw
	}
	luma := a.bin(base + later[0])
	chroma := a.unary(base+later[1], base+later[2], base+later[2], 2)
	return typeIntra16 + 12*luma + 4*chroma + 2*a.bin(base+later[3]) + a.bin(base+later[4])
}

func (a *arithmetic) quarterType() int {
	switch {
	case a.kind == sliceB:
		return a.bidirectionalQuarterType()
	case a.bin(atQuarterType) == 1:
		return 0
	case a.bin(atQuarterType+1) == 0:
		return 1
	}
	return 3 - a.bin(atQuarterType+2)
}

// bidirectionalQuarterType follows table 9-38.
func (a *arithmetic) bidirectionalQuarterType() int {
	const later = atQuarterTypeB + 3
	switch {
	case a.bin(atQuarterTypeB) == 0:
		return 0
	case a.bin(atQuarterTypeB+1) == 0:
		return 1 + a.bin(later)
	case a.bin(atQuarterTypeB+2) == 0:
		return 3 + 2*a.bin(later) + a.bin(later)
	case a.bin(later) == 0:
		return 7 + 2*a.bin(later) + a.bin(later)
	}
	return 11 + a.bin(later)
}

func (a *arithmetic) transformSize() bool {
	return a.bin(atTransformSize+one(a.left.transform8x8)+one(a.above.transform8x8)) == 1
}

func (a *arithmetic) intraMode() {
	if a.bin(atIntraMode) == 0 {
		for range 3 {
			a.bin(atIntraMode + 1)
		}
	}
}

func (a *arithmetic) chromaMode() int {
	return a.unary(atChromaMode+one(a.left.chromaMode)+one(a.above.chromaMode), atChromaMode+3, atChromaMode+3, 3)
}

func (a *arithmetic) reference(list, x, y, choices int) int {
	// To a frame, both fields of a neighbour's first reference count as the first.
	later := func(m *macroblock, row, column int) int {
		return one(int(m.references[list][row/2][column/2]) > one(m.field && !a.this.field))
	}
	left, row := a.leftOf(x, y, 4)
	return a.unary(atReference+later(left, row, (x-1)&3)+2*later(a.aboveOf(y), (y-1)&3, x), atReference+4, atReference+5, choices)
}

func (a *arithmetic) motion(list, x, y int) (size [2]uint8) {
	const escape, ample = 9, 70
	left, row := a.leftOf(x, y, 4)
	above := a.aboveOf(y)
	beside, over := left.motion[list][row][(x-1)&3], above.motion[list][(y-1)&3][x]
	if a.pairs { // a field's rows are twice as far apart as a frame's
		beside[1], over[1] = beside[1]<<one(left.field)>>one(a.this.field), over[1]<<one(above.field)>>one(a.this.field)
	}
	for axis, base := range [...]int{atMotionX, atMotionY} {
		near := int(beside[axis]) + int(over[axis])
		value := a.unary(base+one(near > 2)+one(near > 32), base+3, base+6, escape)
		if value == escape {
			value += a.escaped(3)
		}
		if size[axis] = uint8(min(value, ample)); value > 0 {
			a.bypass() // the sign
		}
	}
	return size
}

func (a *arithmetic) pattern() uint8 {
	for quarter := range 4 {
		x, y := quarter%2, quarter/2
		left, row := a.leftOf(x, 2*y, 4)
		context := atLumaPattern + int(^left.pattern>>(row&2+1-x)&1) + 2*int(^a.aboveOf(y).pattern>>(quarter^2)&1)
		a.this.pattern |= uint8(a.bin(context)) << quarter
	}
	if !a.subsampled() {
		return a.this.pattern
	}
	left, above := a.left.pattern>>4, a.above.pattern>>4
	second := atChromaPattern + 4 + one(left > 1) + 2*one(above > 1)
	return a.this.pattern | uint8(a.unary(atChromaPattern+one(left > 0)+2*one(above > 0), second, second, 2))<<4
}

func (a *arithmetic) quantiserChange(present bool) {
	most := a.mostQuantiserCode()
	a.changed = present && a.within(a.unary(atQuantiser+one(a.changed), atQuantiser+2, atQuantiser+3, most+1), most) > 0
}

func (a *arithmetic) block(kind category, set int, left, above uint8) uint8 {
	at, states, e, r := &blockContexts[kind], &a.states[set], a.engine, &a.reader
	var bin int
	if kind != luma8x8 || a.Chroma == Chroma444 {
		filled := func(count uint8) int { return one(count != 0 && (count != absent || a.this.intra)) }
		if e, bin = e.filled(r).decide(&states[at.coded+filled(left)+2*filled(above)]); bin == 0 {
			a.engine = e
			return 0
		}
	}
	count, field := 1, one(a.field || a.this.field) // the count begins with the last
	significant, last := states[at.significant[field]:], states[at.last[field]:]
	for i, step := range at.significantStep[field][:blockSize[kind]-1] {
		if e, bin = e.filled(r).decide(&significant[step]); bin == 0 {
			continue
		}
		if e, bin = e.decide(&last[at.lastStep[i]]); bin == 1 {
			break
		}
		count++
	}
	a.engine = e
	a.skipLevels(count, states[at.level:], 4-one(kind == chromaDC || kind == chroma422DC))
	return uint8(count)
}

// skipLevels reads the sizes and signs of a block's coefficients. Their contexts follow how many have been one, and how many greater, up to mostGreater.
func (a *arithmetic) skipLevels(count int, states []uint8, mostGreater int) {
	const escape = 14
	e, r := a.engine, &a.reader
	for ones, greater, bin := 0, 0, 0; ones+greater < count; e, _ = e.bypass() {
		if e, bin = e.filled(r).decide(&states[one(greater == 0)*min(1+ones, 4)]); bin == 0 {
			ones++
			continue
		}
		for size := 1; size < escape && bin == 1; size++ {
			e, bin = e.filled(r).decide(&states[5+min(greater, mostGreater)])
		}
		if greater++; bin == 1 {
			a.engine = e
			a.escaped(0)
			e = a.engine
		}
	}
	a.engine = e
}
