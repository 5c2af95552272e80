// Package h265 is the H.265 payload format (RFC 7798), without decoding order numbers. See journal/h265.md.
package h265

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"spillway.example/spillway/internal/media/codec/cut"
)

// NAL unit types (H.265 table 7-1, RFC 7798 section 4.4).
const (
	lastNonReference  = 14 // the even types up to this one are no reference for their own sub-layer
	firstKey, lastKey = 16, 21
	typeIDR, lastIDR  = 19, 20
	typeVPS           = 32
	typeSPS           = 33
	typePPS           = 34
	typeDelimiter     = 35
	typeFiller        = 38
	typeSEI           = 39
	typeSuffixSEI     = 40
	typeAggregate     = 48
	typeFragment      = 49
	typePACI          = 50 // the last of the payload format's own
	typeDolbyVision   = 62
)

const (
	headerBytes  = 2
	lengthBytes  = 2 // before each unit of an aggregate
	forbiddenBit = 0x80
	typeBits     = 0x7e
	// These are in a fragment's third byte.
	firstPiece, lastPiece, pieceType = 0x80, 0x40, 0x3f
)

var (
	startCode = []byte{0, 0, 0, 1}

	errMalformed = errors.New("h265: malformed payload")
)

func typeOf(unit []byte) byte { return unit[0] & typeBits >> 1 }

// temporalID is -1 in a malformed unit.
func temporalID(unit []byte) int { return int(unit[1]&7) - 1 }

func isSlice(kind byte) bool { return kind < typeVPS }

func isKey(kind byte) bool { return kind >= firstKey && kind <= lastKey }

func isIDR(kind byte) bool { return kind >= typeIDR && kind <= lastIDR }

// IsKeySlice reports whether a unit is part of a picture for random access.
func IsKeySlice(unit []byte) bool { return wellFormed(unit) && isKey(typeOf(unit)) }

func isParameterSet(kind byte) bool { return kind >= typeVPS && kind <= typePPS }

// isFirst reads first_slice_segment_in_pic_flag, given what follows a slice's NAL header.
func isFirst(body []byte) bool { return len(body) > 0 && body[0]&0x80 != 0 }

func wellFormed(unit []byte) bool {
	return len(unit) >= headerBytes && unit[0]&forbiddenBit == 0 && temporalID(unit) >= 0
}

// Format implements codec.Format.
type Format struct{}

// starts yields the type of each unit that starts in a payload, with the bytes after its header.
func starts(payload []byte) iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		switch {
		case len(payload) < headerBytes:
		case typeOf(payload) == typeFragment:
			if len(payload) > headerBytes && payload[headerBytes]&firstPiece != 0 {
				yield(payload[headerBytes]&pieceType, payload[headerBytes+1:])
			}
		case typeOf(payload) == typeAggregate:
			unit, rest := nextAggregated(payload[headerBytes:])
			for unit != nil && yield(typeOf(unit), unit[headerBytes:]) {
				unit, rest = nextAggregated(rest)
			}
		default:
			yield(typeOf(payload), payload[headerBytes:])
		}
	}
}

// nextAggregated splits off one unit behind its length. The unit is nil if there is no whole one.
func nextAggregated(b []byte) (unit, rest []byte) {
	if len(b) < lengthBytes {
		return nil, b
	}
	end := lengthBytes + int(binary.BigEndian.Uint16(b))
	if end < lengthBytes+headerBytes || end > len(b) {
		return nil, b
	}
	return b[lengthBytes:end], b[end:]
}

// leadingSlice finds the first slice that starts in some payloads.
func leadingSlice(payloads ...[]byte) (kind byte, first, found bool) {
	for _, payload := range payloads {
		for kind, body := range starts(payload) {
			if isSlice(kind) {
				return kind, isFirst(body), true
			}
		}
	}
	return 0, false, false
}

// Begins reports whether the payload opens with a first slice, or with a unit that may only come before one (section 7.4.2.4.4).
func (Format) Begins(payload []byte) bool {
	for kind, body := range starts(payload) {
		if isSlice(kind) {
			return isFirst(body)
		}
		if kind <= typeDelimiter || kind == typeSEI {
			return true
		}
	}
	return false
}

// BeginsKey reports whether the payload brings a video parameter set, which is the first that a decoder needs.
func (Format) BeginsKey(payload []byte) bool {
	for kind := range starts(payload) {
		if kind == typeVPS {
			return true
		}
	}
	return false
}

// BeginsLaterSlice reports whether the payload opens with a slice that is not the first of its picture.
func (Format) BeginsLaterSlice(payload []byte) bool {
	_, first, found := leadingSlice(payload)
	return found && !first
}

// HasPicture reports whether the payload holds any part of a slice.
func (Format) HasPicture(payload []byte) bool {
	if len(payload) > headerBytes && typeOf(payload) == typeFragment {
		return isSlice(payload[headerBytes] & pieceType)
	}
	_, _, found := leadingSlice(payload)
	return found
}

// Plausible reports whether the payload is well formed, and of the base layer.
func (Format) Plausible(payload []byte) bool {
	if !wellFormed(payload) || inHigherLayer(payload) {
		return false
	}
	if typeOf(payload) == typeFragment {
		return len(payload) > headerBytes && (payload[headerBytes]&pieceType <= typeSuffixSEI || payload[headerBytes]&pieceType == typeDolbyVision)
	}
	units, _ := gather([][]byte{payload})
	return len(units) > 0 || typeOf(payload) == typeDolbyVision
}

// inHigherLayer reports whether nuh_layer_id is above zero.
func inHigherLayer(unit []byte) bool { return unit[0]&1 != 0 || unit[1]>>3 != 0 }

// IsKey reports whether the frame's leading slice is the first of a picture for random access.
func (Format) IsKey(payloads [][]byte) bool {
	kind, first, _ := leadingSlice(payloads...)
	return first && isKey(kind)
}

// gather puts a frame's units together, without those of unspecified types. They may share memory with the payloads.
func gather(payloads [][]byte) (units [][]byte, _ error) {
	var open []byte // what has come of a fragmented unit
	for _, payload := range payloads {
		if !wellFormed(payload) {
			return nil, errMalformed
		}
		switch kind, body := typeOf(payload), payload[headerBytes:]; {
		case kind == typeFragment && len(body) > 0 && (body[0]&firstPiece != 0) == (open == nil):
			if open == nil {
				open = []byte{payload[0]&^typeBits | body[0]&pieceType<<1, payload[1]}
			}
			if open = append(open, body[1:]...); body[0]&lastPiece != 0 {
				units, open = append(units, open), nil
			}
		case open != nil:
			return nil, errMalformed
		case kind == typeAggregate:
			for unit := []byte(nil); len(body) > 0; units = append(units, unit) {
				if unit, body = nextAggregated(body); unit == nil {
					return nil, errMalformed
				}
			}
		default:
			units = append(units, payload)
		}
	}
	if open != nil || slices.ContainsFunc(units, func(unit []byte) bool {
		return !wellFormed(unit) || typeOf(unit) >= typeAggregate && typeOf(unit) <= typePACI
	}) {
		return nil, errMalformed
	}
	return slices.DeleteFunc(units, isUnspecified), nil
}

// isUnspecified reports whether a unit is of a type that decoders ignore (section 7.4.2.2). RTP cannot carry all of those.
func isUnspecified(unit []byte) bool { return typeOf(unit) >= typeAggregate }

// Unpack appends the frame's NAL units to dst, each behind a start code.
func (Format) Unpack(dst []byte, payloads [][]byte) ([]byte, error) {
	units, err := gather(payloads)
	for _, unit := range units {
		dst = append(append(dst, startCode...), unit...)
	}
	return dst, err
}

// split returns the units of an Annex B access unit that have a specified type, or nothing if it has no start codes or a unit without a header.
func split(frame []byte) (units [][]byte) {
	before, frame, _ := bytes.Cut(frame, startCode[1:])
	if len(bytes.TrimLeft(before, "\x00")) > 0 {
		return nil
	}
	for unit := range bytes.SplitSeq(frame, startCode[1:]) {
		if unit = bytes.TrimRight(unit, "\x00"); wellFormed(unit) {
			units = append(units, unit)
		} else if len(unit) > 0 {
			return nil
		}
	}
	return slices.DeleteFunc(units, isUnspecified)
}

// Pack cuts an Annex B access unit. It returns nothing if that is malformed.
func (Format) Pack(frame []byte, limit int) [][]byte { return pack(split(frame), limit) }

// pack fragments large units evenly, and aggregates runs of small ones.
func pack(units [][]byte, limit int) [][]byte {
	size := 0
	for _, unit := range units {
		size += lengthBytes + len(unit)
	}
	out := cut.NewPayloads(size, limit)
	for len(units) > 0 {
		count := 0
		for size = headerBytes; count < len(units) && size+lengthBytes+len(units[count]) <= limit; count++ {
			size += lengthBytes + len(units[count])
		}
		switch {
		case count > 1:
			writeAggregate(out, units[:count])
		case len(units[0]) > limit:
			writeFragments(out, units[0], limit)
		default:
			out.Write(units[0]...)
			out.Finish()
		}
		units = units[max(count, 1):]
	}
	return out.List
}

func writeAggregate(out *cut.Payloads, units [][]byte) {
	lowest := slices.MinFunc(units, func(a, b []byte) int { return temporalID(a) - temporalID(b) })
	out.Write(typeAggregate<<1, byte(temporalID(lowest)+1))
	for _, unit := range units {
		out.Write(byte(len(unit)>>8), byte(len(unit)))
		out.Write(unit...)
	}
	out.Finish()
}

func writeFragments(out *cut.Payloads, unit []byte, limit int) {
	marks, left := byte(firstPiece), len(unit)-headerBytes
	for piece := range cut.Evenly(unit[headerBytes:], limit-headerBytes-1) {
		if left -= len(piece); left == 0 {
			marks |= lastPiece
		}
		out.Write(unit[0]&^typeBits|typeFragment<<1, unit[1], marks|typeOf(unit))
		out.Write(piece...)
		out.Finish()
		marks = 0
	}
}
