package cmaf

import (
	_ "embed"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

// blankPicture was made by: ffmpeg -f lavfi -i color=black:s=320x180 -frames:v 1 -c:v libx264 -profile:v baseline -bsf:v filter_units=remove_types=6 blank.h264
//
//go:embed blank.h264
var blankPicture []byte

// Blank is a black keyframe.
var Blank = func() Sample {
	units := slices.Collect(feed.Units(blankPicture))
	data, _ := h264.AVCC(units).Marshal() // the picture is a constant
	init, _ := initOfKeyframe(units)
	return Sample{Length: LastPictureLength, Init: init, Data: data}
}()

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
