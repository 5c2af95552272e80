package recording

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const never = media.Position(math.MaxInt64)

// preferences gives, for each layer of a replay, the order in which layers supply its pictures.
var preferences = [media.MaxLayers][]hls.Rendition{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}}

// byBitrate returns the layers in the order in which they supply an export's pictures.
func byBitrate(segments *[hls.Renditions][]stored) []hls.Rendition {
	return slices.SortedStableFunc(slices.Values(preferences[0]), func(a, b hls.Rendition) int {
		return cmp.Compare(bytesPerTick(segments[b]), bytesPerTick(segments[a]))
	})
}

// bytesPerTick leaves out the time in which the layer had stopped.
func bytesPerTick(segments []stored) float64 {
	bytes, ticks := 0, media.Position(1)
	for _, s := range segments {
		bytes, ticks = bytes+s.bytes, ticks+s.framesEnd()-s.start
	}
	return float64(bytes) / float64(ticks)
}

// decodable returns a rendition's segments without some, and without those that depend on a frame which is then missing.
func decodable(segments []stored, without func(stored) bool) []stored {
	kept := segments // most lists lose nothing, and are not copied
	for i, lost, chained := 0, false, false; i < len(segments); i++ {
		s := segments[i]
		if chained = !without(s) && (s.independent || chained && s.follows(segments[i-1])); !chained && !lost {
			kept, lost = slices.Clip(segments[:i]), true
		} else if chained && lost {
			kept = append(kept, s)
		}
	}
	return kept
}

// choosePictures returns one run of decodable video, with each group of pictures from the most preferred layer that has it.
//
// Where a layer pauses, another takes over at its own last keyframe before the pause. It hands back at the next keyframe
// of a layer that is preferred. So no picture is left out, and none is shown twice. The run stops where segments from settled on could change the choice.
func choosePictures(segments *[hls.Renditions][]stored, order []hls.Rendition, settled media.Position) (chosen []stored) {
	chosen = make([]stored, 0, len(segments[order[0]]))
	var rest []stored        // of the layer that is being shown
	var rank int             // of that layer
	var since media.Position // where the latest pause was, or the latest return to a preferred layer
	for {
		reached, resumes := lastOf(chosen).pausesAt(), never
		if len(rest) > 0 {
			resumes = rest[0].start
		}
		if better, from := firstKeyframe(segments, order[:rank], since, reached); len(from) > 0 {
			chosen, rest, rank, since = append(cutPictures(chosen, from[0].start), from[0]), from[1:], better, from[0].start
		} else if other, from, count := standIn(segments, order, lastOf(chosen), resumes); count > 0 && (len(rest) > 0 || max(from[count-1].start, reached) < settled-choiceTakes) {
			chosen, rest, rank, since = append(cutPictures(chosen, from[0].start), from[:count]...), from[count:], other, max(since, reached)
		} else if len(rest) > 0 {
			chosen, rest = append(chosen, rest[0]), rest[1:]
		} else {
			return chosen
		}
	}
}

// firstKeyframe finds the first that any of some layers has after one position and up to another. It returns that layer's segments from there on.
func firstKeyframe(segments *[hls.Renditions][]stored, layers []hls.Rendition, after, until media.Position) (rank int, from []stored) {
	for candidate, layer := range layers {
		own := segments[layer]
		for i := sort.Search(len(own), func(i int) bool { return own[i].start > after }); i < len(own) && own[i].start <= until+media.SameInstant; i++ {
			if own[i].independent && (from == nil || own[i].start < from[0].start) {
				rank, from = candidate, own[i:]
			}
		}
	}
	return rank, from
}

// standIn finds the layer that is the first to have pictures after a segment, and well before that one's layer resumes.
// It returns that layer's segments from the keyframe that those pictures need, and how many of them it takes to get there.
func standIn(segments *[hls.Renditions][]stored, order []hls.Rendition, last stored, resumes media.Position) (rank int, from []stored, count int) {
	reached, soonest := last.pausesAt(), resumes
	for candidate, layer := range order {
		own := segments[layer]
		if resumes-reached <= minPause || last.name != "" && layer == last.rendition {
			continue
		}
		for i := sort.Search(len(own), func(i int) bool { return own[i].pausesAt() > reached+minPause }); i < len(own) && max(own[i].start, reached) < soonest-minPause; i++ {
			first := i
			for first > 0 && own[first-1].pausesAt() > reached+media.SameInstant && own[first].start-own[first-1].pausesAt() <= minPause {
				first--
			}
			if first = keyframeOf(own, first); !canReplace(own[first:i+1], reached) {
				first = keyframeOf(own, i)
			}
			if canReplace(own[first:i+1], reached) {
				rank, from, count, soonest = candidate, own[first:], i+1-first, max(own[i].start, reached)
				break
			}
		}
	}
	return rank, from, count
}

// canReplace reports whether a group that reaches past a position has, up to there, all the pictures of the layer that it would replace.
func canReplace(group []stored, reached media.Position) bool {
	if group[0].start >= reached-media.SameInstant {
		return true
	}
	return max(lastOf(group).start, reached)-group[0].start <= maxBreak &&
		!slices.ContainsFunc(group, func(s stored) bool { return (s.paused || hls.IsCutShort(s.name)) && s.pausesAt() < reached-minPause })
}

// cutPictures ends a list of segments at a position. It may change the list.
func cutPictures(segments []stored, end media.Position) []stored {
	for len(segments) > 0 && lastOf(segments).start >= end-media.SameInstant {
		segments = segments[:len(segments)-1]
	}
	if n := len(segments) - 1; n >= 0 && segments[n].pausesAt() > end {
		segments[n] = segments[n].cutAt(end)
	}
	return segments
}

// chosenFinallyUntil returns how far no later segment can change the choice of pictures, if none will begin before settled. It never falls as a take grows.
// Only a layer's latest group can still turn out to be needed, and only from where there is another layer to replace.
func chosenFinallyUntil(segments *[hls.Renditions][]stored, settled media.Position) media.Position {
	const undecided = choiceTakes + 2*minPause // a pause this close to settled may not have had its stand-in
	final, layers := settled, segments[:media.MaxLayers]
	for layer, own := range layers {
		if len(own) == 0 {
			continue
		}
		latest := min(sort.Search(len(own), func(i int) bool { return own[i].pausesAt() > settled-undecided }), len(own)-1)
		groups := own[keyframeOf(own, latest):]
		usable := slices.IndexFunc(groups, func(s stored) bool { return s.independent && s.start >= settled-undecided-maxBreak })
		for other, rivals := range layers {
			if other != layer && len(rivals) > 0 && usable >= 0 {
				final = min(final, max(groups[usable].start, rivals[0].start))
			}
		}
	}
	return final
}
