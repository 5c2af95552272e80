package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// windowSpan is the most chunks between the first hole and the newest: more than a full cache.
	windowSpan = 1 << 16
	// staleAfter is how far behind a node may be and still fetch all that it missed.
	// Beyond it the viewers have moved, so it skips to the latest groups.
	staleAfter = 1500 * time.Millisecond
)

// intake is the receiving side of a feed.
type intake struct {
	window     *repair.Window[*wire.Chunk]
	horizon    horizon
	offered    media.Position // the highest that a parent has named; it is the one that frameAt dates
	levelAt    mono.Time      // when the feed last had all that its parents offered
	movedAt    mono.Time      // when it began, or last skipped
	bulkAt     mono.Time      // when it last had more holes than could be asked for at once
	hunger     hunger
	releasedAt mono.Time      // when it last moved forward
	released   media.Position // the highest that it has passed on
}

// takeOffer digests what a parent said of a publication at the given time.
func (n *Node) takeOffer(now, at mono.Time, offer *wire.Offer) {
	r := n.memory.of(offer.Stream)
	r.hear(now, at, &offer.Heard)
	if r.overtakes(offer.Epoch, offer.Position) {
		r.newsAt = now
	}
	offered := identity{epoch: offer.Epoch, startedAt: at.Add(-offer.StartAge), frameAt: at.Add(-offer.Age)}
	f := r.feed
	if f == nil || offer.Epoch != r.taken.epoch {
		if f = n.adopt(now, at, r, offered, offer); f == nil {
			return
		}
	}
	if offer.Position >= f.offered {
		f.doubt, f.lag, f.keys, f.sounds = offer.Doubt+now.Sub(at), offer.Lag, offer.Keys, offer.Sounds
	}
	r.taken.startedAt, r.taken.frameAt = offered.startedAt, max(r.taken.frameAt, offered.frameAt)
	f.position, f.offered = max(f.position, offer.Position), max(f.offered, offer.Position)
	f.vouchedAt = max(f.vouchedAt, at.Add(-offer.OriginAge))
	// The lease runs from now, however long the beat took: a far origin is not a failing one.
	if offer.Lease > 0 {
		f.leaseEnd = max(f.leaseEnd, now.Add(offer.Lease))
	} else if offer.OriginAge <= beatInterval && offer.Position >= f.position {
		f.leaseEnd = min(f.leaseEnd, now) // the origin itself says that it has stopped
	}
	if offer.Starved && f.next == offer.End {
		f.hunger.starved, f.hunger.since = true, 0
	}
	if offer.Ended && f.next >= offer.End {
		n.finish(now, f)
	}
}

// adopt begins to carry an offered publication, if it should. One that is halfway to being
// dropped as an orphan is left alone, or a node would drop it and take it up again by turns.
func (n *Node) adopt(now, at mono.Time, r *record, offered identity, offer *wire.Offer) *feed {
	if offer.Ended || offer.OriginAge > orphanLimit/2 || !r.admits(offered) {
		return nil
	}
	if r.feed == nil && len(n.feeds) >= MaxStreams {
		n.refusals.Do(func() {
			n.Log.Warn("too many live streams; this one is not carried", "stream", r.stream, "limit", MaxStreams)
		})
		return nil
	}
	f := n.carry(now, r, offered, offer.Seed)
	f.source, f.follows, f.lead = sourceOf(at, offer.Source), offer.Follows, offer.Lead
	r.shown.fit(f, offer, offered.frameAt, offer.Doubt+now.Sub(at))
	f.intake = intake{window: repair.NewWindow[*wire.Chunk](offer.Seed, windowSpan), movedAt: now}
	if n.Tier == Edge {
		n.Sink.Begin(r.stream)
	}
	return f
}

// takeChunk stores a chunk. One that comes on a silent link may have lain in the
// socket through a long pause; if it is still of use, it will be asked for again.
func (n *Node) takeChunk(now mono.Time, l *parentLink, chunk *wire.Chunk) {
	f := n.feedByID[chunk.Publication]
	if f == nil || f.endedAt != 0 || now.Sub(l.aliveAt) > linkTimeout {
		return
	}
	if held := l.offers[f.id]; held != nil {
		if chunk.Seq < held.end {
			l.pace.answered++
			l.window.answer(l.queue)
		}
		held.end = max(held.end, chunk.Seq+1)
	}
	if !f.window.Put(now, chunk.Seq, chunk) {
		return
	}
	n.counters.ChunksReceived++
	n.drain(now, f)
}

func (n *Node) drain(now mono.Time, f *feed) {
	for chunk, ok := f.window.Pop(); ok; chunk, ok = f.window.Pop() {
		f.releasedAt, f.released = now, max(f.released, chunk.Position)
		n.release(now, f, chunk)
	}
}

// reviewFeeds compares each feed with what is on offer, and moves fedAt up to the moment at which the node lacked nothing
// that viewers would get elsewhere. A dead sender or origin, or one's bad uplink, must not make a whole fleet of edges give up their viewers.
func (n *Node) reviewFeeds(now mono.Time) {
	for _, p := range n.linked {
		if p.link.active && p.link.good(now) {
			n.noteReach(p)
		}
	}
	var fedAt mono.Time
	for _, p := range n.linked {
		if p.link.active && p.link.good(now) && !n.awaitsOrigins(now, p) {
			fedAt = max(fedAt, p.link.fedAt)
		}
	}
	streams := n.streamsGot(now)
	for _, f := range n.feeds {
		others := streams - count(f.gets(now))
		if _, furthest := n.source(now, f, (*parentLink).good); furthest != nil && f.endedAt == 0 {
			f.horizon.note(now, furthest.end)
			// Skipping alone brings no picture, so it counts only once a chunk has followed.
			if f.releasedAt >= f.movedAt || f.next >= furthest.end {
				f.levelAt = max(f.levelAt, f.horizon.levelAt(f.next))
			}
			f.hunger.note(now, f.levelAt)
			f.record.gotAt = max(f.record.gotAt, min(f.levelAt, f.vouchedAt))
			// A node with nothing else to serve loses nothing by being unfed, and a cold one waits for what is coming.
			if others == 0 || !n.Ready(now) && !f.hunger.starved {
				fedAt = min(fedAt, f.levelAt)
			}
		}
		if _, held := n.source(now, f, (*parentLink).feeds); held != nil {
			n.follow(now, f, held)
		}
	}
	n.fedAt = max(n.fedAt, min(fedAt, now.Add(-n.behindOthers(now))))
}

// follow makes holes of all that the feeding parent has and the feed lacks,
// or skips to the parent's latest groups if what is missing is gone or stale.
func (n *Node) follow(now mono.Time, f *feed, held *holding) {
	stale := now.Sub(max(f.levelAt, f.movedAt)) > staleAfter
	if f.next < held.oldest || stale && f.next < held.seed {
		n.counters.Skips++
		f.movedAt = now
		f.window.SkipTo(held.seed)
		f.moveTo(held.seed)
		n.drain(now, f)
	}
	f.window.Expect(now, held.end)
}

// source returns the link that offers the most of a feed, among those that qualify.
func (n *Node) source(now mono.Time, f *feed, qualifies func(*parentLink, mono.Time) bool) (best *parentLink, held *holding) {
	for _, p := range n.linked {
		offered := p.link.offers[f.id]
		if offered == nil || !qualifies(p.link, now) {
			continue
		}
		if held == nil || offered.end > held.end {
			best, held = p.link, offered
		}
	}
	return best, held
}
