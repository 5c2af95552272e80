package h265

import (
	"bytes"
	"iter"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/timed"
)

// seiHeader is that of prefix SEI.
var seiHeader = []byte{typeSEI << 1, 1}

// AddUserData implements codec.Carrier. Each piece gets a payload of its own.
func (Format) AddUserData(frame *media.Frame, data [][]byte) { timed.InsertSEI(frame, seiHeader, data) }

// Coded implements codec.Carrier.
func (Format) Coded(payloads [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(payloads), isTimedMessage)
}

func isTimedMessage(unit []byte) bool {
	body, isSEI := bytes.CutPrefix(unit, seiHeader)
	return isSEI && timed.IsSEIBody(body)
}

// IsBottomField reports whether an unpacked picture, in a sequence of fields, says that it is a bottom one (table D.2).
func IsBottomField(picture []byte) bool {
	const pictureTiming, bottom, bottomAfterTop, bottomBeforeTop = 1, 2, 10, 12
	for kind, payload := range (Format{}).SEI(picture) {
		if kind == pictureTiming && len(payload) > 0 {
			return slices.Contains([]byte{bottom, bottomAfterTop, bottomBeforeTop}, payload[0]>>4)
		}
	}
	return false
}

// SEI implements codec.Carrier.
func (Format) SEI(frame []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for _, unit := range split(frame) {
			// It is as in H.264, but for one more byte of header.
			if kind := typeOf(unit); (kind == typeSEI || kind == typeSuffixSEI) && !h264.EachMessage(unit[1:], yield) {
				return
			}
		}
	}
}
