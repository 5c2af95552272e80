package slicedata

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// reader reads a whole unit, from which the escapes have been taken. Past the end it reads zeros.
type reader struct {
	data    []byte // with room to load a word at its last byte
	at, end int    // in bits. The stop bit is at end
	failed  bool
}

const word = 8 // bytes

func (r *reader) load(body []byte) {
	data := r.data[:0]
	for {
		before, after, found := bytes.Cut(body, []byte{0, 0, 3})
		if data, body = append(data, before...), after; !found {
			break
		}
		data = append(data, 0, 0)
	}
	data = bytes.TrimRight(data, "\x00")
	*r = reader{data: append(data, make([]byte, word)...), failed: len(data) == 0}
	if len(data) > 0 {
		r.end = 8*len(data) - 1 - bits.TrailingZeros8(data[len(data)-1])
	}
}

// peek returns at least the next 57 bits, at the top of a word.
func (r *reader) peek() uint64 {
	if r.at>>3+word > len(r.data) {
		return 0
	}
	return binary.BigEndian.Uint64(r.data[r.at>>3:]) << (r.at & 7)
}

func (r *reader) bits(count int) int {
	value := r.peek() >> (64 - count)
	r.at += count
	return int(value)
}

func (r *reader) flag() bool { return r.bits(1) == 1 }

// zeros reads up to a one, and counts the zeros before it.
func (r *reader) zeros() int {
	const most = 28
	count := r.within(bits.LeadingZeros64(r.peek()), most)
	r.at += count + 1
	return count
}

// unsigned reads an Exp-Golomb code. It also passes over a signed one, which is as long.
func (r *reader) unsigned() int {
	zeros := r.zeros()
	return 1<<zeros - 1 + r.bits(zeros)
}

func (r *reader) signed() int {
	code := r.unsigned()
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// skip passes over count Exp-Golomb codes.
func (r *reader) skip(count int) {
	for range count {
		r.unsigned()
	}
}

func (r *reader) align() { r.at = (r.at + 7) &^ 7 }

// within returns a value that lies from zero to most. For any other it fails, and returns zero.
func (r *reader) within(value, most int) int {
	if value < 0 || value > most {
		r.failed = true
		return 0
	}
	return value
}
