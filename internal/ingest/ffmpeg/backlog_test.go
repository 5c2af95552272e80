package ffmpeg

import (
	"testing"

	"spillway.example/spillway/internal/ingest/feed"
)

func TestATakeoverKeepsItsStartThroughAnIntraRefresh(t *testing.T) {
	const idr, predicted = "\x00\x00\x01\x65\x88", "\x00\x00\x01\x41\x9a"
	const refresh = "\x00\x00\x01\x06\x06\x01\x84\x80" + predicted
	var b Backlog
	for i, step := range []struct {
		picture string
		kept    int
	}{{predicted, 0}, {refresh, 1}, {idr, 1}, {predicted, 2}, {refresh, 3}, {idr, 1}} {
		if b.Extend(feed.H264, feed.Packet{Data: []byte(step.picture)}); len(b.pictures) != step.kept {
			t.Errorf("after picture %d it has %d", i, len(b.pictures))
		}
	}
}
