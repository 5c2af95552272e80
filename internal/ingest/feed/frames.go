package feed

import (
	"bytes"
	"iter"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"
)

// Units yields what lies between a picture's start codes. No unit is empty.
func Units(picture []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for unit := range bytes.SplitSeq(picture, []byte{0, 0, 1}) {
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(unit) {
				return
			}
		}
	}
}

// IsEntryPoint reports whether ffmpeg can begin to decode at a picture. Unlike a browser, it can also begin at an open GOP.
func IsEntryPoint(codec Codec, picture []byte) bool {
	switch codec {
	case AV1:
		var units av1.Bitstream
		return units.Unmarshal(picture) == nil && av1.IsRandomAccess2(units)
	case VP9:
		var header vp9.Header
		return header.Unmarshal(picture) == nil && !header.ShowExistingFrame && !header.NonKeyFrame
	}
	for unit := range Units(picture) {
		if marksEntryPoint(codec, unit) {
			return true
		}
	}
	return false
}

func marksEntryPoint(codec Codec, unit []byte) bool {
	const recoveryPointSEI, mpeg2SequenceHeader = 6, 0xb3
	switch codec {
	case H264:
		kind := h264.NALUType(unit[0] & 0x1f)
		return kind == h264.NALUTypeIDR || kind == h264.NALUTypeSPS || kind == h264.NALUTypeSEI && len(unit) > 1 && unit[1] == recoveryPointSEI
	case HEVC:
		kind := h265.NALUType(unit[0] >> 1)
		return kind >= h265.NALUType_BLA_W_LP && kind <= h265.NALUType_CRA_NUT
	case MPEG2Video:
		return unit[0] == mpeg2SequenceHeader
	}
	return false
}

// OpusDuration returns how much audio an Opus packet holds.
func OpusDuration(packet []byte) time.Duration {
	return time.Duration(opus.PacketDuration2(packet)) * time.Second / 48_000
}
