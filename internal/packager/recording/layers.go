package recording

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// bestPictures returns the take's video, each stretch from the layer with the highest bitrate that has it.
func (t *take) bestPictures() (best []stored) {
	layers := slices.Clone(t.segments[:media.MaxLayers])
	slices.SortStableFunc(layers, func(a, b []stored) int { return cmp.Compare(bytesPerTick(b), bytesPerTick(a)) })
	firstKeyframe := media.Position(math.MaxInt64)
	for _, layer := range layers {
		if rest := fromFirstKeyframe(layer); len(rest) > 0 {
			firstKeyframe = min(firstKeyframe, rest[0].start)
		}
	}
	for i, layer := range layers { // pictures that continue the take before cannot follow another layer's
		if len(layer) > 0 && layer[0].start > firstKeyframe {
			layers[i] = fromFirstKeyframe(layer)
		}
	}
	best = layers[0]
	for _, layer := range layers[1:] {
		best = fillPauses(best, layer)
	}
	return best
}

func fromFirstKeyframe(segments []stored) []stored {
	for len(segments) > 0 && !segments[0].independent {
		segments = segments[1:]
	}
	return segments
}

// bytesPerTick leaves out the time in which the layer had stopped.
func bytesPerTick(segments []stored) float64 {
	bytes, ticks := 0, media.Position(1)
	for _, s := range segments {
		bytes, ticks = bytes+s.bytes, ticks+s.framesEnd()-s.start
	}
	return float64(bytes) / float64(ticks)
}

// fillPauses puts another layer's segments where a layer has no pictures. The other layer takes over at
// its last keyframe before the pause, and hands back at the first keyframe after it, so no picture is left out.
func fillPauses(own, other []stored) (merged []stored) {
	merged = slices.Grow(merged, len(own))
	var reached media.Position // the pictures in merged go on without a pause until here
	fillUntil := func(keyframe media.Position) {
		first := sort.Search(len(other), func(i int) bool { return other[i].framesEnd() > reached+media.SameInstant })
		last := sort.Search(len(other), func(i int) bool { return other[i].start >= keyframe-media.SameInstant }) - 1
		if first <= last && min(other[last].framesEnd(), keyframe)-max(other[first].start, reached) > hls.MinLayerPause {
			standIns := fromKeyframe(other[:last+1], first)
			merged = cutAt(append(cutAt(merged, standIns[0].start), standIns...), keyframe)
		}
	}
	for i, s := range own {
		if s.independent {
			fillUntil(s.start)
		} else if i == 0 { // it continues the take before
			reached = s.start
		}
		if merged = append(merged, s); s.independent || s.start-reached <= hls.MinLayerPause {
			reached = s.framesEnd()
		}
	}
	fillUntil(math.MaxInt64)
	return merged
}

// cutAt ends a list of segments at a position.
func cutAt(segments []stored, end media.Position) []stored {
	for len(segments) > 0 && segments[len(segments)-1].start >= end-media.SameInstant {
		segments = segments[:len(segments)-1]
	}
	if n := len(segments); n > 0 && segments[n-1].end > end {
		last := &segments[n-1]
		last.idle, last.end, last.made = max(end-last.framesEnd(), 0), end, cutKind
	}
	return segments
}
