package synth

import "math/bits"

// bitWriter writes NAL units, start-code escapes included (H.264 section 7.4.1).
type bitWriter struct {
	out     []byte
	pending uint64
	count   int // bits in pending, under 8 between calls
	zeros   int // zero bytes at the end of out
}

// put writes the low width bits of value; width is at most 56.
func (w *bitWriter) put(value, width int) {
	w.pending = w.pending<<width | uint64(value)
	for w.count += width; w.count >= 8; w.count -= 8 {
		b := byte(w.pending >> (w.count - 8))
		if w.zeros == 2 && b <= 3 {
			w.out, w.zeros = append(w.out, 3), 0
		}
		w.out = append(w.out, b)
		if b == 0 {
			w.zeros++
		} else {
			w.zeros = 0
		}
	}
}

// unsigned writes Exp-Golomb codes, ue(v).
func (w *bitWriter) unsigned(values ...int) {
	for _, value := range values {
		w.put(value+1, 2*bits.Len(uint(value+1))-1)
	}
}

// signed writes a signed Exp-Golomb code, se(v).
func (w *bitWriter) signed(value int) {
	if value > 0 {
		w.unsigned(2*value - 1)
	} else {
		w.unsigned(-2 * value)
	}
}

// raw pads to a byte boundary and copies b, none of whose bytes may be below 4.
func (w *bitWriter) raw(b []byte) {
	w.put(0, -w.count&7)
	w.out, w.zeros = append(w.out, b...), 0
}

// begin starts a unit and returns its offset, for end.
func (w *bitWriter) begin(importance, kind int) int {
	start := len(w.out)
	w.put(importance<<5|kind, 8)
	return start
}

// end closes the unit that began at start, and returns it.
func (w *bitWriter) end(start int) []byte {
	w.put(1, 1)
	w.put(0, -w.count&7)
	return w.out[start:len(w.out):len(w.out)]
}
