package ingest

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/codectest"
)

func TestAFeedInAV1IsHeldUntilItHasShownItsKeyframes(t *testing.T) {
	const step = 40 * time.Millisecond
	clip, tracks := codectest.Pictures("svt-rtc"), []feed.Track{{ID: 1, Video: true, Codec: feed.AV1}, {ID: 2, Video: true, Codec: feed.AV1}}
	for _, c := range []struct {
		groups [2]int // in pictures
		until  time.Duration
		rare   []int
	}{
		{[2]int{25, 25}, time.Second, nil},
		{[2]int{25, 70}, 70 * step, nil},
		{[2]int{25, 161}, longInterval + 2*step, []int{2}},
		{[2]int{161, 161}, longInterval + 2*step, []int{1, 2}},
	} {
		p, at := newProbation(tracks), time.Duration(0)
		for i := 0; ; i++ {
			at = time.Duration(i/2) * step
			if p.hold(feed.Packet{Track: 1 + i%2, DTS: at, PTS: at, Data: clip[min(i/2%c.groups[i%2], 1)]}) {
				break
			}
		}
		if rare := slices.Sorted(slices.Values(p.rare())); at != c.until || !slices.Equal(rare, c.rare) {
			t.Errorf("with groups of %v, it is held for %v, and %v are converted", c.groups, at, rare)
		}
		if first := p.takeFirstGroup(); (first != nil) != (c.rare == nil) || first != nil && (len(first) != 2*c.groups[0] || p.hold(feed.Packet{Track: 1, Data: clip[0]})) {
			t.Errorf("with groups of %v, %d packets go first", c.groups, len(first))
		}
	}
}

func TestNoOtherFeedIsHeld(t *testing.T) {
	av1, h264, able := feed.Track{Video: true, Codec: feed.AV1}, feed.Track{Video: true, Codec: feed.H264}, tools{cores: &cores{limit: 1}}
	if !needsProbation([]feed.Track{av1, {Codec: feed.Opus}}, able) || needsProbation([]feed.Track{av1, h264}, able) ||
		needsProbation([]feed.Track{h264}, able) || needsProbation([]feed.Track{av1}, tools{cores: new(cores)}) {
		t.Error("the wrong feeds are held")
	}
}
