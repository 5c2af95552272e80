package recording

import (
	"slices"
	"sort"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A replay only grows. Its entries depend on nothing but the segments that begin before their take's settled position,
// and on those only up to where no later one can matter. Retention and from= then hide entries, and change none.

// maxStillBytes bounds a still. It is a group of 10 s at 13 Mbit/s.
const maxStillBytes = 16 << 20

// listed is an entry of a replay.
type listed struct {
	stored
	span  int            // counts all of the recording's, from zero
	take  *take          // that it belongs to
	dated media.Position // the ahead by which the playlist dates it. That is the same throughout a span, so that its times run evenly
	// expired says that retention has taken it.
	expired bool
}

func (e listed) isExpired() bool { return e.expired }

// numbering is a playlist's media and discontinuity sequence numbers.
type numbering struct {
	Entries         int64 `json:"entries"`
	Discontinuities int64 `json:"discontinuities"`
}

// Playlist returns one rendition, with a discontinuity at each change of sender and each long break. If it slides, its numbers say how much has gone before.
//
// Players need all renditions to begin together, and stop where one has nothing. So silence fills
// the audio, another layer stands in for one that has stopped, and a still picture for all of them.
func (r *Recording) Playlist(rendition hls.Rendition, ended, slides bool) hls.Playlist {
	p := hls.Playlist{Ended: ended}
	if rendition.IsVideo() && firstCodecOf(r.takes) == 0 {
		return p
	}
	all := r.fullListing(rendition, ended)
	entries, skipped := r.clipListing(all, rendition, ended)
	if r.withoutStills {
		dropRepeats(entries)
	}
	numbers := r.expiry.Replay[rendition]
	if first := slices.IndexFunc(entries, func(e listed) bool { return !e.expired }); first >= 0 {
		left := slices.DeleteFunc(slices.Clone(all[:skipped+first]), listed.isExpired)
		if numbers.Entries += int64(len(left)); len(left) > 0 {
			numbers.Discontinuities += int64(entries[first].span - left[0].span)
		}
	}
	if entries = slices.DeleteFunc(entries, listed.isExpired); slides {
		p.Slide(numbers.Entries, numbers.Discontinuities)
	}
	p.Entries = make([]hls.Entry, len(entries))
	codecs := map[media.PublicationName]media.Codec{}
	for i, codec := range codecsOf(r.takes) {
		codecs[r.takes[i].publication] = codec
	}
	for i, e := range entries {
		if codec := codecs[e.take.publication]; e.name == blankName {
			e.name, e.init = nameOfBlank(codec), cmaf.Blanks[codec].Init.Name
		}
		p.Entries[i] = hls.Entry{Name: e.name, Init: e.init, Start: e.start - e.dated, Length: e.end - e.start, Discontinuity: i > 0 && e.span != entries[i-1].span}
		if e.made != "" && e.name != "" {
			p.Entries[i].Name = nameOfMade(e.made, e.start, e.end, e.name)
		}
	}
	return p
}

// WithoutStills returns the recording for a player that shows every picture which it decodes, as ffmpeg does.
// A still would take that back to its group's keyframe, so the replay has gaps in place of those whose pictures it has had.
func (r *Recording) WithoutStills() *Recording {
	plain := *r
	plain.withoutStills = true
	return &plain
}

// dropRepeats turns each still into a gap if the entry before it has its pictures.
func dropRepeats(entries []listed) {
	for i := len(entries) - 1; i > 0; i-- {
		if e := &entries[i]; e.made == stillKind && e.name != blankName && e.name == entries[i-1].name {
			e.name, e.init = "", ""
		}
	}
}

// listing returns the entries of a rendition that are final, and have not expired.
func (r *Recording) listing(rendition hls.Rendition, ended bool) []listed {
	return slices.DeleteFunc(r.fullListing(rendition, ended), listed.isExpired)
}

// fullListing also has the expired entries that the journals still name.
func (r *Recording) fullListing(rendition hls.Rendition, ended bool) (entries []listed) {
	number := 0
	for i := range r.takes {
		t := &r.takes[i]
		// A take with only holes does not show that the one before it is over.
		settled := t.settled
		if ended || t.ended() || slices.ContainsFunc(r.takes[i+1:], func(later take) bool { return later.last().name != "" }) {
			settled = never
		}
		expired := r.expiry.Takes[t.publication].Listed[rendition]
		if rendition.IsVideo() {
			expired = r.expiry.Takes[t.publication].Listed[r.suppliers(t, rendition)[0]]
		}
		for p, segments := range r.layOutTake(t, rendition, settled) {
			ahead := p.ahead
			for _, s := range segments {
				if s.isFiller() {
					s.ahead = ahead
				}
				ahead, entries = s.ahead, append(entries, listed{s, number, t, p.ahead, s.start < expired})
			}
			number++
		}
	}
	return entries
}

// layOutTake yields each span of a take, with the final entries that a rendition has in it.
func (r *Recording) layOutTake(t *take, rendition hls.Rendition, settled media.Position) func(yield func(span, []stored) bool) {
	var segments [hls.Renditions][]stored
	for i, own := range t.segments {
		own = own[:sort.Search(len(own), func(i int) bool { return own[i].start >= settled-rounding })]
		segments[i] = decodable(own, func(s stored) bool { return s.late || r.absent[s.name] })
	}
	own, final := segments[rendition], settled
	if rendition.IsVideo() {
		if own = choosePictures(&segments, r.suppliers(t, rendition), settled); settled != never {
			final = chosenFinallyUntil(&segments, settled)
		}
	}
	return func(yield func(span, []stored) bool) {
		spans := spansOf(&segments)
		for i, p := range spans {
			from, to := p.within(own)
			start, end, growing := p.start-leadIn(&segments, p), p.end, settled != never && i == len(spans)-1
			if growing {
				end += 2 * maxEntry // what is listed must not depend on it
			}
			var entries []stored
			if rendition.IsVideo() {
				entries = pictures(own[:to], from, start, end)
			} else {
				entries = sound(rendition, own[from:to], start, end)
			}
			if growing {
				entries = finalEntries(entries, p, final)
			}
			if !yield(p, entries) {
				return
			}
		}
	}
}

// finalEntries returns those entries of a growing span that nothing from a position on can change.
func finalEntries(entries []stored, p span, final media.Position) []stored {
	if final <= p.start+maxEntry { // its first picture may yet come, and be shown from its start
		return nil
	}
	changeable := slices.IndexFunc(entries, func(s stored) bool {
		switch {
		case s.isFiller(): // the last of them is lengthened to meet what follows
			return s.end+minPause > min(final-choiceTakes, p.end)
		case s.rendition.IsVideo() && s.made != "": // a cut where another layer begins is undone if that stops at once
			return s.end >= min(final, p.end)
		case s.rendition.IsVideo():
			return s.end > min(final, p.end+minPause)
		}
		return false
	})
	return entries[:changeable]
}

// leadIn returns by how much a span's replay begins before its frames. A player resets its decoder at
// a discontinuity, so a picture that depends on those before the break needs a still of them in front of it.
func leadIn(segments *[hls.Renditions][]stored, p span) media.Position {
	for _, own := range segments[:media.MaxLayers] {
		if from, to := p.within(own); from < to && !own[from].independent && own[from].start < p.start+minPause {
			return minPause
		}
	}
	return 0
}

// pictures returns video from one position to another, of a take's segments from an index on.
// Where they have none, it holds the picture before. Before the take's first picture it is blank.
func pictures(own []stored, first int, start, end media.Position) []stored {
	entries := make([]stored, 0, len(own)-first)
	for i := first; i < len(own); i++ {
		s := own[i]
		if gap := s.start - start; gap > 0 && (gap < minPause && i > first || gap >= minPause && i == first && s.independent && s.pausesAt()-start <= maxEntry) {
			s.start, s.made = start, cutKind
		}
		if s.start > start {
			entries = appendFillers(entries, stillOf(own[:i]), start, s.start, minPause)
		}
		next := end
		if i+1 < len(own) {
			next = own[i+1].start
		}
		// Only a picture after which its layer has stopped is held, since any other segment is listed before the next one is known.
		held := min(next, own[i].start+maxEntry, s.start+maxEntry+minPause)
		if s.end-held > minPause || s.end > next && i+1 < len(own) || held > s.end && (s.paused || hls.IsCutShort(s.name)) {
			s = s.cutAt(max(held, min(s.framesEnd(), next)))
		}
		entries, start = append(entries, s), s.end
	}
	if len(entries) == 0 {
		end = max(end, start+minPause)
	}
	return appendFillers(entries, stillOf(own), start, end, minPause)
}

// stillOf returns a filler that shows the last picture of some segments, or is blank if there are none.
// If that picture's group is too large to send again and again, the filler is a gap.
func stillOf(segments []stored) stored {
	if len(segments) == 0 {
		return stored{name: blankName, made: stillKind, independent: true}
	}
	last, bytes := lastOf(segments), 0
	for _, s := range segments[keyframeOf(segments, len(segments)-1):] {
		bytes += s.bytes
	}
	if bytes > maxStillBytes {
		return stored{made: stillKind}
	}
	return stored{name: last.name, init: last.init, made: stillKind, independent: true}
}
