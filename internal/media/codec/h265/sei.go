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
