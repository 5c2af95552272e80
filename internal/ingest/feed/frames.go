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

const recoveryPointSEI, mpeg2SequenceHeader = 6, 0xb3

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

// PictureSize returns the size that an entry point's headers state, or zeros.
func PictureSize(codec Codec, picture []byte) (width, height int) {
	switch codec {
	case AV1:
		var units av1.Bitstream
		_ = units.Unmarshal(picture) // a picture that cannot be read has no units
		for _, unit := range units {
			if header := new(av1.SequenceHeader); header.Unmarshal(unit) == nil {
				return header.Width(), header.Height()
			}
		}
	case VP9:
		if header := new(vp9.Header); header.Unmarshal(picture) == nil {
			return header.Width(), header.Height()
		}
	default:
		for unit := range Units(picture) {
			if width, height = unitSize(codec, unit); width != 0 {
				break
			}
		}
	}
	return width, height
}

func unitSize(codec Codec, unit []byte) (width, height int) {
	var avc h264.SPS
	var hevc h265.SPS
	switch {
	case codec == H264 && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS && avc.Unmarshal(unit) == nil:
		return avc.Width(), avc.Height()
	case codec == HEVC && h265.NALUType(unit[0]>>1) == h265.NALUType_SPS_NUT && hevc.Unmarshal(unit) == nil:
		return hevc.Width(), hevc.Height()
	case codec == MPEG2Video && unit[0] == mpeg2SequenceHeader && len(unit) > 3:
		return int(unit[1])<<4 | int(unit[2]>>4), int(unit[2]&0xf)<<8 | int(unit[3])
	}
	return 0, 0
}

// OpusDuration returns how much audio an Opus packet holds.
func OpusDuration(packet []byte) time.Duration {
	return time.Duration(opus.PacketDuration2(packet)) * time.Second / 48_000
}
