package picture

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/ingest/feed"
)

// fields keeps the two fields of an interlaced frame together, where each is coded as a picture of its own.
type fields struct {
	lone         bool // the open picture is a first field
	frameNumBits int  // of H.264 that may have fields; otherwise zero
}

// note takes a unit, and whatever follows it in the buffer.
func (f *fields) note(codec feed.Codec, role feed.UnitRole, unit []byte) {
	const extension, pictureCoding, framePicture = 0xb5, 8, 3 // H.262, 6.2.3.1
	switch {
	case codec == feed.MPEG2Video && role == feed.Leader:
		f.lone = false
	case codec == feed.MPEG2Video && unit[0] == extension && unit[1]>>4 == pictureCoding:
		f.lone = !f.lone && len(unit) > 3 && unit[3]&3 != framePicture
	case codec == feed.H264 && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS:
		*f = fields{}
		for set := range feed.Units(unit) {
			if sps := new(h264.SPS); sps.Unmarshal(set) == nil && !sps.FrameMbsOnlyFlag {
				f.frameNumBits = int(sps.Log2MaxFrameNumMinus4) + 4
			}
			break
		}
	case f.frameNumBits > 0 && role == feed.FirstSlice:
		at := 8
		for range 3 { // the first macroblock, the slice's type and its PPS
			_, _ = bits.ReadGolombUnsigned(unit, &at) // a header that is cut short then has no flag
		}
		at += f.frameNumBits
		isField, _ := bits.ReadFlag(unit, &at)
		f.lone = !f.lone && isField
	}
}
