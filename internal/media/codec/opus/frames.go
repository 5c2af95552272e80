package opus

import "slices"

// ShortestFrame is 2.5 ms, in samples. Every packet's length is a multiple of it.
const ShortestFrame = 120

// A packet's first byte ends in a code for its number of frames (RFC 6716, section 3.2).
const (
	codeMask = 3

	oneFrame, twoEqualFrames, twoFrames, countedFrames = 0, 1, 2, 3

	// These are in the second byte of a packet of counted frames.
	variableBit, paddedBit, countMask = 0x80, 0x40, 0x3f
)

// frameSamples is table 2 of RFC 6716, by the top five bits of a packet's first byte.
var frameSamples = [32]int{
	480, 960, 1920, 2880, 480, 960, 1920, 2880, 480, 960, 1920, 2880, 480, 960, 480, 960,
	120, 240, 480, 960, 120, 240, 480, 960, 120, 240, 480, 960, 120, 240, 480, 960,
}

// Samples returns a packet's length at 48 kHz, or zero if it is too short to say.
func Samples(packet []byte) int {
	if len(packet) == 0 {
		return 0
	}
	return frameCount(packet) * frameSamples[packet[0]>>3]
}

func frameCount(packet []byte) int {
	switch code := packet[0] & codeMask; {
	case code == oneFrame:
		return 1
	case code == twoEqualFrames, code == twoFrames:
		return 2
	case len(packet) > 1:
		return int(packet[1] & countMask)
	}
	return 0
}

// Fit returns a packet as it is, if it has at most limit bytes or is malformed.
// Otherwise it returns a packet for each of its frames, without padding. They decode to the same samples.
func Fit(packet []byte, limit int) [][]byte {
	if len(packet) > max(limit, 2) {
		if parts := separate(packet); parts != nil {
			return parts
		}
	}
	return [][]byte{packet}
}

// separate returns nil for a malformed packet.
func separate(packet []byte) (parts [][]byte) {
	rest, variable, padded := packet[1:], packet[0]&codeMask == twoFrames, false
	overrun := false
	next := func() (value int) {
		if overrun = overrun || len(rest) == 0; !overrun {
			value, rest = int(rest[0]), rest[1:]
		}
		return value
	}
	if packet[0]&codeMask == countedFrames {
		flags := next()
		variable, padded = flags&variableBit != 0, flags&paddedBit != 0
	}
	const morePadding, longSize = 255, 252
	taken := 0 // bytes of padding, and of the frames whose sizes are stated
	for padded {
		size := next()
		taken, padded = taken+min(size, morePadding-1), size == morePadding
	}
	var sizes []int
	for variable && len(sizes) < frameCount(packet)-1 {
		size := next()
		if size >= longSize {
			size += 4 * next()
		}
		sizes, taken = append(sizes, size), taken+size
	}
	others, left := frameCount(packet)-len(sizes), len(rest)-taken
	if overrun || others == 0 || left < 0 || left%others != 0 {
		return nil
	}
	for _, size := range append(sizes, slices.Repeat([]int{left / others}, others)...) {
		parts, rest = append(parts, slices.Concat([]byte{packet[0] &^ codeMask}, rest[:size])), rest[size:]
	}
	return parts
}
