package cmaf

import (
	_ "embed"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// These were made by "ffmpeg -f lavfi -i color=black:s=320x180 -frames:v 1", and then:
var (
	// -c:v libx264 -profile:v baseline -bsf:v filter_units=remove_types=6 blank.h264
	//
	//go:embed blank.h264
	blankH264 []byte
	// -c:v libaom-av1 blank.obu
	//
	//go:embed blank.obu
	blankAV1 []byte
	// -c:v libx265 -tune zerolatency -x265-params info=0:keyint=2 blank.h265
	//
	//go:embed blank.h265
	blankH265 []byte
)

// Blanks has a black keyframe in each codec.
var Blanks = map[media.Codec]Sample{media.H264: blank(media.H264, blankH264), media.AV1: blank(media.AV1, blankAV1), media.H265: blank(media.H265, blankH265)}

func blank(c media.Codec, picture []byte) Sample {
	sample, _ := Picture(&media.Frame{Codec: c, Key: true, Payloads: codec.FormatOf(c).Pack(picture, media.MaxPayload)}) // the picture is a constant
	return sample
}

// Still returns a fragment that shows the last picture of a group from start to end. The pictures before it are only there to be decoded, and take no time.
func Still(group []Sample, start, end media.Position) []byte {
	group = slices.Clone(group)
	for n := range group {
		group[n].Position = start
	}
	if n := len(group); n > 1 { // Chromium shows only the first of the pictures that lie within a millisecond
		group[n-1].Position = min(start+2*MinSampleLength, end)
	}
	return AnyVideo.Fragment(group, end)
}
