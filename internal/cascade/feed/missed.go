package feed

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Missed is told when an edge has missed the end or the start of a publication, which no later frame of that publication need show.
// The origin had the first of those frames at the given time, or later.
type Missed func(id media.StreamID, since mono.Time)

// noteMissedAtChange is called before an edge adopts a publication at chunk first.
//
// A publication that falls silent and is continued by another origin has lost nothing that any viewer got, if the edge sees that as it happens.
func (s *Set) noteMissedAtChange(now mono.Time, r *catalog.Record, next catalog.Span, first repair.Seq) {
	old, late := s.Of(r), now.Sub(next.StartedAt) > StaleAfter
	if old.Live() && !old.bare {
		unheardFor, sameOrigin := next.StartedAt.Sub(old.vouchedAt), old.Origin() == next.Epoch.Origin
		if late && unheardFor > 0 || sameOrigin && unheardFor > hop.LinkTimeout || old.BehindOrigin() > media.Ticks(starvedLag) {
			s.noteMissedEnd(old)
			return
		}
	}
	if late && first != FirstChunk {
		s.noteMissed(r, next.StartedAt)
	}
}

// noteMissedEnd is called for a feed that is given up.
func (s *Set) noteMissedEnd(f *Feed) {
	if f.Live() && !f.bare {
		s.noteMissed(f.Record, max(f.vouchedAt, f.beganAt))
	}
}

func (s *Set) noteMissed(r *catalog.Record, since mono.Time) {
	if s.Missed != nil {
		s.Missed(r.Stream, since)
	}
}
