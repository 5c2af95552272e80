package recording

import (
	"cmp"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A journal keeps a hole for good, but a backup or another packager's recording may bring the frames later. A hole counts only where they are still missing.

// stretch is a part of the timeline for which a recording has the frames.
type stretch struct {
	start, end media.Position
	continues  bool // nothing is missing between the stretch before and this one
}

// unfilled returns the parts of a take's hole that the recording still lacks.
func (r *Recording) unfilled(t *take, h hole) []hole {
	switch rendition := renditionOfFile(h.Rendition); {
	case h.End-h.Start <= rounding:
		return []hole{h}
	case rendition == hls.Renditions:
		return h.without(r.takesOnTimelineOf(h), InFlight)
	case rendition == hls.AAC && h.Cause != causeVanished: // its segments have silence where ffmpeg made nothing
		return []hole{h}
	default:
		// A killed packager's hole reaches to the take's end. The last frames of the renditions lie a little apart.
		if end := lastOf(t.segments[rendition]).end; h.Cause == causeDown && t.seenToEnd >= h.End && h.Start < end && end < h.End && h.End-end <= minPause {
			h.End = end
		}
		return h.without(r.stretchesIn(t.segments[rendition], h), rounding)
	}
}

// stretchesIn returns those of a rendition's playable segments that may touch a hole.
func (r *Recording) stretchesIn(segments []stored, h hole) (all []stretch) {
	first := sort.Search(len(segments), func(i int) bool { return segments[i].end > h.Start })
	beyond := sort.Search(len(segments), func(i int) bool { return segments[i].start >= h.End })
	if first >= beyond {
		return nil
	}
	segments = decodable(segments[keyframeOf(segments, first):beyond], func(s stored) bool { return r.absent[s.name] })
	for i, s := range segments {
		all = append(all, stretch{s.start, s.end, i > 0 && s.follows(segments[i-1])})
	}
	return all
}

// takesOnTimelineOf returns the stretch of each take whose positions mean the same times of day as a hole's. What such a take lacks, its own holes say.
func (r *Recording) takesOnTimelineOf(h hole) (all []stretch) {
	ended := false
	for i := range r.takes {
		t := &r.takes[i]
		last := t.last()
		if last.name == "" || max(last.ahead-h.Ahead, h.Ahead-last.ahead) > maxBreak {
			continue
		}
		all, ended = append(all, stretch{t.start(), last.framesEnd(), ended}), t.ended()
	}
	slices.SortStableFunc(all, func(a, b stretch) int { return cmp.Compare(a.start, b.start) })
	return all
}

// without returns what is left of a hole beside some stretches, which are in order. Differences up to the slack do not count.
// A pause between two stretches is left out only if both reach into the hole, since the lost frames may otherwise be what made it look like one.
func (h hole) without(stretches []stretch, slack media.Position) (rest []hole) {
	reached := false
	for _, s := range stretches {
		if s.end <= h.Start+slack || s.start >= h.End-slack {
			continue
		}
		if before := h; s.start > h.Start+slack && (!reached || !s.continues) {
			before.End = s.start
			rest = append(rest, before)
		}
		h.Start, reached = s.end, true
	}
	if h.End > h.Start+slack || !reached {
		rest = append(rest, h)
	}
	return rest
}
