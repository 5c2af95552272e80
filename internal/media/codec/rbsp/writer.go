package rbsp

import "math/bits"

// Writer is the reverse of Reader. Its zero value is empty.
type Writer struct {
	data []byte
	left int // unwritten bits of the last byte
}

// Bits writes the last count bits of a value.
func (w *Writer) Bits(value uint32, count int) {
	for count--; count >= 0; count-- {
		if w.left == 0 {
			w.data, w.left = append(w.data, 0), 8
		}
		w.left--
		w.data[len(w.data)-1] |= byte(value>>count&1) << w.left
	}
}

// Unsigned writes an Exp-Golomb code for each value.
func (w *Writer) Unsigned(values ...uint32) {
	for _, value := range values {
		w.Bits(value+1, 2*bits.Len32(value+1)-1)
	}
}

// Copy writes a reader's next bits.
func (w *Writer) Copy(r *Reader, count int) {
	for range count {
		w.Bits(r.Bits(1), 1)
	}
}

// Unit writes the stop bit, and returns the Bytes.
func (w *Writer) Unit() []byte {
	w.Bits(1, 1)
	return w.Bytes()
}

// Bytes returns what has been written, with a 3 wherever zeros would look like a start code.
func (w *Writer) Bytes() (unit []byte) {
	for _, b := range w.data {
		if n := len(unit); n >= 2 && unit[n-2] == 0 && unit[n-1] == 0 && b <= 3 {
			unit = append(unit, 3)
		}
		unit = append(unit, b)
	}
	return unit
}
