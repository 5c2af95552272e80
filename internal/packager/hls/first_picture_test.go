package hls

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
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

func TestAFilesNameGivesTheTimeOfItsLatestFrames(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, 2*time.Second, 0, 9))
	p.finishTracks()
	check := func(name string, start media.Position) {
		if off := TimeOfFile(name).Sub(Time(start)); off.Abs() > slotLength.Duration() {
			t.Errorf("the time of %s is %v off", name, off)
		}
	}
	for _, s := range p.closed {
		for _, name := range []string{s.Name, s.parts[0].name, "cut-1-2-" + s.Name, p.closed[0].Name + joint + s.Init.Name + joint + s.Name} {
			check(name, s.Start)
		}
		if !TimeOfFile(s.Init.Name).IsZero() {
			t.Errorf("%s has a time", s.Init.Name)
		}
	}
	check("opus-0000000b-at162000000000000-first3.m4s", 162000000000000)
	check("aac-0000000b-quiet90000-900000000.m4s", 162000000000000)
}
