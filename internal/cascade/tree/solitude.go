package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A sender needs no turns at asking while no other origin can be asking its encoder. The node's owner finds that out from the origins themselves.

const (
	// muteAfter is the silence after which a sender is mute. Its session lasts much longer, though it has probably crashed.
	muteAfter = holdsFor
	// muteLease is how long another origin may rely on a sender's being mute. One that comes back out of its sight is asked only a window after that.
	muteLease = 2 * time.Second
)

// Senders lists the streams for which an origin has a sender.
type Senders struct{ Heard, Mute []media.StreamID }

// solitude is what a publication knows of the other origins' senders, and they of it.
type solitude struct {
	aloneFrom, aloneUntil mono.Time // between which no other is asked; it is void once one has been seen again
	mute                  bool
	mutedAt               mono.Time // when another origin was last told so
}

func (p *Publication) noteMute(now mono.Time, s Sending) {
	heardAt := s.HeardAt
	if p.live() {
		heardAt = max(heardAt, p.record.taken.frameAt) // its sound may go on under a still picture
	}
	p.mute = heardAt != 0 && now.Sub(heardAt) > muteAfter
}

// missesOther reports whether what may be another connection of its encoder has gone out of the children's sight.
func (p *Publication) missesOther(now mono.Time) bool {
	return p.otherAt != 0 && now.Sub(p.otherAt) >= carriedWithin
}

func (p *Publication) aloneBy(t mono.Time) bool { return p.aloneFrom > p.otherAt && t <= p.aloneUntil }

// knownAlone reports whether the other connection is gone for good.
func (p *Publication) knownAlone() bool { return p.aloneBy(mono.Never) }

// Senders returns the origin's senders, on air or not, for another origin to rely on.
func (n *Node) Senders(now mono.Time) (senders Senders) {
	for _, p := range n.publications {
		if p.mute {
			p.mutedAt = now
			senders.Mute = append(senders.Mute, p.record.stream)
		} else {
			senders.Heard = append(senders.Heard, p.record.stream)
		}
	}
	return senders
}

// LostSenders lists the streams of an origin that may have another sender behind a split.
func (n *Node) LostSenders(now mono.Time) (streams []media.StreamID) {
	for _, p := range n.publications {
		if p.missesOther(now) && !p.knownAlone() && !slices.Contains(streams, p.record.stream) {
			streams = append(streams, p.record.stream)
		}
	}
	return streams
}

// RuleOutSenders takes what the other origins have said of a stream since askedAt: that they have no sender of it, or only mute ones.
func (n *Node) RuleOutSenders(now, askedAt mono.Time, stream media.StreamID, mute bool) {
	for _, p := range n.publications {
		if p.record.stream != stream || !p.missesOther(askedAt) || p.knownAlone() {
			continue
		}
		if !p.aloneBy(now) {
			p.aloneFrom = now
		}
		if p.aloneUntil = mono.Never; mute {
			p.aloneUntil = askedAt.Add(muteLease)
		}
	}
}
