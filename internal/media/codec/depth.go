package codec

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h265"
)

// deep has the codecs that are carried with 10 bits too, and for each a test of an unpacked keyframe.
var deep = map[media.Codec]func(keyframe []byte) bool{media.AV1: av1.IsDeep, media.H265: h265.IsDeep}

// IsDeep reports whether a keyframe begins video of over 8 bits.
func IsDeep(keyframe *media.Frame) bool {
	test := deep[keyframe.Codec]
	if test == nil {
		return false
	}
	unpacked, err := FormatOf(keyframe.Codec).Unpack(nil, keyframe.Payloads)
	return err == nil && test(unpacked)
}
