package vp8

import "math/bits"

// boolReader is the arithmetic decoder of RFC 6386, section 7. Past the end it reads zeros.
type boolReader struct {
	data  []byte
	at    int    // the next byte
	value uint32 // has so many spare bits below the eight that are compared with the range
	spare int
	span  uint32
}

func newBoolReader(data []byte) boolReader { return boolReader{data: data, spare: -8, span: 255} }

// overran reports whether it has needed more than the zeros that an encoder may leave out at the end.
func (r *boolReader) overran() bool { return r.at > len(r.data)+2 }

// bool reads one whose odds of being false are so many in 256.
func (r *boolReader) bool(odds uint8) bool {
	if r.spare < 0 {
		if r.value <<= 8; r.at < len(r.data) {
			r.value |= uint32(r.data[r.at])
		}
		r.at, r.spare = r.at+1, r.spare+8
	}
	split := 1 + (r.span-1)*uint32(odds)>>8
	set := r.value>>r.spare >= split
	if set {
		r.span, r.value = r.span-split, r.value-split<<r.spare
	} else {
		r.span = split
	}
	shift := bits.LeadingZeros8(uint8(r.span))
	r.span, r.spare = r.span<<shift, r.spare-shift
	return set
}

func (r *boolReader) flag() bool { return r.bool(128) }

func (r *boolReader) number(width int) (n uint8) {
	for range width {
		if n <<= 1; r.flag() {
			n++
		}
	}
	return n
}

// update reads a flag, and if that is set a magnitude and a sign. Otherwise it returns the old value.
func (r *boolReader) update(old int8, width int) int8 {
	if !r.flag() {
		return old
	}
	n := int8(r.number(width))
	if r.flag() {
		return -n
	}
	return n
}

func (r *boolReader) tree(tree []int8, odds []uint8) int {
	for node := int8(0); ; {
		if r.bool(odds[node/2]) {
			node++
		}
		if node = tree[node]; node <= 0 {
			return int(-node)
		}
	}
}

// count reads a tree in which each node's first branch is a leaf, and returns how many second branches it took.
func (r *boolReader) count(odds []uint8) (n int) {
	for n < len(odds) && r.bool(odds[n]) {
		n++
	}
	return n
}
