package h264

import (
	"iter"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/rbsp"
	"spillway.example/spillway/internal/media/timed"
)

// AddUserData implements codec.Carrier. Each piece gets a payload of its own.
func (Format) AddUserData(frame *media.Frame, data [][]byte) {
	timed.InsertSEI(frame, []byte{typeSEI}, data)
}

// Coded implements codec.Carrier.
func (Format) Coded(payloads [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(payloads), timed.IsUnit)
}

// SEI implements codec.Carrier.
func (Format) SEI(frame []byte) iter.Seq2[int, []byte] { return SEI(frame) }

// SEI yields the type and payload of each SEI message of an Annex B access unit. It leaves out a message that is cut short.
func SEI(accessUnit []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		// SEI belongs before the first slice, but ffmpeg's h264_metadata filter puts it after the last.
		for _, unit := range split(nil, accessUnit) {
			if unit[0]&typeMask == typeSEI && !EachMessage(unit, yield) {
				return
			}
		}
	}
}

// IsRecoveryPoint reports whether a unit is SEI that marks a place to start which is not an IDR picture.
func IsRecoveryPoint(unit []byte) bool {
	if unit[0]&typeMask != typeSEI {
		return false
	}
	recoveryPoint, _ := parseSEI(unit)
	return recoveryPoint
}

// EachMessage visits the whole messages of an SEI unit until a visit returns false, and reports whether none has.
func EachMessage(unit []byte, visit func(kind int, payload []byte) bool) bool {
	for r := (&rbsp.Reader{Data: unit[1:]}); len(r.Data) > 1; {
		kind, size := readSEINumber(r), readSEINumber(r)
		var payload []byte
		for ; size > 0 && !r.Failed; size-- {
			payload = append(payload, byte(r.Bits(8)))
		}
		if !r.Failed && !visit(int(kind), payload) {
			return false
		}
	}
	return true
}
