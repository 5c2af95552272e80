package feed

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Missed is told of the frames that an edge may have missed, where no later frame of their publication need show it.
type Missed func(media.StreamID, Gap)

// Gap is what the tree knows of such frames.
type Gap struct {
	Kind     GapKind
	Position media.Position // as the kind says
	At       mono.Time      // when the origin had the frame there
	Epoch    wire.Epoch     // of the publication that got there, if that is known
}

// GapKind says what a Gap knows.
type GapKind uint8

// The kinds of gap.
const (
	// LostStart says that the next frame's publication began earlier, at the position.
	LostStart GapKind = iota
	// LostEnd says that a publication has been given up without word of its end.
	LostEnd
	// Reached says how far the stream's earlier publications got. The sink knows whether it has had that much.
	Reached
	// Preceded says how far one got that came before the publication which is live.
	Preceded
)

// noteMissedAtChange is called before an edge adopts a publication at chunk first.
//
// A publication that falls silent and is continued by another origin has lost nothing that any viewer got, if the edge sees that as it happens.
func (s *Set) noteMissedAtChange(now mono.Time, r *catalog.Record, next catalog.Span, offer *wire.Offer, first repair.Seq) {
	old, late := s.Of(r), now.Sub(next.StartedAt) > StaleAfter
	if old.Live() && !old.bare {
		unheardFor, sameOrigin := next.StartedAt.Sub(old.vouchedAt), old.Origin() == next.Epoch.Origin
		if late && unheardFor > 0 || sameOrigin && unheardFor > hop.LinkTimeout || old.BehindOrigin() > media.Ticks(starvedLag) {
			s.noteMissedEnd(old)
		}
	}
	if offer.After != 0 {
		s.noteMissed(r.Stream, Gap{Kind: Reached, Position: offer.After, At: next.FrameAt.Add((offer.After - offer.Position).Duration())})
	}
	if first != FirstChunk {
		s.noteMissed(r.Stream, Gap{Kind: LostStart, Position: offer.Position - media.Ticks(next.FrameAt.Sub(next.StartedAt)), At: next.StartedAt})
	}
}

// noteMissedEnd is called for a feed that is given up.
func (s *Set) noteMissedEnd(f *Feed) {
	if f.Live() && !f.bare {
		s.noteMissed(f.Record.Stream, Gap{Kind: LostEnd, Position: f.Position, At: max(f.vouchedAt, f.beganAt)})
	}
}

// TakePast takes what a parent said at sentAt of a publication that has had no frames for a while. A relay remembers it for its own children.
func (s *Set) TakePast(now, sentAt mono.Time, past *wire.Heard) {
	switch f := s.Of(s.Catalog.Find(past.Stream)); {
	case s.sink == nil:
		s.Catalog.Hear(now, sentAt, past)
	case !f.Live() || f.bare:
		s.noteMissed(past.Stream, Gap{Kind: Reached, Position: past.Position, At: sentAt.Add(-past.Age), Epoch: past.Epoch})
	case past.Epoch != f.Record.Carried.Epoch:
		s.noteMissed(past.Stream, Gap{Kind: Preceded, Position: past.Position, At: sentAt.Add(-past.Age), Epoch: past.Epoch})
	}
}

func (s *Set) noteMissed(id media.StreamID, gap Gap) {
	if s.Missed != nil {
		s.Missed(id, gap)
	}
}
