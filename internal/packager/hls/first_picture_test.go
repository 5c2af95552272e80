package hls

import (
	"slices"
	"testing"
	"time"
)

func TestTheIndexWaitsForThePictureThatASenderHasOffered(t *testing.T) {
	for name, c := range map[string]struct {
		layers           uint8
		keyframe         float64
		earliest, latest float64
		video            bool
	}{
		"a keyframe after 12 s": {1, 12, 12, 18, true},
		"no camera":             {1, 30, 15, 15.1, false},
		"no video offered":      {0, 30, 0, 8, false},
	} {
		p, frames := newPackager(""), audioOf(sent(1, time.Second, 0, c.keyframe))
		for _, frame := range frames {
			frame.Alone, frame.Layers = true, c.layers
		}
		at := -1.0
		for _, frame := range slices.Concat(frames, sent(1, 2*time.Second, c.keyframe, 30)) {
			if p.Add(frame); len(p.Offers()) > 0 {
				at = seconds(frame.Position - noon)
				break
			}
		}
		if at < c.earliest || at > c.latest || p.Offers()[0].Rendition.IsVideo() != c.video {
			t.Errorf("with %s, the first index comes after %.2f s, and has %d renditions", name, at, len(p.Offers()))
		}
	}
}
