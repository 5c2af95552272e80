package feed

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// StaleAfter is how far behind a node may be and still fetch all that it missed.
	// By then its viewers have failed over, so it skips to the latest groups.
	StaleAfter = 1500 * time.Millisecond
	// windowSpan is the most chunks between the first hole and the newest: more than a full log.
	windowSpan = 1 << 16
	// A feed is starved once it has been over starvedLag behind for starvedAfter, which is longer than a failover to another parent takes.
	starvedLag, starvedAfter = 300 * time.Millisecond, time.Second
	// maxFeeds leaves room for the publications that have just ended, and for those that origins admit together at the fleet's limit.
	maxFeeds = catalog.MaxStreams * 3 / 2
	// maxMarks covers more than StaleAfter, even if three parents' beats each leave a mark.
	maxMarks = 128
)

// intake is the receiving side of a feed.
type intake struct {
	window      *repair.Window[*wire.Chunk]
	horizon     horizon
	offered     media.Position // the highest that a parent has named; Carried.FrameAt is its time
	offeredAt   mono.Time      // when a live, fed parent last offered the feed
	caughtUpAt  mono.Time      // when it last had all that its parents offered
	restartedAt mono.Time      // when it began, or last skipped
	released    media.Position // the highest that it has passed on
	releasedAt  mono.Time
	bulkAt      mono.Time // when it last had more holes than could be asked for at once

	seedTo    media.Position // the origin had sent this much when the feed began
	inBlocked bool           // it is in its Set's list
	starved   bool
	flipSince mono.Time // since when it has looked the opposite of starved, or zero
}

// TakeOffer merges what a parent said of a publication at sentAt. It returns the feed if the node has just begun to carry it.
func (s *Set) TakeOffer(now, sentAt mono.Time, offer *wire.Offer) (began *Feed) {
	r := s.Catalog.Of(offer.Stream)
	r.HearOffer(now, sentAt, &offer.Heard)
	span := catalog.Span{Epoch: offer.Epoch, StartedAt: sentAt.Add(-offer.StartAge), FrameAt: sentAt.Add(-offer.Age)}
	f := s.Of(r)
	if s.demand.scope < wire.AllChunks && s.Matches(r.Stream) {
		s.Want(now, r)
	}
	takesChunks := s.Wants(r) && !offer.Bare
	// One that is halfway to being dropped as an orphan is left alone, or the node would drop it and take it up again by turns.
	worthTaking := !offer.Ended && offer.OriginAge <= OrphanTimeout/2
	switch {
	case f == nil || offer.Epoch != r.Carried.Epoch:
		// A bare offer of a wanted stream does not displace what the node has. That parent is about to fetch the chunks.
		follows := s.Scope() >= wire.AllOffers && (f == nil || f.bare) && s.streams.Of(r).keptSince == 0
		if !worthTaking || !takesChunks && !follows || !splice.Admits(r.Carried, span) || f == nil && len(s.feeds) >= maxFeeds {
			return nil
		}
		f = s.adopt(now, sentAt, r, span, offer, takesChunks)
		began = f
	case f.bare && takesChunks && worthTaking && f.Live():
		f = s.adopt(now, sentAt, r, span, offer, true)
	}
	if f.bare && offer.End > f.next {
		f.restartAt(offer.End)
	}
	in := &f.intake
	if offer.Position >= in.offered {
		f.doubt, f.Lag, f.Keys, f.Tracks = offer.Doubt+now.Sub(sentAt), offer.Lag, offer.Keys, offer.Tracks
	}
	r.Carried.StartedAt, r.Carried.FrameAt = span.StartedAt, max(r.Carried.FrameAt, span.FrameAt)
	f.Position, in.offered = max(f.Position, offer.Position), max(in.offered, offer.Position)
	f.vouchedAt = max(f.vouchedAt, sentAt.Add(-offer.OriginAge))
	// The lease runs from now, however long the beat took: a far origin is not a failing one.
	if offer.Lease > 0 {
		f.LeaseEnd = max(f.LeaseEnd, now.Add(offer.Lease))
	} else if offer.OriginAge <= hop.BeatInterval && offer.Position >= f.Position {
		f.LeaseEnd = min(f.LeaseEnd, now) // the origin itself says that frames have stopped
	}
	if offer.Starved && f.next == offer.End {
		in.starved, in.flipSince = true, 0
	}
	if offer.Ended && f.next >= offer.End {
		s.Finish(now, f)
	}
	return began
}

// adopt begins to carry an offered publication, from its latest groups, or else to follow it with a bare feed.
func (s *Set) adopt(now, sentAt mono.Time, r *catalog.Record, span catalog.Span, offer *wire.Offer, takesChunks bool) *Feed {
	first := offer.Seed
	if takesChunks {
		first = s.resumes.take(offer)
		// A recorder, and a relay that feeds one, need all of a new publication, however many keyframes it has had by now.
		if offer.Oldest == FirstChunk && offer.StartAge <= StaleAfter && s.Matches(r.Stream) {
			first = FirstChunk
		}
		s.noteMissedAtChange(now, r, span, offer, first)
	}
	f := s.carry(now, r, span, first)
	f.Source, f.follows, f.lead, f.after = splice.SourceOf(sentAt, offer.Source), offer.Follows, offer.Lead, offer.After
	if f.bare = !takesChunks; f.bare {
		return f
	}
	f.intake = intake{window: repair.NewWindow[*wire.Chunk](first, windowSpan), restartedAt: now, seedTo: offer.Position}
	if s.sink != nil {
		f.frames.floor, f.frames.described = s.streams.Of(r).shown.Fit(now, sentAt, offer)
		s.sink.Begin(r.Stream)
	}
	return f
}

// TakeChunk stores a chunk from a parent, releases all that no longer has a gap before it, and reports whether the chunk was new.
func (s *Set) TakeChunk(now mono.Time, f *Feed, chunk *wire.Chunk) bool {
	if s.sink == nil || chunk.Seq != f.intake.window.Next() { // it will be kept beyond this call
		chunk = chunk.Own()
	}
	isNew := f.intake.window.Put(now, chunk.Seq, chunk)
	s.drain(now, f)
	s.noteHoles(f)
	return isNew
}

func (s *Set) drain(now mono.Time, f *Feed) {
	in := &f.intake
	for chunk, ok := in.window.Pop(); ok; chunk, ok = in.window.Pop() {
		in.releasedAt, in.released = now, max(in.released, chunk.Position)
		s.release(now, f, chunk)
	}
}

// Holding is the part of a publication that a parent has. Its fields are as in wire.Offer.
type Holding struct{ Oldest, Seed, End repair.Seq }

// Follow marks as holes all that the feeding parent has and the feed lacks.
// If that is gone or stale, it skips to the parent's latest groups, and reports so.
func (s *Set) Follow(now mono.Time, f *Feed, held Holding) (skipped bool) {
	in := &f.intake
	stale := !s.Patient && now.Sub(max(in.caughtUpAt, in.restartedAt)) > StaleAfter
	if skipped = f.next < held.Oldest || stale && f.next < held.Seed; skipped {
		in.restartedAt = now
		in.window.SkipTo(held.Seed)
		f.restartAt(held.Seed)
		s.drain(now, f)
	}
	in.window.Expect(now, held.End)
	s.noteHoles(f)
	return skipped
}

func (s *Set) noteHoles(f *Feed) {
	if _, blocked := f.Blocked(); blocked && !f.intake.inBlocked {
		s.blocked, f.intake.inBlocked = append(s.blocked, f), true
	}
}

// WithHoles returns the feeds that lack chunks. The caller must not change the slice.
func (s *Set) WithHoles() []*Feed {
	s.blocked = slices.DeleteFunc(s.blocked, func(f *Feed) bool {
		_, f.intake.inBlocked = f.Blocked()
		return !f.intake.inBlocked || s.byID[f.ID] != f
	})
	return s.blocked
}

// Measure compares a feed with the furthest end that a live, fed parent offers. It updates CaughtUpAt and Starved.
func (s *Set) Measure(now mono.Time, f *Feed, furthest repair.Seq) {
	in := &f.intake
	in.horizon.note(now, furthest)
	// Skipping alone brings no picture, so it counts only once a chunk has followed.
	if in.releasedAt >= in.restartedAt || f.next >= furthest {
		in.caughtUpAt = max(in.caughtUpAt, in.horizon.lastWithin(f.next))
	}
	if now.Sub(in.offeredAt) > hop.LinkTimeout {
		in.flipSince = 0
	}
	in.offeredAt = now
	// A skip catches up for a moment, so it takes as long to stop being starved as to begin.
	behind := !s.fetching(now, f) && now.Sub(in.caughtUpAt) > starvedLag
	if hold.While(&in.flipSince, behind != in.starved, now); in.flipSince != 0 && now.Sub(in.flipSince) > starvedAfter {
		in.starved, in.flipSince = behind, 0
	}
}

// Starved reports whether parents keep offering chunks that do not arrive. Beats are small, and may get through where media does not.
func (f *Feed) Starved() bool { return f.intake.starved }

// Seeded reports whether the feed has passed on what the origin had sent when it began.
func (f *Feed) Seeded() bool { return !f.bare && f.intake.released >= f.intake.seedTo }

// CaughtUpAt returns when the feed last had all that its parents offered.
func (f *Feed) CaughtUpAt() mono.Time { return f.intake.caughtUpAt }

// OfferedAt returns when a live, fed parent last offered the feed.
func (f *Feed) OfferedAt() mono.Time { return f.intake.offeredAt }

// BehindOrigin returns how much of what the origin has sent has not been released here.
func (f *Feed) BehindOrigin() media.Position { return f.Position - f.intake.released }

// EndOfferedAt returns the furthest end that was on offer at t, or zero.
func (f *Feed) EndOfferedAt(t mono.Time) repair.Seq {
	for _, m := range slices.Backward(f.intake.horizon) {
		if m.first <= t {
			return m.end
		}
	}
	return 0
}

// Blocked reports whether the feed has a hole, and since when it has had its first.
func (f *Feed) Blocked() (since mono.Time, blocked bool) {
	if f.bare {
		return 0, false
	}
	return f.intake.window.Blocked()
}

// Stalled reports whether the feed has a hole, and since when it has been behind. Seeding does not count while it makes progress.
func (f *Feed) Stalled() (since mono.Time, stalled bool) {
	since, stalled = f.Blocked()
	if since = max(since, f.intake.releasedAt); f.intake.caughtUpAt != 0 {
		since = min(since, f.intake.caughtUpAt)
	}
	return since, stalled
}

// DueHoles appends the holes to ask for now: up to limit of those that are new, or were last asked for over retry ago.
// If it may insist, and there are few, it adds some whose repair is overdue without waiting out another round trip.
func (f *Feed) DueHoles(holes []repair.Seq, now mono.Time, retry time.Duration, limit int, mayInsist bool) (due []repair.Seq, insists bool) {
	const insistInterval, insistBurst = 40 * time.Millisecond, 8
	in := &f.intake
	if holes = in.window.Due(holes, now, repair.Schedule{Reorder: hop.ReorderWait, Retry: retry, Limit: limit}); len(holes) == limit {
		in.bulkAt = now
	}
	if !mayInsist || now.Sub(in.bulkAt) <= retry {
		return holes, false
	}
	return in.window.Due(holes, now, repair.Schedule{Reorder: hop.ReorderWait + retry, Retry: insistInterval, Limit: insistBurst}), true
}

// horizon is the recent history of the newest chunk that any parent offered. Ends and times both rise. It turns a distance
// in chunks into one in time, whatever the stream's rate: a still picture that is two seconds old is not behind at all.
type horizon []mark

// mark says that from first to last, chunks were known to exist up to end and no further.
type mark struct {
	end         repair.Seq
	first, last mono.Time
}

// note records the furthest end on offer now. That falls when the parent that led is lost.
func (h *horizon) note(now mono.Time, end repair.Seq) {
	marks, first := *h, now
	for len(marks) > 0 && marks[len(marks)-1].end >= end {
		marks, first = marks[:len(marks)-1], marks[len(marks)-1].first
	}
	if len(marks) == maxMarks {
		marks = slices.Delete(marks, 0, 1)
	}
	marks = append(marks, mark{end: end, first: first, last: now})
	*h = marks
}

// lastWithin returns the last time at which nothing from next on was on offer, or zero.
func (h *horizon) lastWithin(next repair.Seq) mono.Time {
	for _, m := range slices.Backward(*h) {
		if m.end <= next {
			return m.last
		}
	}
	return 0
}
