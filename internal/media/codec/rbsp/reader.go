// Package rbsp reads the bits of NAL units, which H.264 and H.265 write alike.
package rbsp

// Reader reads the syntax elements of a NAL unit's body (H.264 section 7.2).
// Past the end it reads zeros and sets Failed, so callers check once, at the end.
type Reader struct {
	Data    []byte // what is still unread
	Offset  int    // how many bits have been read, without the bytes that are passed over
	current byte
	left    int // unread bits of current
	zeros   int // zero bytes just read
	Failed  bool
}

// Flag reads one bit.
func (r *Reader) Flag() bool { return r.Bits(1) == 1 }

// Bits reads count bits, and returns the last 32 of them.
func (r *Reader) Bits(count int) uint32 {
	var value uint32
	r.Offset += count
	for range count {
		if r.left == 0 {
			r.load()
		}
		r.left--
		value = value<<1 | uint32(r.current>>r.left&1)
	}
	return value
}

// load takes the next byte, passing over a 3 that only keeps zeros from looking like a start code.
func (r *Reader) load() {
	if r.zeros >= 2 && len(r.Data) > 0 && r.Data[0] == 3 {
		r.Data, r.zeros = r.Data[1:], 0
	}
	r.current, r.left = 0, 8
	if len(r.Data) == 0 {
		r.Failed = true
		return
	}
	r.current, r.Data = r.Data[0], r.Data[1:]
	if r.zeros++; r.current != 0 {
		r.zeros = 0
	}
}

// Unsigned reads an Exp-Golomb code. It also passes over a signed one, which is as long.
func (r *Reader) Unsigned() uint32 {
	zeros := 0
	for !r.Flag() {
		if zeros++; zeros == 32 {
			r.Failed = true
			return 0
		}
	}
	return 1<<zeros - 1 + r.Bits(zeros)
}

// Signed reads a signed Exp-Golomb code.
func (r *Reader) Signed() int {
	code := int(r.Unsigned())
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// Skip passes over count Exp-Golomb codes.
func (r *Reader) Skip(count uint32) {
	for ; count > 0 && !r.Failed; count-- {
		r.Unsigned()
	}
}
