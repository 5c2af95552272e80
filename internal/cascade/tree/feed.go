package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// MaxStreams is the most live streams in a fleet. Every node carries them all.
	MaxStreams = 256
	// orphanLimit is how long a publication outlasts the last word of its origin. Until
	// then new viewers get its last picture, and a short partition ends nothing.
	orphanLimit = 10 * time.Second
	// endedLinger is how long a parent goes on saying that a publication has ended.
	endedLinger = 2 * time.Second
	// firstChunk is the number of a publication's first chunk, so that zero can mean none.
	firstChunk repair.Seq = 1
)

// feed is one publication as a node carries it.
type feed struct {
	record *record // whose taken is this publication
	id     wire.PublicationID

	next             repair.Seq     // every chunk before it has been released, or given up
	position         media.Position // the highest that the origin is known to have sent
	vouchedAt        mono.Time      // when the origin last said that it holds the publication
	endedAt          mono.Time      // zero until the sender has left and all its chunks are here
	keyframeRequests keyframeRequests
	source           source
	doubt            time.Duration // this and the next five are as in its offer
	lag              time.Duration
	follows          wire.PublicationID
	lead             media.Position
	keys             wire.Keys
	sounds           bool
	leaseEnd         mono.Time // until then it counts as delivering

	// Origins and relays.
	log      chunkLog
	pushed   repair.Seq // children have been sent every chunk before it
	requests uint64     // requests received from children

	// Relays and edges.
	intake

	// Edges.
	assembler assembler
	floor     media.Position    // the pictures up to it may have been shown
	named     media.Publication // as its frames describe it
}

// carry makes a publication the one that its stream shows, starting at chunk first.
func (n *Node) carry(now mono.Time, r *record, taken identity, first repair.Seq) *feed {
	if r.feed != nil {
		n.forget(r.feed)
	}
	f := &feed{record: r, id: taken.epoch.Publication, vouchedAt: now}
	f.moveTo(first)
	r.taken, r.feed, r.bid, r.endedAt = taken, f, wire.Bid{}, 0
	n.feeds, n.feedByID[f.id] = append(n.feeds, f), f
	n.announceDue, n.airChanged = true, true
	n.Log.Debug("carrying a publication", "stream", r.stream, "origin", taken.epoch.Origin, "epoch", taken.epoch.Number)
	return f
}

// moveTo continues the feed at chunk first, with nothing before it.
func (f *feed) moveTo(first repair.Seq) {
	f.next, f.pushed, f.assembler = first, first, newAssembler(first == firstChunk)
	f.log.restart(first)
}

func (n *Node) forget(f *feed) {
	n.feeds = without(n.feeds, f)
	delete(n.feedByID, f.id)
	f.record.feed = nil
}

// release takes the chunk that is numbered f.next.
func (n *Node) release(now mono.Time, f *feed, chunk *wire.Chunk) {
	f.next++
	if chunk.Position > f.position {
		f.position = chunk.Position
		f.record.reach(now, chunk.Position)
	}
	if chunk.Key && chunk.First && chunk.Track != media.Audio && now >= f.leaseEnd {
		n.airChanged = true // a standby may be about to start at the same keyframe
	}
	if chunk.Key && chunk.Last && chunk.Track != media.Audio {
		f.keyframeRequests.keyframe(chunk.Track, f.next)
	}
	if n.Tier != Edge {
		f.log.add(now, chunk)
		return
	}
	frame, stuck := f.assembler.add(chunk, f.floor)
	if frame != nil {
		f.date(now, frame)
		f.named.Lag = f.lag + max(f.source.trail.OrDefault(), f.source.skipped)
		frame.Publication = f.named
		last := &f.record.shown
		*last = shown{max(last.position, frame.Position), f.id, f.source, max(last.by, now.Add(-max(frame.Age-f.doubt, 0)))}
		n.Sink.Frame(now, f.record.stream, frame)
	} else if stuck && chunk.Track != media.Audio {
		n.mergeKeyframeRequest(now, f, chunk.Track, f.next, passedRequestLife)
	}
}

// date says how old a frame is as it reaches an edge. One that no beat has told of was sent after the latest beat.
func (f *feed) date(now mono.Time, frame *media.Frame) {
	frame.Age = max(now.Sub(f.record.taken.frameAt)+(f.offered-frame.Position).Duration(), 0)
	if frame.Doubt = f.doubt; frame.Position > f.offered {
		frame.Doubt += max(now.Sub(f.vouchedAt)-frame.Age, 0)
	}
}

// finish notes that a publication is over.
func (n *Node) finish(now mono.Time, f *feed) {
	if f.endedAt != 0 {
		return
	}
	f.endedAt, n.announceDue, n.airChanged = now, true, true
	if n.Tier == Edge {
		f.record.endedAt = now
		n.endStream(now, f.record)
	}
}

// endStream tells the sink that a stream is over, unless a sender is about to go on with it. Newcomers get its last picture meanwhile.
func (n *Node) endStream(now mono.Time, r *record) {
	if r.endedAt != 0 && (!r.awaited(now) || now.Sub(r.endedAt) > longestGroup) {
		r.endedAt = 0
		n.Sink.End(r.stream)
	}
}

// retireFeeds trims the caches, and drops the publications that have ended or lost their origin.
func (n *Node) retireFeeds(now mono.Time) {
	for _, f := range slices.Backward(n.feeds) {
		f.log.trim(now)
		switch {
		case now.Sub(f.vouchedAt) > orphanLimit:
			n.finish(now, f)
			n.forget(f)
		case f.endedAt != 0 && now.Sub(f.endedAt) > endedLinger:
			n.forget(f)
		}
	}
	for _, r := range n.memory.records {
		n.endStream(now, r)
	}
}

// heard says how far the publication has got.
func (f *feed) heard(now mono.Time) wire.Heard {
	taken := f.record.taken
	age := now.Sub(taken.frameAt)
	if f.offered != 0 { // chunks have come since the beat that gave the age
		age -= (f.position - f.offered).Duration()
	}
	heard := wire.Heard{Stream: f.record.stream, Epoch: taken.epoch, Position: f.position, Age: age}
	if f.record.epoch == taken.epoch {
		heard.Cutoff = f.record.cutoff
	}
	return heard
}

// offer describes the feed to children. It counts only the chunks that have left: a child would ask for the others, if they were then held up.
func (f *feed) offer(now mono.Time) wire.Offer {
	return wire.Offer{
		Heard: f.heard(now), StartAge: now.Sub(f.record.taken.startedAt), OriginAge: now.Sub(f.vouchedAt),
		Oldest: f.log.oldest, Seed: f.log.seed(), End: f.pushed, Ended: f.endedAt != 0 && f.pushed == f.next,
		Starved: f.hunger.starved, Sounds: f.sounds, Lease: f.leaseEnd.Sub(now), Source: f.source.told(now), Doubt: f.doubt, Lag: f.lag, Follows: f.follows, Lead: f.lead, Keys: f.keys,
	}
}
