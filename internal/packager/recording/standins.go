package recording

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// standIns gives the order in which other layers take a layer's place in a replay.
var standIns = [media.MaxLayers][]hls.Rendition{{1, 2}, {0, 2}, {1, 0}}

// pictures returns what a replay lists for a video layer: its own segments, and another layer's where it has none.
//
// Unlike an export, it never goes back to an earlier keyframe, because a playlist that grows may not change what it has listed.
func (t *take) pictures(layer hls.Rendition, growing bool) (segments []stored) {
	segments, last := slices.Grow(segments, len(t.segments[layer])), stored{end: t.start}
	little := hls.MinLayerPause
	if from := t.listedFrom[layer]; from != 0 {
		last.end, little = from, minSilence
	} else if first := t.nextOf(layer, last).start; t.trimmed && t.fillFrom(layer, first) == first {
		last.end = first // no stand-in may take the number of a segment that retention has deleted
	}
	for lastLayer := layer; ; {
		next, nextLayer := t.nextOf(layer, last), layer
		own := next
		for _, other := range standIns[layer] {
			if next.start-last.end <= hls.MinLayerPause {
				break
			}
			if s := t.nextOf(other, last); s.start < next.start-hls.MinLayerPause {
				next, nextLayer = s, other
			}
		}
		if next.name == "" || growing && own.name == "" && next.end+storedWithin > t.picturesEnd() {
			return t.withoutBreak(segments, growing)
		}
		if nextLayer != layer && next.end > own.start+media.SameInstant {
			next = cutAt([]stored{next}, own.start)[0]
		}
		switch {
		case len(segments) == 0:
			segments = shownFrom(t.fillFrom(layer, next.start), next, little)
		case nextLayer != lastLayer:
			segments = append(segments, shownFrom(last.end, next, minSilence)...)
		default:
			segments = append(segments, next)
		}
		last, lastLayer = next, nextLayer
	}
}

// nextOf returns the first segment of a layer that can be played after another segment. If there is none, the result has no name, and begins last of all.
func (t *take) nextOf(layer hls.Rendition, last stored) stored {
	segments := t.segments[layer]
	for i := sort.Search(len(segments), func(i int) bool { return segments[i].start >= last.end-media.SameInstant }); i < len(segments); i++ {
		s := segments[i]
		if s.start > last.start && s.name != last.name && (s.independent || i > 0 && segments[i-1].name == last.name) && !s.late {
			return s
		}
	}
	return stored{start: math.MaxInt64}
}

// comesLate reports whether a video layer has stopped in a segment while another went on. Such a segment
// is closed only when the layer returns or its sender leaves, and a replay lists a stand-in in its place.
func (f *folder) comesLate(layer hls.Rendition, s stored) bool {
	return layer.IsVideo() && slices.ContainsFunc(standIns[layer], func(other hls.Rendition) bool {
		last := f.playlists[other].last
		paused := s.end-s.start > hls.MaxSegmentLength && last.framesEnd() > s.framesEnd()+hls.MinLayerPause
		return last.take >= s.take && last.publication == s.publication && (paused || last.framesEnd() >= s.start+storedWithin)
	})
}

// shownFrom has a segment's first picture appear at an earlier position, unless that is only a little earlier.
func shownFrom(start media.Position, s stored, little media.Position) []stored {
	switch {
	case s.start-start < little:
	case s.end-start <= hls.MaxSegmentLength:
		s.start, s.made = start, cutKind
	default:
		return append(fillers(stored{name: s.name, init: s.init, made: stillKind}, start, s.start), s)
	}
	return []stored{s}
}

// needsStills reports whether the rendition is a layer, and the take has never had video.
func (t *take) needsStills(r hls.Rendition) bool {
	return r.IsVideo() && t.picturesEnd() == 0 && !t.onlyGaps[r]
}

func (s stored) canBeStill() bool { return s.independent && !s.late }

// hasKeyframe reports whether the recording has any picture that a replay can show.
func (r *Recording) hasKeyframe() bool {
	for i := range r.takes {
		for _, segments := range r.takes[i].segments[:media.MaxLayers] {
			if slices.ContainsFunc(segments, stored.canBeStill) {
				return true
			}
		}
	}
	return false
}

// stillsFor fills a take that has no video with the next picture of the recording. If none will come, it takes the last keyframe.
func (r *Recording) stillsFor(take int, layer hls.Rendition, ended bool) []stored {
	keyframes := func(i int) []stored {
		return slices.DeleteFunc(slices.Concat(r.takes[i].segments[:media.MaxLayers]...), func(s stored) bool { return !s.canBeStill() })
	}
	byEnd := func(a, b stored) int { return cmp.Compare(a.end, b.end) }
	stills := func(s stored) []stored {
		t := &r.takes[take]
		return fillers(stored{name: s.name, init: s.init, made: stillKind}, t.fillFrom(layer, t.end), t.end)
	}
	for i := take + 1; i < len(r.takes); i++ {
		if later := keyframes(i); len(later) > 0 {
			return stills(slices.MinFunc(later, byEnd))
		}
	}
	for i := take - 1; i >= 0 && ended; i-- {
		if earlier := keyframes(i); len(earlier) > 0 {
			return stills(slices.MaxFunc(earlier, byEnd))
		}
	}
	return nil
}

// picturesEnd returns how far the take's video goes, or zero if it has none.
func (t *take) picturesEnd() (end media.Position) {
	for _, segments := range t.segments[:media.MaxLayers] {
		if n := len(segments); n > 0 {
			end = max(end, segments[n-1].framesEnd())
		}
	}
	return end
}
