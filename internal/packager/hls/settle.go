package hls

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

const (
	// stoppedAfter is how far the stream goes on without a track before that counts as stopped. It is
	// also how far behind the others a track may be when it begins or returns.
	stoppedAfter = slotLength
	// tracksBeginWithin is for how long after a publication's start further tracks are expected.
	tracksBeginWithin = 3 * slotLength
)

// settling follows the progress of one publication's tracks.
type settling struct {
	publication media.PublicationName
	start       media.Position
	tracks      [Renditions]progress
}

type progress struct {
	newest   media.Position // of the track's latest sample
	streamAt media.Position // where the stream was when that came
	passedOn bool           // a copy of its open segment has been given out since
}

// Settle prepares for a recording the segments that the latest call of Add or AddAAC has closed.
//
// A track that stops keeps its segment open, so a copy of what that has so far is added. The whole segment follows if the track goes on.
// The last segment says how far all renditions are complete, which is no further than awaited unless that is zero.
func (s *Stream) Settle(closed []*Segment, awaited media.Position) []*Segment {
	var newest media.Position
	for r := range AAC {
		if t := &s.tracks[r]; t.publication == s.publication.Name {
			newest = max(newest, t.newest)
		}
	}
	if s.settling.publication != s.publication.Name || s.settling.start == 0 {
		s.settling = settling{publication: s.publication.Name, start: newest}
	}
	settled := newest
	if newest-s.settling.start < tracksBeginWithin {
		settled -= stoppedAfter
	}
	if awaited != 0 {
		settled = min(settled, awaited)
	}
	for r := range Renditions {
		t, p := &s.tracks[r], &s.settling.tracks[r]
		if t.publication != s.publication.Name {
			continue
		}
		if p.newest != t.newest {
			*p = progress{newest: t.newest, streamAt: newest}
		}
		if t.cutter != nil && newest-p.streamAt <= stoppedAfter {
			settled = min(settled, t.cutter.openFrom())
			continue
		}
		if settled = min(settled, newest-stoppedAfter); t.cutter != nil && !p.passedOn {
			for _, segment := range t.cutter.soFar() {
				segment.Ahead, closed = s.Ahead(), append(closed, segment)
			}
			p.passedOn = true
		}
	}
	if n := len(closed); n > 0 && closed[n-1].Publication == s.publication.Name {
		last := *closed[n-1] // live requests share the original
		last.Settled, closed[n-1] = settled, &last
	}
	return closed
}

// openFrom returns the position of the first sample that is in no closed segment.
func (c *cutter) openFrom() media.Position {
	if c.segment == nil {
		return c.held.Position
	}
	return c.segment.Start
}

// soFar returns the segments that finish would close, and changes nothing.
func (c *cutter) soFar() (segments []*Segment) {
	twin := *c
	twin.opened, twin.closed = func(*Segment) {}, func(segment *Segment) { segments = append(segments, segment) }
	if twin.pending = slices.Clip(c.pending); c.segment != nil {
		twin.segment = new(*c.segment)
		twin.segment.parts, twin.segment.Frames = slices.Clip(c.segment.parts), slices.Clip(c.segment.Frames)
	}
	twin.finish()
	return segments
}
