package ffmpeg

import (
	"testing"

	"spillway.example/spillway/internal/ingest/feed"
)

func TestANewAspectRatioAtTheSameSizeNeedsANewChild(t *testing.T) {
	const fourByThree, sixteenByNine = 2, 3
	entryPoint := func(aspect byte) feed.Packet { // a sequence header for 720 by 576, and an intra picture's
		return feed.Packet{Data: []byte{0, 0, 1, 0xb3, 0x2d, 0x02, 0x40, aspect<<4 | 3, 0xff, 0, 0, 1, 0, 0, 0x0f, 0xff}}
	}
	var f sourceFormat
	f.beginAt(feed.MPEG2Video, entryPoint(fourByThree))
	if f.changesAt(feed.MPEG2Video, entryPoint(fourByThree)) || !f.changesAt(feed.MPEG2Video, entryPoint(sixteenByNine)) {
		t.Error("the format does not follow the aspect ratio")
	}
}
