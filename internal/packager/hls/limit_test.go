package hls

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

func TestALayerThatHasStoppedKeepsItsRank(t *testing.T) {
	// The renditions 1, 2 and 0 are the lowest, the middle and the top. Each sends for so many seconds.
	for _, c := range []struct {
		seconds [3]float64
		layers  int
		want    []Rendition
	}{
		{[3]float64{20, 20, 20}, 1, []Rendition{1}},
		{[3]float64{20, 4, 20}, 2, []Rendition{1, 2}},
		{[3]float64{20, 20, 4}, 2, []Rendition{1, 2}},
		{[3]float64{20, 0, 20}, 2, []Rendition{2}},
		{[3]float64{20, 4, 20}, 1, []Rendition{1, 2}},
		{[3]float64{20, 4, 4}, 1, []Rendition{1, 0}},
	} {
		var frames []*media.Frame
		for slot, height := range []int{360, 90, 180} {
			sender := hlstest.Sender{Publication: media.Publication{Name: 3, Ordinal: 1}, FrameRate: 5, Group: 2 * time.Second, Height: height}
			for _, frame := range videoOf(sender.Frames(noon, after(c.seconds[slot]))) {
				frame.Track, frame.Layers, frames = media.TrackID(slot), 3, append(frames, frame)
			}
		}
		slices.SortStableFunc(frames, func(a, b *media.Frame) int { return cmp.Compare(a.Position, b.Position) })
		p := newPackager("")
		if p.addAll(frames); !slices.Equal(p.Allowed(c.layers), c.want) {
			t.Errorf("after %v s, %d layers are %v, want %v", c.seconds, c.layers, p.Allowed(c.layers), c.want)
		}
	}
}
