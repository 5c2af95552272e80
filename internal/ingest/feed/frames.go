package feed

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"time"

	av1parser "github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	h264parser "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"

	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h265"
	"spillway.example/spillway/internal/media/codec/rbsp"
)

const mpeg2SequenceHeader = 0xb3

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
		return av1.IsKey(picture)
	case VP9:
		var header vp9.Header
		return header.Unmarshal(picture) == nil && !header.ShowExistingFrame && !header.NonKeyFrame
	}
	announced := false
	for unit := range Units(picture) {
		if marksEntryPoint(codec, unit) {
			return true
		}
		announced = announced || isSequenceHeader(codec, unit)
	}
	return announced && !IsPredicted(codec, picture) // some encoders also repeat that header before pictures that need earlier ones
}

// IsPredicted reports whether a picture of H.264 or MPEG-2 may refer to earlier ones. Its second field may be predicted from its first.
func IsPredicted(codec Codec, picture []byte) bool {
	fields := 0
	for unit := range Units(picture) {
		if RoleOf(codec, unit) == FirstSlice {
			fields++
		}
		if fields < 2 && isPredicted(codec, unit) {
			return true
		}
	}
	return false
}

func marksEntryPoint(codec Codec, unit []byte) bool {
	return codec == H264 && (h264parser.NALUType(unit[0]&0x1f) == h264parser.NALUTypeIDR || h264.IsRecoveryPoint(unit)) || codec == HEVC && h265.IsKeySlice(unit)
}

func isSequenceHeader(codec Codec, unit []byte) bool {
	return codec == H264 && h264parser.NALUType(unit[0]&0x1f) == h264parser.NALUTypeSPS || codec == MPEG2Video && unit[0] == mpeg2SequenceHeader
}

// isPredicted reports whether a unit is a slice of H.264 or a picture header of MPEG-2, and not intra.
func isPredicted(codec Codec, unit []byte) bool {
	header := rbsp.Reader{Data: unit[1:]}
	switch role := RoleOf(codec, unit); {
	case codec == H264 && (role == FirstSlice || role == LaterSlice):
		const kinds, intra, switchingIntra = 5, 2, 4 // table 7-6
		header.Skip(1)
		kind := header.Unsigned() % kinds
		return kind != intra && kind != switchingIntra
	case codec == MPEG2Video && role == FirstSlice:
		const temporalReferenceBits, intra = 10, 1 // H.262, 6.2.3
		header.Bits(temporalReferenceBits)
		return header.Bits(3) != intra
	}
	return false
}

// Shape is a picture's size, and what its headers say of its aspect ratio.
type Shape struct {
	Width, Height       int
	Fields              bool   // each picture is one of a frame's two fields, and has half that height
	aspect              uint8  // the codec's code for it
	sarWidth, sarHeight uint16 // of a pixel, if there is no code for that
}

// SquarePixels reports whether H.264 or HEVC looks right in a player that ignores its aspect ratio, as browsers do in WebRTC.
func (s Shape) SquarePixels() bool {
	const unstated, square, stated = 0, 1, 255 // table E-1. Its other ratios are 9% from square, or more
	const unnoticed = 0.03
	if s.aspect != stated {
		return s.aspect == unstated || s.aspect == square
	}
	return s.sarWidth == 0 || s.sarHeight == 0 || math.Abs(float64(s.sarWidth)/float64(s.sarHeight)-1) <= unnoticed
}

// ShapeOf returns what an entry point's headers state, or the zero Shape.
func ShapeOf(codec Codec, picture []byte) Shape {
	switch codec {
	case AV1:
		if header := new(av1parser.SequenceHeader); header.Unmarshal(av1.WithoutTiming(av1.SequenceHeader(picture))) == nil {
			return Shape{Width: header.Width(), Height: header.Height()}
		}
	case VP9:
		if header := new(vp9.Header); header.Unmarshal(picture) == nil {
			return Shape{Width: header.Width(), Height: header.Height()}
		}
	default:
		for unit := range Units(picture) {
			if shape := shapeOfUnit(codec, unit); shape.Width != 0 {
				return shape
			}
		}
	}
	return Shape{}
}

func shapeOfUnit(codec Codec, unit []byte) Shape {
	var avc h264parser.SPS
	switch {
	case codec == H264 && isSequenceHeader(codec, unit) && avc.Unmarshal(unit) == nil:
		vui := cmp.Or(avc.VUI, new(h264parser.SPS_VUI))
		return Shape{avc.Width(), avc.Height(), false, vui.AspectRatioIdc, vui.SarWidth, vui.SarHeight}
	case codec == HEVC:
		if sps, ok := h265.ReadSequence(unit); ok {
			if sps.Fields {
				sps.Height *= 2
			}
			return Shape{sps.Width, sps.Height, sps.Fields, sps.Aspect, sps.SARWidth, sps.SARHeight}
		}
	case codec == MPEG2Video && unit[0] == mpeg2SequenceHeader && len(unit) > 4:
		return Shape{Width: int(unit[1])<<4 | int(unit[2]>>4), Height: int(unit[2]&0xf)<<8 | int(unit[3]), aspect: unit[4] >> 4}
	}
	return Shape{}
}

// OpusDuration returns how much audio an Opus packet holds.
func OpusDuration(packet []byte) time.Duration {
	return time.Duration(opus.PacketDuration2(packet)) * time.Second / 48_000
}
