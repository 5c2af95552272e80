package slicedata

import "math/bits"

// The first context of each syntax element (table 9-34).
const (
	atIntraType     = 3
	atSkip          = 11
	atType          = 14
	atTypeSuffix    = 17
	atQuarterType   = 21
	atMotionX       = 40
	atMotionY       = 47
	atReference     = 54
	atQuantiser     = 60
	atChromaMode    = 64
	atIntraMode     = 68
	atLumaPattern   = 73
	atChromaPattern = 77
	atTransformSize = 399
)

// blockContexts are those of a block's elements, by its category (table 9-40).
var blockContexts = [...]struct{ coded, significant, last, level int }{
	{85, 105, 166, 227}, {89, 120, 181, 237}, {93, 134, 195, 247}, {97, 149, 210, 257}, {101, 152, 213, 266}, {0, 402, 417, 426},
}

// arithmetic is CABAC (section 9.3).
type arithmetic struct {
	*Parser
	width, offset int
	states        [contexts]uint8 // twice the probability state, plus the likelier value
	changed       bool            // the last macroblock changed the quantiser
}

func (a *arithmetic) begin(p *Parser) *arithmetic {
	a.Parser = p
	for i, start := range &contextStarts[p.contextsSet] {
		if state := min(max(int(start[0])*p.quantiser>>4+int(start[1]), 1), 126); state <= 63 {
			a.states[i] = uint8(2 * (63 - state))
		} else {
			a.states[i] = uint8(2*(state-64) + 1)
		}
	}
	a.align()
	a.afterRaw()
	return a
}

func (a *arithmetic) afterRaw() { a.width, a.offset, a.changed = 510, a.within(a.bits(9), 509), false }

// bin reads one decision.
func (a *arithmetic) bin(context int) int {
	const surest = 2 * 62
	a.decisions++
	state := a.states[context]
	value, less := state&1, int(lessLikelyRange[state>>1&63][a.width>>6&3])
	if a.width -= less; a.offset < a.width {
		if state < surest {
			a.states[context] += 2
		}
	} else {
		a.offset, a.width = a.offset-a.width, less
		if a.states[context] = 2*afterLessLikely[state>>1&63] + value; state < 2 {
			a.states[context] ^= 1
		}
		value ^= 1
	}
	if a.width < 256 {
		a.widen()
	}
	return int(value)
}

func (a *arithmetic) widen() {
	shift := 9 - bits.Len(uint(a.width))
	a.width, a.offset = a.width<<shift, a.offset<<shift|a.bits(shift)
}

func (a *arithmetic) bypass() int {
	if a.offset = a.offset<<1 | a.bits(1); a.offset < a.width {
		return 0
	}
	a.offset -= a.width
	return 1
}

// terminates reads the decision that ends a slice, or comes before raw samples.
func (a *arithmetic) terminates() bool {
	if a.width -= 2; a.offset >= a.width {
		return true
	}
	a.widen()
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

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (a *arithmetic) skipped() bool {
	skipped := a.bin(atSkip+one(a.left.coded)+one(a.above.coded)) == 1
	a.changed = a.changed && !skipped
	return skipped
}

func (a *arithmetic) macroblockType() int {
	switch {
	case !a.predicted:
		return a.intraType(atIntraType+one(a.left.intra16)+one(a.above.intra16), atIntraType, [...]int{3, 4, 5, 6, 7})
	case a.bin(atType) == 1:
		return a.intraType(atTypeSuffix, atTypeSuffix, [...]int{1, 2, 2, 3, 3})
	case a.bin(atType+1) == 0:
		return type8x8 * a.bin(atType+2)
	}
	return 2 - a.bin(atType+3)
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
	case a.bin(atQuarterType) == 1:
		return 0
	case a.bin(atQuarterType+1) == 0:
		return 1
	}
	return 3 - a.bin(atQuarterType+2)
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

func (a *arithmetic) reference(x, y int) int {
	left, above := a.beside(x, y)
	return a.unary(atReference+one(left.farther[y][1-x])+2*one(above.farther[1-y][x]), atReference+4, atReference+5, a.references)
}

func (a *arithmetic) motion(x, y int) (size [2]uint8) {
	const escape, ample = 9, 64
	left, above := a.beside(x, y)
	for axis, base := range [...]int{atMotionX, atMotionY} {
		near := left.motion[y][(x-1)&3][axis] + above.motion[(y-1)&3][x][axis]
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
		left, above := a.beside(quarter%2, quarter/2)
		context := atLumaPattern + int(^left.pattern>>(quarter^1)&1) + 2*int(^above.pattern>>(quarter^2)&1)
		a.this.pattern |= uint8(a.bin(context)) << quarter
	}
	left, above := a.left.pattern>>4, a.above.pattern>>4
	second := atChromaPattern + 4 + one(left > 1) + 2*one(above > 1)
	return a.this.pattern | uint8(a.unary(atChromaPattern+one(left > 0)+2*one(above > 0), second, second, 2))<<4
}

func (a *arithmetic) quantiserChange(present bool) {
	a.changed = present && a.within(a.unary(atQuantiser+one(a.changed), atQuantiser+2, atQuantiser+3, mostQuantiserCode+1), mostQuantiserCode) > 0
}

func (a *arithmetic) block(kind category, left, above uint8) uint8 {
	at := &blockContexts[kind]
	filled := func(count uint8) int { return one(count != 0 && (count != absent || a.this.intra)) }
	if kind != luma8x8 && a.bin(at.coded+filled(left)+2*filled(above)) == 0 {
		return 0
	}
	count := 1 // the last
	for i := range blockSize[kind] - 1 {
		significant, last := i, i
		if kind == luma8x8 {
			significant, last = int(significant8x8[i]), int(last8x8[i])
		}
		if a.bin(at.significant+significant) == 0 {
			continue
		}
		if a.bin(at.last+last) == 1 {
			break
		}
		count++
	}
	const escape = 14
	for ones, greater := 0, 0; ones+greater < count; a.bypass() { // which reads the sign
		first, later := at.level+one(greater == 0)*min(1+ones, 4), at.level+5+min(greater, 4-one(kind == chromaDC))
		switch a.unary(first, later, later, escape) {
		case 0:
			ones++
		case escape:
			a.escaped(0)
			fallthrough
		default:
			greater++
		}
	}
	return uint8(count)
}
