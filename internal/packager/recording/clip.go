package recording

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// Between returns what covers a span of time. All renditions begin at the best layer's keyframe before it. A zero time sets no limit.
func (r *Recording) Between(from, to time.Time) *Recording {
	clip := *r
	if clip.from, clip.to = from, to; !from.IsZero() || !to.IsZero() {
		clip.part = sync.OnceValue(clip.clipScenes)
	}
	return &clip
}

// IsFinalUntil reports whether a replay that ends at a time has all its entries.
func (r *Recording) IsFinalUntil(to time.Time) bool {
	final := r.final()
	return !final.IsZero() && !final.Before(to)
}

// findFinal returns the time until which every rendition has its entries, or zero if one has none.
func (r *Recording) findFinal() time.Time {
	final := never
	for rendition := range hls.Renditions {
		entries := r.listing(rendition, false)
		if len(entries) == 0 {
			return time.Time{}
		}
		last := entries[len(entries)-1]
		final = min(final, last.end-last.ahead-maxEntry)
	}
	return hls.Time(final)
}

func (r *Recording) isAfter(timeOfDay media.Position) bool {
	return !r.to.IsZero() && !hls.Time(timeOfDay).Before(r.to)
}

// clipScenes cuts the recording for an export.
func (r *Recording) clipScenes() []scene {
	all := r.whole()
	first := slices.IndexFunc(all, func(s scene) bool { return hls.Time(s.end - s.endAhead).After(r.from) })
	if first < 0 || r.isAfter(all[first].start-all[first].ahead) {
		return nil
	}
	start := all[first].startFor(r.from)
	// Its first picture may depend on those before a long break.
	for pictures := all[first].pictures; first > 0 && len(pictures) > 0 && !pictures[0].independent && start <= pictures[0].start; {
		if first--; len(all[first].pictures) > 0 {
			pictures = all[first].pictures
			start = pictures[keyframeOf(pictures, len(pictures)-1)].start
		}
	}
	scenes := slices.Clone(all[first:])
	scenes[0].cut(start, never)
	scenes = slices.DeleteFunc(scenes, func(s scene) bool { return r.isAfter(s.start - s.ahead) })
	if n := len(scenes) - 1; n >= 0 && r.isAfter(scenes[n].end-scenes[n].endAhead) {
		scenes[n].cut(0, scenes[n].endFor(r.to))
	}
	return scenes
}

// leading returns the segments by whose limits the scene is cut.
func (s *scene) leading() []stored {
	if len(s.pictures) > 0 {
		return s.pictures
	}
	return s.segments[hls.Opus]
}

// startFor returns where the scene must begin to have the picture that is on show at a time.
func (s *scene) startFor(from time.Time) media.Position {
	if !hls.Time(s.start - s.ahead).Before(from) {
		return s.start
	}
	own := s.leading()
	next := slices.IndexFunc(own, func(o stored) bool { return o.timeOf(o.start).After(from) })
	if next < 0 {
		next = len(own)
	}
	if next == 0 || next == len(own) && !own[next-1].timeOf(own[next-1].end).After(from) { // the video has not begun, or has gone for good
		return s.positionOf(from)
	}
	return own[keyframeOf(own, next-1)].start
}

// endFor returns the end of the segment that holds a time.
func (s *scene) endFor(to time.Time) media.Position {
	for _, o := range slices.Backward(s.leading()) {
		if o.timeOf(o.start).Before(to) {
			return o.pausesAt() + media.Ticks(max(to.Sub(o.timeOf(o.pausesAt())), 0))
		}
	}
	return s.positionOf(to)
}

func (s *scene) positionOf(at time.Time) media.Position {
	return min(s.start+media.Ticks(at.Sub(hls.Time(s.start-s.ahead))), s.end)
}

// cut leaves the scene only what lies between two positions.
func (s *scene) cut(start, end media.Position) {
	if start <= s.start {
		start = 0
	}
	s.start, s.end, s.pictures = max(s.start, start), min(s.end, end), between(s.pictures, start, end)
	for r, own := range s.segments {
		s.segments[r] = between(own, start, end)
	}
	if own := s.leading(); start != 0 && len(own) > 0 {
		s.ahead = own[0].ahead
	}
}

// between returns a copy of a rendition's segments from one position to another. Video begins at its next keyframe.
func between(segments []stored, start, end media.Position) []stored {
	first := slices.IndexFunc(segments, func(s stored) bool {
		return start == 0 || s.independent && s.start >= start-media.SameInstant || !s.rendition.IsVideo() && s.framesEnd() > start+maxAudioPacket
	})
	if first < 0 {
		return nil
	}
	segments = slices.Clone(segments[first:])
	if s := &segments[0]; s.start < start-media.SameInstant {
		s.start, s.made = start, cutKind
	}
	return cutPictures(segments, end)
}

// clipListing cuts a rendition's replay, and returns how many entries it has left out at the start.
// The top layer's entries set the limits. They are final, so the clip only grows too. They include the expired ones, so retention does not move its start.
func (r *Recording) clipListing(all []listed, rendition hls.Rendition, ended bool) (entries []listed, skipped int) {
	if r.from.IsZero() && r.to.IsZero() {
		return all, 0
	}
	leading := r.fullListing(media.MaxLayers-1, ended)
	first := slices.IndexFunc(leading, func(e listed) bool { return hls.Time(e.end - e.ahead).After(r.from) })
	if first < 0 {
		return nil, 0
	}
	for first > 0 && !leading[first].independent {
		first--
	}
	start, end := leading[first], leading[len(leading)-1]
	if after := slices.IndexFunc(leading[first:], func(e listed) bool { return r.isAfter(e.start - e.ahead) }); after == 0 {
		return nil, 0
	} else if after > 0 {
		end = leading[first+after-1]
	} else if ended {
		end.span++
	}
	if beyond := slices.IndexFunc(all, func(e listed) bool {
		return e.span > end.span || e.span == end.span && e.start >= end.end-maxAudioPacket
	}); beyond >= 0 && !r.to.IsZero() {
		all = all[:beyond]
	}
	beginsSpan := first == 0 || leading[first-1].span != start.span // all renditions begin together there
	skipped = slices.IndexFunc(all, func(e listed) bool {
		return e.span > start.span || e.span == start.span && (beginsSpan || e.end > start.start+maxAudioPacket)
	})
	if skipped < 0 {
		return nil, 0
	} else if beginsSpan {
		return all[skipped:], skipped
	}
	entries = slices.Clone(all[skipped:])
	for i := 0; i < len(entries) && entries[i].span == start.span && start.timeOf(start.start).Before(r.from.Add(time.Millisecond)); i++ {
		entries[i].dated = start.ahead
	}
	if e := &entries[0]; !rendition.IsVideo() || e.made == stillKind {
		if e.span == start.span && e.start < start.start-media.SameInstant {
			e.start, e.made = start.start, cmp.Or(e.made, cutKind)
		}
		return entries, skipped
	}
	// Another layer's keyframes may lie elsewhere.
	key := slices.IndexFunc(entries, func(e listed) bool {
		return e.span > start.span || e.independent && e.start >= start.start-media.SameInstant
	})
	if key < 0 && !ended {
		return nil, 0
	} else if key < 0 {
		key = len(entries)
	}
	if key > 0 && (key == len(entries) || entries[key].timeOf(entries[key].start).After(r.from)) { // it would lack pictures that were asked for
		if led, from := withLead(all, skipped, skipped+key, start.start); led != nil {
			for i := range skipped - from {
				led[i].dated = entries[0].dated
			}
			for i, e := range entries {
				led[skipped-from+i].dated = e.dated
			}
			return led, from
		}
	}
	if key > 0 && key < len(entries) && entries[key].span == start.span && entries[key].end-start.start <= maxEntry {
		entries[key].start, entries[key].made = start.start, cmp.Or(entries[key].made, cutKind)
		return entries[key:], skipped + key
	}
	for i := range key {
		e, blank := &entries[i], stillOf(nil)
		blank.start, blank.end = max(e.start, start.start), e.end
		e.stored = blank
	}
	return entries, skipped
}

// withLead returns a layer's entries from the keyframe that one of them needs, and that keyframe's index. The first are
// hurried through, so that they begin at a position. It returns nil unless they are whole files, and have caught up before a limit.
func withLead(all []listed, first, limit int, start media.Position) (entries []listed, from int) {
	const hurry = 16 // a picture keeps a millisecond at 60 a second
	for from = first; from > 0 && !all[from].independent; {
		from--
	}
	entries = slices.Clone(all[from:])
	for i := range limit - from {
		e := &entries[i]
		if e.made != "" || e.span != all[first].span || !entries[0].independent || start-all[from].start > maxBreak {
			break
		}
		least := (e.end - e.start) / hurry
		if e.start, e.made = start, leadKind; e.end >= start+least {
			return entries, from
		}
		e.end, start = start+least, start+least
	}
	return nil, 0
}
