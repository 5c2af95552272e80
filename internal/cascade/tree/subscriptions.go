package tree

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/media"
)

const (
	// SmallFleet is the most live streams at which every node still carries them all. That bounds the cost, and no viewer waits for a fetch.
	SmallFleet = 8
	// An origin stays selective for selectiveHold after it last counted more, and other nodes for selectiveEcho after a parent last said so.
	selectiveHold, selectiveEcho = 30 * time.Second, 5 * time.Second
	// subscriptionLinger is how long an edge keeps a stream that nobody watches. It outlasts an offer's wait for a seat, and a page's reload.
	subscriptionLinger = 8 * time.Second
)

// selectivity decides whether a node takes only the streams that it wants.
type selectivity struct {
	always bool
	seenAt mono.Time
}

// note takes the latest evidence, and returns the decision.
func (s *selectivity) note(now mono.Time, manyStreams bool, holdFor time.Duration) bool {
	if manyStreams {
		s.seenAt = now
	}
	return s.always || now.Sub(s.seenAt) < holdFor
}

// subscriptions are the streams that an edge's viewers need, whether or not they are live.
type subscriptions struct {
	streams   []media.StreamID // oldest first
	audiences []affinity.Audience
	renewedAt map[media.StreamID]mono.Time
}

func (s *subscriptions) renew(now mono.Time, stream media.StreamID) {
	if s.renewedAt[stream] == 0 {
		s.streams = append(s.streams, stream)
	}
	s.renewedAt[stream] = now
}

// SetWatched lists the streams of the edge's viewers, and of the sessions that it backs up, and the sizes of its audiences. Call it about once a second.
// Only this ends a subscription, so no delay or pause can take a stream from a viewer.
func (e *Edge) SetWatched(now mono.Time, streams []media.StreamID, audiences []affinity.Audience) {
	s := &e.subscriptions
	s.audiences = audiences
	for _, stream := range streams {
		s.renew(now, stream)
	}
	if len(e.records) > 0 && e.feeds.Scope() < wire.AllChunks { // parents of release 0.7.1 take no patterns
		for _, listing := range e.feeds.Directory.All() {
			if e.feeds.Matches(listing.Stream) {
				s.renew(now, listing.Stream)
			}
		}
	}
	maps.DeleteFunc(s.renewedAt, func(_ media.StreamID, at mono.Time) bool { return now.Sub(at) > subscriptionLinger })
	s.streams = slices.DeleteFunc(s.streams, func(stream media.StreamID) bool { return s.renewedAt[stream] == 0 })
}

// Fetch is how far an edge has got with a stream that it was asked for.
type Fetch uint8

// The stages of a fetch.
const (
	Settled  Fetch = iota // there is nothing to wait for: the stream is not live, or has had its time to arrive
	Fetching              // its latest groups are on their way
	Fetched               // they have just come. If they had no keyframe, the sender is being asked for one
)

// Subscribe has the edge fetch a stream that a viewer has asked for, if it is live, or has been and may still be.
func (e *Edge) Subscribe(now mono.Time, stream media.StreamID) Fetch {
	if !e.feeds.Directory.Lists(stream) && (e.feeds.Catalog.Find(stream) == nil || e.Doubt(now, stream) == nil) {
		return Settled
	}
	e.subscriptions.renew(now, stream)
	r := e.feeds.Catalog.Of(stream)
	e.feeds.Want(now, r)
	switch f := e.feeds.Of(r); {
	case now >= e.feeds.DueAt(r):
		return Settled
	case f != nil && f.Seeded():
		return Fetched
	}
	return Fetching
}

// Subscribed returns the streams for which Subscribe need not be called in the next seconds.
func (e *Edge) Subscribed(now mono.Time) map[media.StreamID]bool {
	settled := map[media.StreamID]bool{}
	for stream, at := range e.subscriptions.renewedAt {
		if r := e.feeds.Catalog.Find(stream); r != nil && now >= e.feeds.DueAt(r) && now.Sub(at) < subscriptionLinger/4 {
			settled[stream] = true
		}
	}
	return settled
}

// Directory returns the live streams, whether or not the edge carries them.
func (e *Edge) Directory() *directory.Directory { return &e.feeds.Directory }

// Selective reports whether the edge carries only the streams that it subscribes to.
func (e *Edge) Selective() bool { return e.feeds.Selective() }

// ServedElsewhere reports whether another node has a stream that the edge subscribes to, and that is not known to have ended.
func (e *Edge) ServedElsewhere(now mono.Time, stream media.StreamID) bool {
	return e.served.Has(now, stream) && e.Doubt(now, stream) != nil
}

func (e *Edge) ownAudiences() []affinity.Audience { return e.subscriptions.audiences }

// renewWants leaves out the streams that have never been live, which may be any names that viewers have made up.
func (e *Edge) renewWants(now mono.Time) wire.Scope {
	for _, stream := range e.subscriptions.streams {
		if e.feeds.Catalog.Find(stream) != nil || e.feeds.Directory.Lists(stream) {
			e.feeds.Want(now, e.feeds.Catalog.Of(stream))
		}
	}
	if e.feeds.WantMatching(now, e.records); slices.Contains(e.records, "*") {
		return wire.AllChunks
	}
	return wire.Named
}
