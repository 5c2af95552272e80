package recording

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// The causes of the holes that no caller names. Each completes the words "the recording has lost frames".
const (
	causeDown        = "the packager was not running"
	causeVanished    = "their files were missing from the folder"
	causeUnconfirmed = "the packager stopped before it had seen the stream end"
	causeUnknown     = "no cause was stored"
	causeOpen        = "the stream is still live, or its packager stopped before it had ended"
)

// hole is a stretch of a stream's timeline in which a recording lacks frames.
type hole struct {
	Cause string         `json:"cause"`
	Start media.Position `json:"start"`
	End   media.Position `json:"end,omitzero"` // zero if nobody knows
	Ahead media.Position `json:"ahead,omitzero"`
	// Rendition names the one that lacks them. It is empty if the packager had none of the stream.
	Rendition string `json:"rendition,omitzero"`
}

func (s stored) asHole(cause string) hole {
	return hole{cause, s.start, s.framesEnd(), s.ahead, s.rendition.String()}
}

// holeAfter returns the hole between another segment of its rendition and this one.
func (s stored) holeAfter(previous stored, cause string) hole {
	return hole{cause, previous.end, s.start, s.ahead, s.rendition.String()}
}

// joins reports whether a later hole is a part of the same fault.
func (h hole) joins(later hole) bool {
	return h.Cause == later.Cause && later.Start <= max(h.Start, h.End)+InFlight && h.Start <= max(later.Start, later.End)+InFlight
}

// appendHole adds a hole to a list, or to the last one there if they join.
func appendHole(holes []hole, h hole) []hole {
	if n := len(holes) - 1; n >= 0 && holes[n].Rendition == h.Rendition && holes[n].joins(h) {
		holes[n].Start, holes[n].End = min(holes[n].Start, h.Start), max(holes[n].End, h.End)
		return holes
	}
	return append(holes, h)
}

// merged returns some holes in order, with those of one rendition joined that belong together.
func merged(holes []hole) (all []hole) {
	for _, h := range slices.SortedFunc(slices.Values(holes), func(a, b hole) int {
		return cmp.Or(cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Rendition, b.Rendition), cmp.Compare(a.Start, b.Start))
	}) {
		all = appendHole(all, h)
	}
	slices.SortStableFunc(all, func(a, b hole) int { return cmp.Compare(a.Start, b.Start) })
	return all
}

// explains reports whether the take has a hole for a missing file.
func (t *take) explains(s stored) bool {
	return slices.ContainsFunc(t.holes, func(h hole) bool { return h.Cause == causeVanished && h.Start <= s.start && s.start < h.End })
}

// Hole is a stretch of time in which a recording lacks frames.
type Hole struct {
	From, To time.Time // To is zero if nobody knows how long the stream went on
	Cause    string
}

// Holes lists those that touch the recording's time, in order.
func (r *Recording) Holes() []Hole { return r.ExportedHoles(hls.AAC) }

// ExportedHoles lists those of an export with the given audio. AAC is made of the Opus, and so has its holes too.
func (r *Recording) ExportedHoles(audio hls.Rendition) (all []Hole) {
	var holes []hole
	for i := range r.takes {
		for _, h := range r.holesOf(&r.takes[i]) {
			if audio == hls.AAC || h.Rendition != hls.AAC.String() {
				h.Rendition = ""
				holes = append(holes, h)
			}
		}
	}
	for _, h := range withoutRepeats(merged(holes)) {
		found := Hole{From: hls.Time(h.Start - h.Ahead), Cause: h.Cause}
		if h.End != 0 {
			found.To = hls.Time(h.End - h.Ahead)
		}
		if (h.End == 0 || found.To.After(r.from)) && (r.to.IsZero() || found.From.Before(r.to)) {
			all = append(all, found)
		}
	}
	slices.SortStableFunc(all, func(a, b Hole) int { return a.From.Compare(b.From) })
	return all
}

// withoutRepeats leaves out each hole that names the same stretch as the one before, as those of two packagers may with two causes.
func withoutRepeats(holes []hole) []hole {
	return slices.CompactFunc(holes, func(a, b hole) bool {
		return a.End != 0 && max(a.Start-b.Start, b.Start-a.Start, a.End-b.End, b.End-a.End) <= rounding
	})
}

// holesOf returns a take's stored holes, and those that only its segments show.
func (r *Recording) holesOf(t *take) (holes []hole) {
	last, expired := t.last(), r.expiry.Takes[t.publication]
	var measured []hole
	for _, h := range t.holes {
		switch {
		case h.End != 0:
			measured = append(measured, h)
		case h.Cause == causeUnconfirmed && t.seenToEnd >= last.framesEnd(): // a copy has brought the word of a packager that saw it
		// A later line says what became of an end that was in doubt.
		case last.framesEnd() <= h.Start+InFlight && !slices.ContainsFunc(t.holes, func(other hole) bool { return other.Start == h.Start && other.End != 0 }):
			holes = append(holes, h)
		}
	}
	for _, h := range merged(measured) {
		holes = append(holes, r.unfilled(t, h)...)
	}
	noted := len(holes)
	for rendition, segments := range t.segments[:hls.AAC] {
		for i, s := range segments {
			if s.start < expired.Kept[rendition] {
				continue
			}
			if r.absent[s.name] {
				holes = append(holes, s.asHole(causeVanished))
			}
			if i > 0 && !s.follows(segments[i-1]) {
				gap := s.holeAfter(segments[i-1], causeUnknown)
				if !s.rendition.IsVideo() || !t.hasPicturesThrough(gap) {
					holes = append(holes, gap.beside(holes[:noted])...)
				}
			}
		}
	}
	if !t.ended() && !slices.ContainsFunc(holes, func(h hole) bool { return h.End == 0 || h.End > last.framesEnd() }) {
		holes = append(holes, hole{Cause: causeOpen, Start: last.framesEnd(), Ahead: last.ahead})
	}
	return slices.DeleteFunc(holes, func(h hole) bool { return max(h.Start, h.End) < expired.Holes })
}

// beside returns the parts of a gap that none of some holes names.
func (h hole) beside(holes []hole) []hole {
	var named []stretch
	for _, other := range holes {
		if end := max(other.Start, other.End); other.Start <= h.End && h.Start <= end {
			named = append(named, stretch{start: other.Start, end: end})
		}
	}
	slices.SortFunc(named, func(a, b stretch) int { return cmp.Compare(a.start, b.start) })
	return slices.DeleteFunc(h.without(named, 0), func(rest hole) bool { return len(named) > 0 && rest.End-rest.Start <= InFlight })
}

// hasPicturesThrough reports whether any layer runs on through a gap in another, which its sender may then just have stopped.
func (t *take) hasPicturesThrough(gap hole) bool {
	return slices.ContainsFunc(t.segments[:media.MaxLayers], func(own []stored) bool {
		i := sort.Search(len(own), func(i int) bool { return own[i].start > gap.Start }) - 1
		for i >= 0 && own[i].end < gap.End && i+1 < len(own) && own[i+1].follows(own[i]) {
			i++
		}
		return i >= 0 && own[i].end >= gap.End
	})
}
