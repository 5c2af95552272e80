package feed

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// In a selective fleet a node carries only the streams that it wants. It may also follow the others with bare
// feeds, which track a publication's offers and hold no chunks. That is enough to arbitrate between senders.

const (
	// wantLife is how long a stream stays wanted after the last call of Want. It outlasts many lost reports.
	wantLife = 2 * time.Second
	// A newly wanted stream has fetchTime to arrive, through every tier, before its lack counts against the node or a parent.
	// While chunks of its first groups keep coming, that grows by fetchStep at a time, up to longestFetch.
	fetchTime, fetchStep, longestFetch = 2 * time.Second, 500 * time.Millisecond, 10 * time.Second
	// orphanedAfter is the silence of a stream's origin after which the directory says so.
	orphanedAfter = 1800 * time.Millisecond
)

// demand is what a node wants of all streams. Its zero value wants everything.
type demand struct {
	selective bool
	scope     wire.Scope
	allSince  mono.Time         // when it last began to want everything; zero if it always has
	named     []*catalog.Record // oldest first
	patterns  Patterns
}

// interest is what a node wants of one stream.
type interest struct {
	namedAt mono.Time // the latest call of Want; zero if it is not among the named
	since   mono.Time // when it became wanted
	dueAt   mono.Time // when it should have arrived
}

// Selective reports whether the fleet has so many streams that nodes take only those that they want.
func (s *Set) Selective() bool { return s.demand.selective }

// Scope returns what the node wants of the streams that it has not named.
func (s *Set) Scope() wire.Scope {
	if !s.demand.selective {
		return wire.AllChunks
	}
	return s.demand.scope
}

// SetDemand sets what Selective returns, and the scope that applies in a selective fleet. It drops what is no longer wanted.
func (s *Set) SetDemand(now mono.Time, selective bool, scope wire.Scope) {
	before := s.Scope()
	if s.demand.selective, s.demand.scope = selective, scope; s.Scope() < before {
		s.dropUnwanted()
	} else if s.Scope() > before && s.Scope() == wire.AllChunks {
		s.demand.allSince = now
	}
}

// Want names a stream whose chunks the node needs. The call must be repeated for as long as it does.
func (s *Set) Want(now mono.Time, r *catalog.Record) {
	in := &s.streams.Of(r).interest
	if !s.Wants(r) {
		in.since, in.dueAt, s.newsForParents = now, now.Add(fetchTime), true
	}
	if in.namedAt == 0 {
		s.demand.named = append(s.demand.named, r)
		r.Pin()
	}
	in.namedAt = now
}

// WantMatching is Want for every stream that matches a pattern, from its first offer on.
func (s *Set) WantMatching(now mono.Time, patterns []string) { s.demand.patterns.Renew(now, patterns) }

// Matches reports whether a stream is recorded at the node, or below it.
func (s *Set) Matches(stream media.StreamID) bool { return s.demand.patterns.Match(stream) }

// Wants reports whether the node wants a stream's chunks.
func (s *Set) Wants(r *catalog.Record) bool {
	return s.Scope() == wire.AllChunks || s.streams.Of(r).interest.namedAt != 0
}

// Wanted returns the records for which Wants holds. The caller must not change the slice.
func (s *Set) Wanted() []*catalog.Record {
	if s.Scope() == wire.AllChunks {
		return s.Catalog.Records()
	}
	return s.demand.named
}

// DueAt returns from when the node should have a stream that it wants. Until then it is still fetching it.
func (s *Set) DueAt(r *catalog.Record) mono.Time {
	if in := &s.streams.Of(r).interest; in.namedAt != 0 || s.demand.allSince == 0 {
		return in.dueAt
	}
	return s.demand.allSince.Add(fetchTime)
}

// Demand returns what the node subscribes to at its parents.
func (s *Set) Demand() wire.Demand {
	d := wire.Demand{Scope: s.demand.scope, Patterns: s.demand.patterns.list(), Wants: make([]media.StreamID, len(s.demand.named))}
	for i, r := range s.demand.named {
		d.Wants[i] = r.Stream
	}
	return d
}

// DemandAt is Demand without the streams that other origins than the named one are delivering.
func (s *Set) DemandAt(now mono.Time, origin string) wire.Demand {
	d := wire.Demand{Scope: s.demand.scope, Patterns: s.demand.patterns.list()}
	for _, r := range s.demand.named {
		if f := s.Of(r); f == nil || f.Origin() == origin || !f.Delivering(now) {
			d.Wants = append(d.Wants, r.Stream)
		}
	}
	return d
}

// DemandSince is Demand with only the streams that have become wanted since a time.
func (s *Set) DemandSince(since mono.Time) wire.Demand {
	d := wire.Demand{Scope: s.demand.scope}
	for _, r := range slices.Backward(s.demand.named) {
		if s.streams.Of(r).interest.since < since {
			break
		}
		d.Wants = append(d.Wants, r.Stream)
	}
	return d
}

// TakeDemandNews reports whether a stream has become wanted since the last call.
func (s *Set) TakeDemandNews() (news bool) {
	news, s.newsForParents = s.newsForParents, false
	return news
}

// fetching reports whether a feed is still within its time to arrive, and extends that time while it makes progress.
func (s *Set) fetching(now mono.Time, f *Feed) bool {
	if in := &s.streams.Of(f.Record).interest; now < in.dueAt && !f.Seeded() {
		in.dueAt = min(max(in.dueAt, f.intake.releasedAt.Add(fetchStep)), in.since.Add(longestFetch))
	}
	return now < s.DueAt(f.Record)
}

func (s *Set) expireWants(now mono.Time) {
	s.demand.patterns.Expire(now.Add(-wantLife))
	before := len(s.demand.named)
	s.demand.named = slices.DeleteFunc(s.demand.named, func(r *catalog.Record) bool {
		in := &s.streams.Of(r).interest
		if now.Sub(in.namedAt) <= wantLife {
			return false
		}
		in.namedAt = 0
		r.Unpin()
		return true
	})
	if len(s.demand.named) < before {
		s.dropUnwanted()
	}
}

// dropUnwanted lets go of the chunks and the feeds that the node no longer wants.
func (s *Set) dropUnwanted() {
	for _, r := range s.Catalog.Records() {
		if s.Wants(r) {
			continue
		}
		st := s.streams.Of(r)
		if s.sink != nil && (st.keptSince != 0 || st.feed.Live() && !st.feed.bare) {
			s.stopKeeping(r)
			s.sink.End(r.Stream)
			st.shown.Abandon()
		}
		if f := st.feed; f != nil && s.Scope() == wire.Named {
			s.forget(f)
		} else if f != nil && !f.bare {
			f.bare, f.intake = true, intake{offered: f.intake.offered}
			f.restartAt(f.next)
		}
	}
}

// list keeps the directory's entry for a feed up to date.
func (s *Set) list(now mono.Time, f *Feed) {
	listing := wire.Listing{Stream: f.Record.Stream, Ended: !f.Live(), Orphaned: now.Sub(f.vouchedAt) > orphanedAfter, Tracks: f.Tracks}
	if listing != f.listed {
		f.listed = listing
		s.Directory.Put(listing)
	}
}
