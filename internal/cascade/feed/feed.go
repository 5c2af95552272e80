// Package feed holds the publications that a node carries: their chunks, and the requests for their keyframes.
//
// An origin numbers a publication's chunks once. Every other node puts them back in order and releases only the
// gap-free prefix, so a loss is seen on its own link alone. An origin or a relay keeps released chunks in a log for
// its children (log.go). An edge joins them into frames for its Sink (frames.go).
package feed

import (
	"log/slog"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// OrphanTimeout is how long a publication outlasts the last word from its origin. Until
	// then new viewers get its last picture, and a short partition ends nothing.
	OrphanTimeout = 10 * time.Second
	// LongestGroup is the longest that a keyframe is kept, or waited for.
	LongestGroup = 12 * time.Second
	// FirstChunk is the number of a publication's first chunk, so that zero can mean none.
	FirstChunk repair.Seq = 1
	// endedLinger is how long a parent goes on saying that a publication has ended.
	endedLinger = 2 * time.Second
	// chunkLease is how long arriving chunks count as delivery, while no beat brings the origin's lease.
	chunkLease = 250 * time.Millisecond
)

// Feed is one publication as a node carries it. Only the origin's sender changes its exported fields.
type Feed struct {
	Record   *catalog.Record // whose Carried is this publication
	ID       wire.PublicationID
	Source   splice.Source
	Position media.Position // the highest that the origin is known to have sent
	LeaseEnd mono.Time      // until then it counts as delivering
	Lag      time.Duration  // this and the next six are as in wire.Offer
	Keys     wire.Keys
	Tracks   wire.Tracks
	doubt    time.Duration
	follows  wire.PublicationID
	lead     media.Position
	after    media.Position

	next      repair.Seq // every chunk before it has been released, or given up
	beganAt   mono.Time
	vouchedAt mono.Time
	endedAt   mono.Time // zero until the sender has left and all its chunks are here
	keyframes keyframeRequests
	bare      bool         // the node follows its offers, and takes no chunks
	listed    wire.Listing // as the directory has it

	intake intake   // on relays and edges
	log    chunkLog // on origins and relays
	frames framer   // on edges
}

// Next returns the number of the first chunk that has not been released.
func (f *Feed) Next() repair.Seq { return f.next }

// Origin returns the name of the publication's origin.
func (f *Feed) Origin() string { return f.Record.Carried.Epoch.Origin }

// VouchedAt returns when the origin last said that it holds the publication.
func (f *Feed) VouchedAt() mono.Time { return f.vouchedAt }

// Live reports whether there is a feed, and it has not ended.
func (f *Feed) Live() bool { return f != nil && f.endedAt == 0 }

// Bare reports whether the node only follows the publication's offers.
func (f *Feed) Bare() bool { return f.bare }

// restartAt continues the feed at chunk first, with nothing before it.
func (f *Feed) restartAt(first repair.Seq) {
	f.next, f.frames.assembler = first, newAssembler(first == FirstChunk)
	f.log.restart(first)
}

// heard says how far the publication has got.
func (f *Feed) heard(now mono.Time) wire.Heard {
	r := f.Record
	heard := wire.Heard{Stream: r.Stream, Epoch: r.Carried.Epoch, Position: f.Position, Age: now.Sub(r.Carried.FrameAt)}
	if f.intake.offered != 0 { // chunks have come since the beat that gave the age
		heard.Age -= (f.Position - f.intake.offered).Duration()
	}
	if r.Epoch == r.Carried.Epoch {
		heard.Cutoff = r.Cutoff
	}
	return heard
}

// Offer describes the feed to children. It counts only the chunks that have been pushed, since a child would ask for the others.
func (f *Feed) Offer(now mono.Time) wire.Offer {
	return wire.Offer{
		Heard: f.heard(now), StartAge: now.Sub(f.Record.Carried.StartedAt), OriginAge: now.Sub(f.vouchedAt),
		Oldest: f.log.oldest, Seed: f.log.seed(), End: f.log.pushed, Ended: !f.Live() && f.log.pushed == f.next,
		Starved: f.Starved(), Bare: f.bare, Tracks: f.Tracks, Lease: f.LeaseEnd.Sub(now), Source: f.Source.Wire(now),
		Doubt: f.doubt, Lag: f.Lag, Follows: f.follows, Lead: f.lead, After: f.after, Keys: f.Keys,
	}
}

// Progress is the part of an offer that a child must hear of as soon as it changes.
type Progress struct {
	id                  wire.PublicationID
	end                 repair.Seq
	live, starved, bare bool
}

// Progress returns the feed's.
func (f *Feed) Progress() Progress {
	return Progress{f.ID, f.log.pushed, f.Live(), f.Starved(), f.bare}
}

// ChangedAt returns when the feed began at this node, or ended.
func (f *Feed) ChangedAt() mono.Time { return max(f.beganAt, f.endedAt) }

// Delivering reports whether the publication's frames are coming.
func (f *Feed) Delivering(now mono.Time) bool {
	chunksArrive := f.Position > f.intake.offered+media.Ticks(chunkLease) && now.Sub(f.intake.releasedAt) < chunkLease
	return f.Live() && !f.Starved() && (now < f.LeaseEnd || chunksArrive)
}

// OnAir describes the feed to origins.
func (f *Feed) OnAir(now mono.Time) wire.OnAir {
	return wire.OnAir{
		Heard: f.heard(now), Source: f.Source.Wire(now), Doubt: f.doubt, Keys: f.Keys, HasAudio: f.Tracks.HasAudio, Bare: f.bare,
		Carried: f.Live(), Delivering: f.Delivering(now), Starved: f.Live() && f.Starved(),
	}
}

// Set is all the feeds of one node, at most one for each stream.
type Set struct {
	// Split says that an edge takes its fleet to be cut in two.
	Split bool
	// OriginsSave says that an edge's origins hear of what it tells SaveRequests.
	OriginsSave bool

	Catalog   *catalog.Catalog
	Directory directory.Directory
	// Patient is set on a node that has no viewers to keep near live. It skips nothing that its parent still has.
	Patient bool
	Missed  Missed // it may be nil

	log     *slog.Logger
	sink    Sink    // nil except on an edge
	feeds   []*Feed // a slice, so that a simulated run repeats exactly
	byID    map[wire.PublicationID]*Feed
	streams catalog.Table[stream]

	demand   demand
	resumes  resumes
	unpushed []*Feed // those with chunks for the children
	blocked  []*Feed // those that may have a hole

	savedUntil, saidSaved mono.Time // see SaveRequests; and as of the last news of it

	keyframeNews, newsForParents bool
}

// stream is what a Set keeps for each stream.
type stream struct {
	feed      *Feed
	interest  interest
	shown     splice.Shown // on an edge
	keptSince mono.Time    // on an edge: since when the sink has been left an ended publication, or zero
}

// NewSet returns an empty set. With a sink it makes frames, and without one it keeps chunks for children.
func NewSet(sink Sink, log *slog.Logger) *Set {
	return &Set{Catalog: new(catalog.Catalog), log: log, sink: sink, resumes: resumes{}, byID: map[wire.PublicationID]*Feed{}}
}

// All returns the feeds, oldest first. The caller must not change the slice.
func (s *Set) All() []*Feed { return s.feeds }

// ByID returns a publication's feed, or nil.
func (s *Set) ByID(id wire.PublicationID) *Feed { return s.byID[id] }

// Of returns a stream's feed, or nil. The record may be nil.
func (s *Set) Of(r *catalog.Record) *Feed {
	if r == nil {
		return nil
	}
	return s.streams.Of(r).feed
}

// Begin starts a publication at its origin, in place of the stream's last.
func (s *Set) Begin(now mono.Time, r *catalog.Record, span catalog.Span, source splice.Source, joint splice.Joint) *Feed {
	f := s.carry(now, r, span, FirstChunk)
	f.Source, f.Position, f.follows, f.lead, f.after = source, joint.Start, joint.Follows, joint.Lead, joint.After
	return f
}

// Append cuts a frame into chunks at the origin, which had it at the given time. Its chain must be whole.
func (s *Set) Append(now, arrived mono.Time, f *Feed, frame *media.Frame) {
	f.Record.Carried.FrameAt = arrived
	f.Record.Reach(arrived, frame.Position)
	chunks := wire.Cut(f.ID, f.next, frame)
	for i := range chunks {
		s.release(now, f, &chunks[i])
	}
}

// Vouch notes at an origin that it still holds its publications.
func (s *Set) Vouch(now mono.Time) {
	for _, f := range s.feeds {
		f.vouchedAt = now
	}
}

// carry makes a publication the one that its stream shows, starting at chunk first.
func (s *Set) carry(now mono.Time, r *catalog.Record, span catalog.Span, first repair.Seq) *Feed {
	st := s.streams.Of(r)
	if st.feed != nil {
		s.remove(st.feed)
	}
	s.stopKeeping(r)
	f := &Feed{Record: r, ID: span.Epoch.Publication, beganAt: now, vouchedAt: now}
	f.restartAt(first)
	r.Pin()
	r.Carried, st.feed = span, f
	s.feeds, s.byID[f.ID] = append(s.feeds, f), f
	s.Catalog.NewsForChildren, s.Catalog.NewsForOrigins = true, true
	s.list(now, f)
	s.log.Debug("carrying a publication", "stream", r.Stream, "origin", span.Epoch.Origin, "epoch", span.Epoch.Number)
	return f
}

// forget drops a feed that has no successor.
func (s *Set) forget(f *Feed) {
	s.remove(f)
	s.Directory.Put(wire.Listing{Stream: f.Record.Stream, Ended: true})
}

func (s *Set) remove(f *Feed) {
	s.feeds = slices.DeleteFunc(s.feeds, func(other *Feed) bool { return other == f })
	delete(s.byID, f.ID)
	s.streams.Of(f.Record).feed = nil
	f.Record.Unpin()
}

// release passes on the chunk that is numbered f.next.
func (s *Set) release(now mono.Time, f *Feed, chunk *wire.Chunk) {
	f.next++
	if chunk.Position > f.Position {
		f.Position = chunk.Position
		f.Record.Reach(now, chunk.Position)
	}
	isKeyframe := chunk.Key && chunk.Track != media.Audio
	if isKeyframe && chunk.First && now >= f.LeaseEnd {
		s.Catalog.NewsForOrigins = true // a standby may be about to start at the same keyframe
	}
	if isKeyframe && chunk.Last {
		layer := &f.keyframes.layers[chunk.Track]
		layer.keyEnd, layer.keyAt = f.next, now
	}
	if s.sink != nil {
		s.assemble(now, f, chunk)
		return
	}
	if f.log.pushed == f.log.end() {
		s.unpushed = append(s.unpushed, f)
	}
	f.log.add(now, chunk)
}

// Finish notes that a publication is over.
func (s *Set) Finish(now mono.Time, f *Feed) {
	if !f.Live() {
		return
	}
	f.endedAt, s.Catalog.NewsForChildren, s.Catalog.NewsForOrigins = now, true, true
	if s.list(now, f); s.sink != nil && !f.bare {
		s.keep(now, f.Record)
	}
}

// Retire trims the logs, and drops the publications that have ended, have lost their origin or are no longer wanted.
func (s *Set) Retire(now mono.Time) {
	s.expireWants(now)
	s.resumes.expire(now)
	for _, f := range slices.Backward(s.feeds) {
		f.log.trim(now)
		s.list(now, f)
		if now.Sub(f.vouchedAt) > OrphanTimeout || !f.Live() && now.Sub(f.endedAt) > endedLinger {
			s.noteMissedEnd(f)
			s.Finish(now, f)
			s.forget(f)
		}
	}
	for _, r := range s.Catalog.Records() {
		s.endUnlessAwaited(now, r)
	}
}

// Stats describes the publication that a node carries for a stream.
type Stats struct {
	ID          media.StreamID
	CachedBytes int    // kept for children
	Requests    uint64 // keyframe requests received from children, before merging
	Unwatched   bool   // at an origin: its frames come, and no child wants them
}

// Stats lists the live publications that the node carries, and the streams that an edge keeps for a waiting sender.
func (s *Set) Stats() (streams []Stats) {
	for _, f := range s.feeds {
		if f.Live() && !f.bare {
			streams = append(streams, Stats{ID: f.Record.Stream, CachedBytes: f.log.size(), Requests: f.keyframes.received})
		}
	}
	for _, r := range s.Catalog.Records() {
		if s.streams.Of(r).keptSince != 0 {
			streams = append(streams, Stats{ID: r.Stream})
		}
	}
	return streams
}
