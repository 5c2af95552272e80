// Package splice decides whether a frame may follow what viewers have been shown, when a stream changes its publication.
//
// The rule is that a publication starts at a keyframe which was captured after the last frame of the one before. Positions
// cannot show that, since every publication places its pictures anew, so the rule goes by time. An origin applies it with
// a Candidate, to the Tail that it has heard of. An edge applies it again with Shown, since it may have had more than the origin knew.
//
// Package election decides which sender gets to try, and when. Nothing there can make a picture repeat.
package splice

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// UnknownLag is how far one connection of an encoder may run behind another, beyond what its origin can measure.
	UnknownLag = 250 * time.Millisecond
	// ageError is more than a frame's age can be wrong by, after crossing two links.
	ageError = 500 * time.Millisecond
)

// Source describes the sender of a publication. Its two times take the place of the ages in wire.Source.
type Source struct {
	wire.Source
	SenderAt  mono.Time // when it made its first offer
	SessionAt mono.Time // when it made this session's offer
}

// SourceOf reads a description that was sent at the given time.
func SourceOf(sentAt mono.Time, s wire.Source) Source {
	return Source{s, sentAt.Add(-s.SenderAge), sentAt.Add(-s.SessionAge)}
}

// Wire returns the description to send now.
func (s Source) Wire(now mono.Time) wire.Source {
	s.SenderAge, s.SessionAge = now.Sub(s.SenderAt), now.Sub(s.SessionAt)
	return s.Source
}

// Resumes reports whether s is a later session of the same sender. A sender sends each picture once, so nothing can repeat.
func (s Source) Resumes(other Source) bool {
	return s.Sender == other.Sender && s.SessionAt > other.SessionAt
}

// LongestTrail returns the greater of the stated trail, or its default, and the one that the sender went on air with.
func (s Source) LongestTrail() time.Duration { return max(s.Trail.OrDefault(), s.Skipped) }

// trailBehind returns the trail to allow for where none has been measured. Only the same sender, or its twin,
// has none. An encoder that has started again cannot be told from a second one, which may be later.
func (s Source) trailBehind(last Source) time.Duration {
	if s.sameSource(last) {
		return 0
	}
	return s.Trail.OrDefault()
}

func (s Source) sameSource(other Source) bool {
	return s.Sender == other.Sender || s.Twins != 0 && s.Twins == other.Twins
}

// Admits reports whether a relay or an edge may carry next after last. A higher epoch is not enough: one from an origin with
// a fast clock can appear from behind a partition after its sender has moved on, and its frames would take viewers back in time.
func Admits(last, next catalog.Span) bool {
	if order := next.Epoch.Compare(last.Epoch); order <= 0 {
		return order == 0
	}
	return next.StartedAt > last.StartedAt || next.FrameAt.Sub(last.FrameAt) > ageError
}

// Shown is the latest frame of a stream that an edge has passed on to its viewers.
type Shown struct {
	position    media.Position
	publication wire.PublicationID
	source      Source
	by          mono.Time // its origin had it no later

	fitted    wire.PublicationID // the last one given to Fit, with the results
	floor     media.Position
	described media.Publication
	abandoned bool
}

// Note takes a frame that is being passed on, and the latest time at which its origin can have had it.
func (s *Shown) Note(position media.Position, publication wire.PublicationID, source Source, by mono.Time) {
	s.position, s.publication, s.source, s.by = max(s.position, position), publication, source, max(s.by, by)
}

// Abandon says that the edge has dropped the stream because nobody watches it. If it takes
// up the same publication again, the new viewers may start at a keyframe that earlier ones were shown.
func (s *Shown) Abandon() { s.abandoned = true }

// Fit relates a publication that the edge begins to carry to what it has shown. Frames up to floor may repeat a picture,
// and must be dropped. The description tells viewers who have seen more of the last publication elsewhere how much to skip.
func (s *Shown) Fit(now, sentAt mono.Time, offer *wire.Offer) (floor media.Position, described media.Publication) {
	if !s.abandoned || s.fitted != offer.Epoch.Publication {
		s.floor, s.described = s.fit(now, sentAt, offer)
	}
	s.fitted, s.abandoned = offer.Epoch.Publication, false
	return s.floor, s.described
}

func (s *Shown) fit(now, sentAt mono.Time, offer *wire.Offer) (floor media.Position, described media.Publication) {
	id, source := offer.Epoch.Publication, SourceOf(sentAt, offer.Source)
	floor, described = s.position, media.Publication{Name: media.PublicationName(id) | 1, Ordinal: offer.Epoch.Ordinal}
	if described.Resumed = s.by != 0 && s.publication != id && source.Resumes(s.source); s.by == 0 || s.publication == id || described.Resumed {
		return floor, described
	}
	frameAt, doubt := sentAt.Add(-offer.Age), offer.Doubt+now.Sub(sentAt)
	slack, lead := doubt+max(source.trailBehind(s.source), source.Skipped), offer.Lead
	if s.publication != offer.Follows {
		lead = offer.Position + media.Ticks(s.by.Sub(frameAt)+slack+offer.Lag) - s.position
	} else if source.Restarted {
		lead += media.Ticks(signal.DefaultTrail)
	}
	described.Concurrent, described.Lead = source.SessionAt.Add(doubt+UnknownLag) < s.by.Add(-doubt), lead
	if source.SessionAt.Add(-slack) <= s.by {
		floor += max(lead, 0)
	}
	return floor, described
}
