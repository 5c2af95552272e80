package trail

import (
	"testing"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/timed"
)

func TestATimedMessageDoesNotChangeAKeyframesDigest(t *testing.T) {
	frame := &media.Frame{Codec: media.H264, Key: true, Payloads: [][]byte{{0x65, 0x88}}}
	plain := new(Sampler).Digest(frame)
	new(timed.Writer).Write(0, frame, h264.Format{}, timed.Log{{Message: timed.Message{Serial: 1, Text: "1:0", Key: 3}}})
	if len(frame.Payloads) != 3 || new(Sampler).Digest(frame) != plain {
		t.Error("two origins would not know this keyframe for the same")
	}
}
