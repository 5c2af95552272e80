package h264

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

func TestASendersCopiesOfTimedMessagesAreLeftOut(t *testing.T) {
	recorded := &media.Frame{Codec: media.H264}
	new(timed.Writer).Write(0, recorded, Format{}, timed.Log{{Message: timed.Message{Serial: 7, Text: "2 : 1", Key: 3}}})
	message := recorded.Payloads[0]
	otherData := slices.Clone(message)
	otherData[3]++ // the UUID's first byte
	frame := mustRecut(t, NewRecutter(nil), sent(sps360, pps, message, otherData, message, recorded.Payloads[1], idr))
	wantUnits(t, frame.Payloads, sps360, pps, otherData, idr)
}
