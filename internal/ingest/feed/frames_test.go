package feed

import (
	"bytes"
	"testing"
)

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 1, 0x06, 0x06, 0, 0, 1, 0x65, 0x88})
	f.Add([]byte{0x82, 0x49, 0x83, 0x42, 0, 0x13, 0xf0, 0x0b, 0x36})
	f.Add([]byte{0x12, 0, 0x0a, 1, 0, 0x32, 1, 0x10})
	f.Fuzz(func(t *testing.T, frame []byte) {
		for unit := range Units(frame) {
			if len(unit) == 0 || bytes.Contains(unit, []byte{0, 0, 1}) {
				t.Fatalf("% x is not one unit", unit)
			}
		}
		for _, codec := range []Codec{H264, HEVC, MPEG2Video, AV1, VP9} {
			if IsEntryPoint(codec, frame) && len(frame) == 0 {
				t.Fatalf("%s can begin at nothing", codec)
			}
		}
		if length := OpusDuration(frame); length < 0 {
			t.Fatalf("a packet lasts %v", length)
		}
	})
}
