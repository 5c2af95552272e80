package h264

import (
	"bytes"
	"slices"
)

// A picture is disposable if a decoder that never gets it is in the same state at the next picture. See journal/disposable-frames.md.
//
//   - With nal_ref_idc 0 it is not kept for reference, and marks no other picture (section 8.2.5).
//   - If its frame_num is the one that was due, it opens no gap, for which a decoder would invent references (8.2.5.2).
//     The next picture then has the same number, so that one sees any wrap that it would have seen (8.2.1.2 and 8.2.1.3).
//     Some encoders give it another, and ffmpeg plays that. So the encoder must have been seen to repeat the number.
//     Picture order of type 0 counts from reference pictures alone (8.2.1.1).
//   - A field is no picture by itself, since the decoder pairs it with the next.
//   - Parameter sets outlast the picture that brings them, and most SEI is meant for the viewer.
//
// The Recutter checks the numbers and the parameter sets, and holdsOnlyItsPicture the rest.

// SEI messages (annex D) that say nothing beyond their own picture, or may not.
const (
	seiPictureTiming  = 1
	seiFiller         = 3
	seiRegisteredData = 4
)

// captionsPrefix begins ATSC A/53 captions: the codes of the country and of ATSC, its identifier, and the type of cc_data.
var captionsPrefix = []byte("\xb5\x00\x31GA94\x03")

// holdsOnlyItsPicture reports whether a frame's units are the slices of one picture with a given nal_ref_idc, and nothing beside them that a viewer would miss.
func holdsOnlyItsPicture(units [][]byte, set sequenceSet, priority byte) bool {
	var number uint32
	leading := leadingSlice(units)
	for i, unit := range units {
		switch unit[0] & typeMask {
		case typeSlice:
			if unit[0]&priorityMask != priority {
				return false
			}
			header, err := parseSliceHeader(unit)
			own, whole := header.wholeFrame(set)
			if i == leading {
				number = own
			}
			if err != nil || !whole || own != number {
				return false
			}
		case typeSEI:
			if _, whole := parseSEI(unit); !whole || !EachMessage(unit, saysNothing) {
				return false
			}
		case typePrefix, typeFiller:
		default:
			return false
		}
	}
	return leading >= 0
}

// saysNothing reports whether an SEI message is of no use without its picture.
func saysNothing(kind int, payload []byte) bool {
	return kind == seiPictureTiming || kind == seiFiller || kind == seiRegisteredData && isCaptionPadding(payload)
}

// isCaptionPadding reports whether registered data is captions without text or commands. An encoder with captions has those in most frames.
func isCaptionPadding(payload []byte) bool {
	const (
		headerSize, entrySize = 2, 3
		countMask             = 0x1f
		validBit, serviceBit  = 0x04, 0x02 // in an entry's first byte. The second marks CEA-708, whose valid bytes all count
		parityBit             = 0x80
	)
	data, ok := bytes.CutPrefix(payload, captionsPrefix)
	if !ok || len(data) < headerSize {
		return false
	}
	size, entries := entrySize*int(data[0]&countMask), data[headerSize:]
	if size > len(entries) || len(bytes.TrimLeft(entries[size:], "\xff")) > 0 { // only marker bits may follow
		return false
	}
	for entry := range slices.Chunk(entries[:size], entrySize) {
		if entry[0]&validBit != 0 && (entry[0]&serviceBit != 0 || (entry[1]|entry[2])&^parityBit != 0) {
			return false
		}
	}
	return true
}
