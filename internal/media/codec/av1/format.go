package av1

import (
	"encoding/binary"
	"errors"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/cut"
)

// The bits of a payload's first byte.
const (
	continuesBit  = 0x80 // its first OBU began in the payload before
	unfinishedBit = 0x40 // its last goes on in the next
	countShift    = 4    // two bits count its OBUs, of which the last then has no length. Zero says that all have one
	sequenceBit   = 0x08 // it is the first of a keyframe
	reservedBits  = 0x07
)

var errFragments = errors.New("av1: a payload is malformed, or does not continue the one before")

// Format implements codec.Format.
type Format struct{}

// elements returns the OBUs and pieces of OBUs in a payload.
func elements(payload []byte) (all [][]byte, err error) {
	if len(payload) < 2 {
		return nil, errFragments
	}
	count := int(payload[0] >> countShift & 3)
	for rest := payload[1:]; len(rest) > 0; {
		element := rest
		if len(all)+1 == count {
			rest = nil
		} else if element, rest, err = cutSized(rest); err != nil || len(element) == 0 {
			return nil, errFragments
		}
		all = append(all, element)
	}
	return all, nil
}

// Begins reports whether the payload opens with an OBU. Such a one may also lie inside a frame, so frames are told apart by their timestamps.
func (Format) Begins(payload []byte) bool { return len(payload) > 1 && payload[0]&continuesBit == 0 }

// BeginsKey reports whether the payload says that it begins a sequence, or opens with the header of one.
func (f Format) BeginsKey(payload []byte) bool {
	if !f.Begins(payload) {
		return false
	}
	first := payload[1:]
	if payload[0]>>countShift&3 != 1 {
		first, _, _ = cutSized(first)
	}
	return payload[0]&sequenceBit != 0 || len(first) > 0 && typeOf(first[0]) == typeSequenceHeader
}

// BeginsLaterSlice is always false: AV1's markers end whole frames.
func (Format) BeginsLaterSlice([]byte) bool { return false }

// HasPicture is true of any data.
func (Format) HasPicture(payload []byte) bool { return len(payload) > 0 }

// Plausible reports whether the payload's reserved bits are clear, and its lengths fit.
func (Format) Plausible(payload []byte) bool {
	_, err := elements(payload)
	return err == nil && payload[0]&reservedBits == 0
}

// IsKey reports whether the payloads hold a sequence header and then a keyframe that is shown.
func (f Format) IsKey(payloads [][]byte) bool {
	if len(payloads) == 0 || !f.BeginsKey(payloads[0]) {
		return false
	}
	obus, err := gather(payloads)
	return err == nil && isKey(obus)
}

// gather puts a frame's OBUs together.
func gather(payloads [][]byte) (obus []obu, err error) {
	size := 0
	for _, payload := range payloads {
		size += len(payload)
	}
	open := make([]byte, 0, size) // what has come of an unfinished OBU
	for _, payload := range payloads {
		pieces, err := elements(payload)
		if err != nil || payload[0]&continuesBit != 0 != (len(open) > 0) {
			return nil, errFragments
		}
		for i, piece := range pieces {
			if open = append(open, piece...); i == len(pieces)-1 && payload[0]&unfinishedBit != 0 {
				break
			}
			o, rest, err := cutOBU(open)
			if err != nil || len(rest) > 0 {
				return nil, errOBU
			}
			obus, open = appendCarried(obus, o), open[len(open):]
		}
	}
	if len(open) > 0 {
		return nil, errFragments
	}
	return obus, nil
}

// Unpack appends the frame to dst as a temporal unit whose OBUs have sizes, beginning with a delimiter.
func (Format) Unpack(dst []byte, payloads [][]byte) ([]byte, error) {
	obus, err := gather(payloads)
	if err != nil {
		return dst, err
	}
	return appendSized(append(dst, typeDelimiter<<3|sizeBit, 0), obus...), nil
}

// Pack cuts a temporal unit evenly. It returns nothing if that is malformed.
func (Format) Pack(frame []byte, limit int) [][]byte {
	obus, _ := split(frame)
	return pack(obus, limit)
}

// lengthBytes is the most that the length of an element takes.
const lengthBytes = 2

// pack ends every payload but the last inside an OBU. Browsers take any other end for that of a frame.
func pack(obus []obu, limit int) [][]byte {
	const slack = 2 * lengthBytes // that a payload may lose to its lengths
	total, flat := 0, make([][]byte, len(obus))
	for i, o := range obus {
		flat[i] = slices.Concat([]byte{o.header[0] &^ sizeBit}, o.header[1:], o.body)
		total += len(flat[i]) + lengthBytes
	}
	count := max(1, (total+limit-slack-2)/(limit-slack-1))
	size := (total+count-1)/count + slack // of a payload, without its first byte
	out := cut.NewPayloads(total, limit)
	var flags byte
	if isKey(obus) {
		flags = sequenceBit
	}
	for len(flat) > 0 {
		var pieces [][]byte
		var unfinished bool
		if pieces, flat, unfinished = take(flat, size); unfinished {
			flags |= unfinishedBit
		}
		if len(pieces) == 1 {
			flags |= 1 << countShift
		}
		out.Write(flags)
		for _, piece := range pieces {
			if len(pieces) > 1 {
				out.Write(binary.AppendUvarint(nil, uint64(len(piece)))...)
			}
			out.Write(piece...)
		}
		out.Finish()
		flags = continuesBit
	}
	return out.List
}

// take returns the pieces of one payload, and what is left. Every OBU has two bytes or more.
func take(flat [][]byte, room int) (pieces, rest [][]byte, unfinished bool) {
	for i, next := range flat {
		if i > 0 {
			room -= lengthBytes
		}
		if i == len(flat)-1 && len(next) <= room {
			break
		}
		whole := len(next)
		if i == 0 {
			whole += lengthBytes
		}
		if i < len(flat)-1 && whole+lengthBytes < room {
			room -= whole
			continue
		}
		piece := next[:min(room, len(next)-1)]
		pieces = append(slices.Clone(flat[:i]), piece)
		flat[i] = next[len(piece):]
		return pieces, flat[i:], true
	}
	return flat, nil, false
}

// AddUserData implements codec.Carrier. It cuts the frame again, since a payload of its own would end that for a browser.
func (Format) AddUserData(frame *media.Frame, data [][]byte) {
	obus, _ := gather(frame.Payloads)
	frame.Payloads = pack(withMetadata(obus, metadataUnregistered, data), media.MaxPayload)
}

// Coded implements codec.Carrier. The result does not depend on how the frame is cut.
func (Format) Coded(payloads [][]byte) [][]byte {
	obus, _ := gather(payloads)
	return [][]byte{appendSized(nil, slices.DeleteFunc(obus, isTimedMessage)...)}
}
