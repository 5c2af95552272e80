package slicedata

import (
	"math/bits"
	"strconv"
	"strings"
)

// variableLength is CAVLC (section 9.2).
type variableLength struct{ *Parser }

// lookup finds a code word by its leading zeros, and by the bits after its first one.
type lookup [17][1 << lookupBits]struct{ length, value uint8 }

const lookupBits = 5

var (
	tokens, zeroCounts, runs              = lookups(tokenCodes), lookups(zerosCodes), lookups(runCodes)
	chromaZeroCounts, chroma422ZeroCounts = lookups(chromaZerosCodes), lookups(chroma422ZerosCodes)
)

func lookups(tables []string) []lookup {
	built := make([]lookup, len(tables))
	for i, table := range tables {
		for value, text := range strings.Fields(table) {
			code, err := strconv.ParseUint(text, 2, 16)
			for zeros := range built[i] {
				for rest := range built[i][zeros] {
					if next := uint64(1<<lookupBits|rest) << (63 - lookupBits) >> zeros; err == nil && next>>(64-len(text)) == code {
						built[i][zeros][rest].length, built[i][zeros][rest].value = uint8(len(text)), uint8(value)
					}
				}
			}
		}
	}
	return built
}

func (v variableLength) read(table *lookup) int {
	next := v.peek()
	zeros := min(bits.LeadingZeros64(next), len(table)-1)
	entry := table[zeros][next<<(zeros+1)>>(64-lookupBits)]
	v.at, v.failed = v.at+int(entry.length), v.failed || entry.length == 0
	return int(entry.value)
}

func (v variableLength) macroblockType() int {
	kind := v.unsigned()
	switch {
	case v.kind == sliceI:
		kind += typeIntraNxN
	case v.kind == sliceB && kind <= typeB8x8-typeDirect:
		return typeDirect + kind
	case v.kind == sliceB:
		kind += typeIntraNxN - (typeB8x8 - typeDirect + 1)
	}
	return v.within(kind, typeRaw)
}

func (v variableLength) quarterType() int    { return v.within(v.unsigned(), len(v.quarterTypes())-1) }
func (v variableLength) fieldPair() bool     { return v.flag() }
func (v variableLength) transformSize() bool { return v.flag() }
func (v variableLength) chromaMode() int     { return v.within(v.unsigned(), 3) }
func (v variableLength) afterRaw()           {}

func (v variableLength) intraMode() {
	if !v.flag() {
		v.at += 3
	}
}

func (v variableLength) reference(_, _, _, choices int) int {
	if choices == 2 {
		return 1 - v.bits(1)
	}
	return v.unsigned()
}

func (v variableLength) motion(_, _, _ int) (unused [2]uint8) {
	v.skip(2)
	return unused
}

func (v variableLength) pattern() uint8 {
	intra, inter := intraPatterns[:], interPatterns[:]
	if !v.subsampled() {
		intra, inter = intraLumaPatterns[:], interLumaPatterns[:]
	}
	code := v.within(v.unsigned(), len(inter)-1)
	if v.this.intra {
		return intra[code]
	}
	return inter[code]
}

func (v variableLength) quantiserChange(present bool) {
	if present {
		v.within(v.unsigned(), v.mostQuantiserCode())
	}
}

func (v variableLength) block(kind category, _ int, left, above uint8) uint8 {
	var near uint8
	switch {
	case left != absent && above != absent:
		near = (left + above + 1) / 2
	case left != absent || above != absent:
		near = min(left, above)
	}
	table, zeroTables := min(bits.Len8(near/2), 3), zeroCounts
	switch kind {
	case chromaDC:
		table, zeroTables = 4, chromaZeroCounts
	case chroma422DC:
		table, zeroTables = 5, chroma422ZeroCounts
	}
	token := v.read(&tokens[table])
	count := v.within(token/4, blockSize[kind])
	if count == 0 {
		return 0
	}
	if v.skipLevels(count, token%4); count < blockSize[kind] {
		zeros := v.within(v.read(&zeroTables[count-1]), blockSize[kind]-count)
		for i := 1; i < count && zeros > 0; i++ {
			zeros -= v.within(v.read(&runs[min(zeros, len(runs))-1]), zeros)
		}
	}
	return uint8(count)
}

// skipLevels follows section 9.2.2, as far as each level's size decides the next one's length.
func (v variableLength) skipLevels(count, ones int) {
	suffixBits := 0
	if count > 10 && ones < 3 {
		suffixBits = 1
	}
	v.at += ones
	for i := ones; i < count; i++ {
		prefix, size := v.zeros(), suffixBits
		switch {
		case prefix >= 15:
			size = prefix - 3
		case prefix == 14 && suffixBits == 0:
			size = 4
		}
		code := prefix<<suffixBits + v.bits(size)
		if i == ones && ones < 3 {
			code += 2
		}
		if suffixBits = max(suffixBits, 1); code/2+1 > 3<<(suffixBits-1) && suffixBits < 6 {
			suffixBits++
		}
	}
}
