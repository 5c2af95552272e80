package recording

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// fillerLength is that of the segments which fill a hole. It is a whole number of both Opus and AAC packets.
	fillerLength = 192 * media.Second / 100
	// minSilence is the shortest hole in the audio that is filled: over half a packet.
	minSilence = 11 * media.Second / 1000
	// storedWithin is how far the other renditions get before a segment of one that runs is stored.
	storedWithin = hls.MaxSegmentLength + 2*media.Second
)

// Playlist returns the whole of one rendition, with a discontinuity between takes. Unless the recording has
// ended, the last take's segments may still come, so nothing is listed in their place until they are overdue.
//
// Players need all renditions of a take to begin together, and stop where one has nothing. So silence fills
// the audio, another layer stands in for one that has stopped, and a take's first picture is shown from its start.
func (r *Recording) Playlist(rendition hls.Rendition, ended bool) hls.Playlist {
	p := hls.Playlist{Ended: ended}
	if rendition.IsVideo() && !r.hasKeyframe() {
		return p
	}
	for i, t := range r.takes {
		if !ended && (i == len(r.takes)-1 && t.end-t.start < storedWithin || t.startsEarlier && r.mayGrow(i, 0)) {
			break // a segment with an earlier start may still come
		}
		segments := r.listing(i, rendition, ended)
		if len(segments) == 0 && t.needsStills(rendition) && !ended {
			break // a later take may bring the picture that fills this one
		}
		if entries := t.entries(rendition, segments, !ended && r.mayGrow(i, rendition)); len(entries) > 0 {
			entries[0].Discontinuity = i > 0
			p.Entries = append(p.Entries, entries...)
		}
	}
	return p
}

// Expecting returns the recording for a replay of a publication whose first picture lies at a position, or at zero if it has had none.
// That picture is stored only once the video has gone on, and may then move the start of all renditions.
func (r *Recording) Expecting(publication media.PublicationName, firstPicture media.Position) *Recording {
	i := slices.IndexFunc(r.takes, func(t take) bool { return t.publication == publication })
	if i < 0 || firstPicture == 0 || firstPicture >= r.takes[i].senderStart() || r.takes[i].trimmed || r.takes[i].picturesEnd() != 0 {
		return r
	}
	expecting := *r
	expecting.takes = slices.Clone(r.takes)
	expecting.takes[i].startsEarlier = true
	return &expecting
}

// mayGrow reports whether a take of a recording that has not ended can get another segment of a rendition.
// The sound alone may have begun later takes, and the segment in which the video stopped stays open until that returns or its sender leaves.
func (r *Recording) mayGrow(index int, rendition hls.Rendition) bool {
	t := &r.takes[index]
	return !slices.ContainsFunc(r.takes[index+1:], func(later take) bool {
		return !rendition.IsVideo() || later.picturesEnd() != 0 || later.publication != t.publication
	})
}

// listing returns the segments that a rendition has in one take of a replay.
func (r *Recording) listing(take int, rendition hls.Rendition, ended bool) []stored {
	switch t, growing := &r.takes[take], !ended && r.mayGrow(take, rendition); {
	case !rendition.IsVideo():
		return t.sound(rendition, growing)
	case !t.needsStills(rendition):
		return t.pictures(rendition, growing)
	}
	return r.stillsFor(take, rendition, ended)
}

// entries lists some of the take's segments, with gaps for what they leave out.
func (t *take) entries(r hls.Rendition, segments []stored, growing bool) (entries []hls.Entry) {
	entries, reached := make([]hls.Entry, 0, len(segments)), cmp.Or(t.listedFrom[r], t.start)
	for i, s := range segments {
		if i > 0 && s.start-reached >= minSilence {
			entries = append(entries, hls.Gaps(reached, s.start)...)
		}
		entry := hls.Gaps(s.start, s.end)[0] // a segment whose sender has paused is listed no longer than a gap may be
		if entry.Name, entry.Init = s.name, s.init; s.made != "" {
			entry.Name = nameOfMade(s.made, s.start, s.end, s.name)
		}
		entries, reached = append(entries, entry), s.start+entry.Length
	}
	if !growing && (len(segments) == 0 || t.end-reached >= hls.MaxSegmentLength) {
		entries = append(entries, hls.Gaps(reached, t.end)...)
	}
	for i := range entries {
		entries[i].Start -= t.ahead
	}
	return entries
}

// sound returns an audio rendition's segments, with silence wherever it has none.
func (t *take) sound(r hls.Rendition, growing bool) (segments []stored) {
	silence := stored{name: r.String() + ".m4s", init: trackOfFile(r.String()).Name, made: silenceKind}
	end := t.end
	if growing {
		end = onGrid(t.end - maxHole)
	}
	segments, reached := slices.Grow(segments, len(t.segments[r])), t.fillFrom(r, t.end)
	for _, s := range t.segments[r] {
		if s.start < t.listedFrom[r] {
			continue
		}
		if len(segments) == 0 {
			reached = t.fillFrom(r, s.start)
		}
		if s.end-s.framesEnd() > maxAudioPacket { // players do not hold a packet as they do a picture
			s.end, s.idle, s.made = s.framesEnd(), 0, cutKind
		}
		segments, reached = append(append(segments, fillers(silence, reached, s.start)...), s), s.end
	}
	if growing && len(segments) > 0 {
		return segments // the last segment of audio that has stopped is stored only when the sender goes on or leaves
	}
	return append(segments, fillers(silence, reached, end)...)
}

// fillFrom returns from where a rendition is filled whose first segment begins at a position.
// Retention trims each rendition at its own segments, and nothing may take the numbers of those that it has deleted.
func (t *take) fillFrom(r hls.Rendition, first media.Position) media.Position {
	if t.listedFrom[r] != 0 {
		return t.listedFrom[r]
	}
	if !t.trimmed {
		return min(t.senderStart(), first)
	}
	if start := t.listedStart(); first-start > maxHole {
		return onGrid(start + fillerLength - 1)
	}
	return first
}

// senderStart returns where the take begins without AAC. That has a frame before the sender's first, and a slow ffmpeg may deliver it at any time.
func (t *take) senderStart() media.Position {
	start := t.end
	for _, segments := range t.segments[:hls.AAC] {
		if len(segments) > 0 {
			start = min(start, segments[0].start)
		}
	}
	return min(start, t.start+maxAudioPacket)
}

// listedStart returns where the take begins without the segments in which a track paused. Those are stored late, and outlive their neighbours.
func (t *take) listedStart() media.Position {
	start := t.end
	for _, segments := range t.segments {
		if i := slices.IndexFunc(segments, func(s stored) bool { return !s.late && s.end-s.start <= hls.MaxSegmentLength }); i >= 0 {
			start = min(start, segments[i].start)
		}
	}
	return start
}

func onGrid(position media.Position) media.Position { return position - position%fillerLength }

// fillers returns copies of a segment that cover a stretch. They meet on a fixed grid, so they stay the same as the stretch grows.
func fillers(filler stored, start, end media.Position) (segments []stored) {
	for ; end-start >= minSilence; start = filler.end {
		if filler.start, filler.end = start, onGrid(start+minSilence+fillerLength); end-filler.end < minSilence {
			filler.end = end
		}
		segments = append(segments, filler)
	}
	return segments
}

// withoutBreak ends a last picture that is held through the break after the take. A take that is growing may yet go on after it, so there it waits.
func (t *take) withoutBreak(segments []stored, growing bool) []stored {
	if n := len(segments); n > 0 && segments[n-1].end-t.end > maxHole-hls.MaxSegmentLength {
		if growing {
			return segments[:n-1]
		}
		return cutAt(slices.Clone(segments), segments[n-1].framesEnd())
	}
	return segments
}
