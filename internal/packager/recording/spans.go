package recording

import (
	"cmp"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// span is a stretch of one take that has no long break. Replays and exports leave out the time between two spans.
type span struct {
	start, end media.Position
	ahead      media.Position // of the time of day, at its start
	endAhead   media.Position // and at its end
}

// spansOf returns those of a take's segments. AAC only repeats the Opus, and a slow ffmpeg may deliver it at any time, so it has no say.
func spansOf(segments *[hls.Renditions][]stored) (spans []span) {
	var runs []span
	for _, own := range segments[:hls.AAC] {
		var joined []span
		for i := range own {
			s := &own[i]
			joined = appendSpan(joined, span{s.start, s.framesEnd(), s.ahead, s.ahead})
		}
		runs = append(runs, joined...)
	}
	slices.SortStableFunc(runs, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for _, run := range runs {
		spans = appendSpan(spans, run)
	}
	return spans
}

func appendSpan(spans []span, next span) []span {
	n := len(spans) - 1
	if n < 0 || next.start-spans[n].end > maxBreak {
		return append(spans, next)
	}
	if next.end > spans[n].end {
		spans[n].end, spans[n].endAhead = next.end, next.endAhead
	}
	return spans
}

// within returns the indexes between which a list has the span's segments. AAC has a frame before the sender's first.
func (p span) within(segments []stored) (from, to int) {
	return sort.Search(len(segments), func(i int) bool { return segments[i].start >= p.start-maxAudioPacket }),
		sort.Search(len(segments), func(i int) bool { return segments[i].start >= p.end })
}

// sound returns an audio rendition from one position to another, with silence wherever its segments have none.
func sound(r hls.Rendition, own []stored, start, end media.Position) []stored {
	silence := stored{name: r.String() + ".m4s", init: clockOf(r).Name, made: silenceKind, rendition: r, independent: true}
	segments := make([]stored, 0, len(own))
	for _, s := range own {
		if s.end-s.framesEnd() > maxAudioPacket { // players do not hold a packet as they do a picture
			s = s.cutAt(s.framesEnd())
		}
		segments, start = append(appendFillers(segments, silence, start, s.start, minSilence), s), s.end
	}
	return appendFillers(segments, silence, start, end, minSilence)
}

// appendFillers adds copies of a segment that cover a stretch, none shorter than least. They meet on a fixed grid, so they stay the same as the stretch grows.
func appendFillers(segments []stored, filler stored, start, end, least media.Position) []stored {
	for ; end-start >= least; start = filler.end {
		filler.start, filler.end = start, (start+least+fillerLength)/fillerLength*fillerLength
		if end-filler.end < least {
			filler.end = end
		}
		segments = append(segments, filler)
	}
	return segments
}
