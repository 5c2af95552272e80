package recording

import (
	"cmp"
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// Where takes overlap, one is shown for as long as it has pictures, and then the one that has the next soonest. So each fills the
// others' holes, and a take may be shown in several parts. As at any change of sender, the next one's lead is skipped.

// footage is a stretch in which a take has frames without a break.
type footage struct {
	start, end media.Position
	soundOnly  bool // none of the takes has pictures there
}

// rival is one of some takes that overlap.
type rival struct {
	*take
	footage []footage
	keys    []media.Position
}

// turn is the window of the timeline in which a take is shown.
type turn struct {
	*rival
	from, to media.Position
}

// entrance says how a take would carry the timeline on.
type entrance struct {
	at      media.Position // it is shown from here
	skip    media.Position // and those before it until so much earlier
	resumes media.Position // where it has its first frame that is new
	reaches media.Position
}

// inTurns returns the parts that are shown of some takes which overlap, in order. Those without a part follow, with only their holes.
func inTurns(takes []*take) (parts []take) {
	rivals := rivalsOf(takes)
	turns := chooseTurns(rivals)
	for _, t := range turns {
		parts = append(parts, t.between(t.from, t.to))
	}
	for _, r := range rivals {
		var others []stretch
		var own []int
		for i, t := range turns {
			if t.rival == r {
				own = append(own, i)
			} else if parts[i].start() != never {
				others = append(others, stretch{start: parts[i].start(), end: parts[i].last().framesEnd()})
			}
		}
		holes := r.holesBeside(others)
		if len(own) == 0 {
			parts = append(parts, take{publication: r.publication, order: r.order, holes: holesBetween(holes, 0, never-1), cutAt: r.last().framesEnd()})
		}
		from := media.Position(0)
		for n, i := range own {
			to := turns[i].to
			if n == len(own)-1 && to >= r.last().framesEnd() {
				to = never
			} else if n == len(own)-1 {
				to = never - 1
			}
			parts[i].holes, from = holesBetween(holes, from, to), to
		}
	}
	return parts
}

func rivalsOf(takes []*take) (rivals []*rival) {
	var pictured []stretch
	for _, t := range takes {
		r := &rival{take: t}
		var pictures []stored
		for _, own := range t.segments[:media.MaxLayers] {
			pictures = append(pictures, decodable(own, func(stored) bool { return false })...)
		}
		slices.SortFunc(pictures, func(a, b stored) int { return cmp.Compare(a.start, b.start) })
		for _, s := range pictures {
			if s.independent {
				r.keys = append(r.keys, s.start)
			}
		}
		r.footage, rivals = t.footageOf(pictures), append(rivals, r)
		for _, f := range r.footage {
			pictured = append(pictured, stretch{start: f.start, end: f.end})
		}
	}
	pictured = joined(pictured)
	for _, r := range rivals {
		for _, f := range r.footageOf(r.segments[hls.Opus]) {
			for _, rest := range (hole{Start: f.start, End: f.end}).without(pictured, InFlight) {
				r.footage = append(r.footage, footage{rest.Start, rest.End, true})
			}
		}
		slices.SortFunc(r.footage, func(a, b footage) int { return cmp.Compare(a.end, b.end) })
	}
	return rivals
}

// footageOf joins some of the take's segments, which are in order.
func (t *take) footageOf(segments []stored) (all []footage) {
	last := t.last().framesEnd()
	for _, s := range segments {
		if n, end := len(all)-1, min(s.pausesAt(), last); n >= 0 && s.start <= all[n].end+minPause {
			all[n].end = max(all[n].end, end)
		} else {
			all = append(all, footage{start: s.start, end: end})
		}
	}
	return all
}

// joined returns some stretches in order, with those made one that overlap.
func joined(stretches []stretch) (all []stretch) {
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.start, b.start) })
	for _, s := range stretches {
		if n := len(all) - 1; n >= 0 && s.start <= all[n].end {
			all[n].end = max(all[n].end, s.end)
		} else {
			all = append(all, s)
		}
	}
	return all
}

func chooseTurns(rivals []*rival) (turns []turn) {
	var shown *rival
	var reached media.Position
	for {
		var next *rival
		best := entrance{resumes: never}
		for _, r := range rivals {
			if e := r.entranceAfter(reached, r == shown); e.resumes < best.resumes {
				next, best = r, e
			}
		}
		if next == nil {
			return turns
		}
		if next != shown {
			turns = handOver(turns, next, best, reached)
		}
		shown, reached = next, best.reaches
	}
}

// entranceAfter returns how the take would go on from a position. It resumes never if it has nothing more.
func (r *rival) entranceAfter(reached media.Position, isShown bool) entrance {
	for _, f := range r.footage[sort.Search(len(r.footage), func(i int) bool { return r.footage[i].end > reached+media.SameInstant }):] {
		if isShown { // a gap this short is not worth two changes of sender
			return entrance{resumes: max(f.start, reached) - InFlight, reaches: f.end}
		}
		e, least := entrance{reaches: f.end}, media.SameInstant
		if f.start < reached-media.SameInstant { // it would replace a whole group, which a few frames are not worth
			e.skip, least = r.lead, InFlight
		}
		e.at = max(f.start, reached+e.skip)
		if e.resumes = e.at; !f.soundOnly {
			i := sort.Search(len(r.keys), func(i int) bool { return r.keys[i] > e.at+media.SameInstant })
			if i > 0 && r.keys[i-1] >= f.start {
				i--
			} else if i == len(r.keys) {
				continue
			}
			e.at, e.resumes = r.keys[i], max(r.keys[i], e.at)
		}
		if e.resumes < f.end-least {
			return e
		}
	}
	return entrance{resumes: never}
}

// handOver ends the turns so far where another take enters. Its keyframe may lie before some of them.
func handOver(turns []turn, next *rival, e entrance, reached media.Position) []turn {
	joint := e.at - e.skip
	for len(turns) > 0 && turns[len(turns)-1].from >= joint {
		turns = turns[:len(turns)-1]
	}
	if len(turns) == 0 {
		return []turn{{next, 0, never}}
	}
	last := &turns[len(turns)-1]
	if last.rival == next {
		last.to = never
		return turns
	}
	if end := max(reached, last.last().framesEnd()); e.skip == 0 && end < e.at { // its audio may begin before its keyframe
		e.at, joint = end, end
	}
	last.to = min(last.to, joint)
	return append(turns, turn{next, e.at, never})
}

// between returns a copy of a take with only the segments between two positions.
func (t *take) between(start, end media.Position) take {
	part := *t
	if start <= t.start() {
		start = 0
	}
	if end >= t.last().framesEnd() {
		end = never
	} else {
		part.endedAt, part.cutAt = max(t.endedAt, end), end
	}
	for r, own := range t.segments {
		part.segments[r] = between(own, start, end)
	}
	part.overlapping = slices.DeleteFunc(slices.Clone(t.overlapping), func(s stored) bool { return s.start < start || s.end > end })
	return part
}

// holesBeside returns the take's holes outside some stretches in which other takes are shown. What those lack, their own holes say.
func (t *take) holesBeside(others []stretch) (holes []hole) {
	// A gap that no line names shows only in the whole take.
	unnamed := slices.DeleteFunc((&Recording{takes: []take{*t}}).holesOf(t), func(h hole) bool { return h.Cause != causeUnknown })
	for _, h := range slices.Concat(t.holes, unnamed) {
		if h.End == 0 {
			holes = append(holes, h)
		} else {
			holes = append(holes, h.without(others, minPause)...)
		}
	}
	return holes
}

// holesBetween cuts some holes to two positions. One without an end is kept only if the second is never.
func holesBetween(all []hole, start, end media.Position) (holes []hole) {
	for _, h := range all {
		if h.Start < end && (h.End == 0 && end == never || h.End > start) {
			h.Start, h.End = max(h.Start, start), min(h.End, end)
			holes = append(holes, h)
		}
	}
	return holes
}
