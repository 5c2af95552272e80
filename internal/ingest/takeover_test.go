package ingest

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// The pictures 0 and 4 have passed, and the next is a B-frame.
func TestAConversionForBFramesBeginsAfterEveryPictureThatHasPassed(t *testing.T) {
	const step = 40 * time.Millisecond
	for name, c := range map[string]struct{ passed, next, least, most time.Duration }{
		"with composition times": {4 * step, 2 * step, 4 * step, 5 * step},
		"without":                {step, 2 * step, 4 * step, time.Second},
	} {
		v := videoRoute{route: &route{place: place{track: feed.Track{Codec: feed.H264}}}, sentUntil: c.passed}
		if _, from := v.takeover(errBFrames, feed.Packet{PTS: c.next, Data: []byte("\x00\x00\x01\x01\x9e")}); from <= c.least || from > c.most {
			t.Errorf("%s, it begins at %v", name, from)
		}
	}
}
