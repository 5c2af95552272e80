package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

// There is one way on air: at a keyframe that was captured after the last frame of the publication before.
// Positions cannot show that, since every publication places its pictures anew. So origins and edges go by time.

const (
	// unknownLag is how far one connection of an encoder may trail another, beyond what its origin can measure.
	unknownLag = 250 * time.Millisecond
	// startMargin puts a new timeline clear of the old one, whose layers and ages are not exact.
	startMargin = 200 * time.Millisecond
	// heldSound is how much sound is kept for a sender that is off the air.
	heldSound = 700 * time.Millisecond
)

// outlet is the way from a sender's frames to the tree.
type outlet struct {
	held    []heldFrame    // off the air, from a keyframe that it could start at; on air, those that wait for a bidder
	readyAt mono.Time      // off the air, since when it has held one
	shift   media.Position // from the sender's positions to the stream's
	floor   media.Position // the pictures up to it may have been shown
	latest  [media.Tracks]media.Position
	opened  keyframe.Layers // the tracks that have had a keyframe on air

	delay                 time.Duration // what a bidder has asked for
	delayUntil, stopUntil mono.Time
}

type heldFrame struct {
	*media.Frame
	arrived, captured mono.Time
	digest            int64 // zero unless it is a sample
}

// Deliver takes a sender's next frame, whose chain must be whole, and passes it down the tree if the sender is on air. The
// frame's position may count from anywhere, and is changed. Captured is no later than any origin can have had its picture.
func (p *Publication) Deliver(now mono.Time, wall time.Time, frame *media.Frame, captured mono.Time) {
	p.note(now, &p.node.Election, frame, captured)
	digest := p.sampler.Digest(frame)
	if !p.live() && frame.Key && frame.Track != media.Audio {
		p.held = slices.DeleteFunc(p.held, func(f heldFrame) bool { return f.Track == frame.Track })
	}
	// Audio says nothing of the video's trail, since two video encoders may share it.
	if !p.live() && (digest > 0 || digest < 0 && (p.lead == media.Audio || now >= p.leaseEnd)) {
		p.meter.Add(now, digest, captured)
	}
	p.held = append(p.held, heldFrame{frame, now, captured, digest})
	if !p.live() {
		p.backdate(frame, captured)
		p.dropShown(now)
		p.takeOver(now, wall)
	}
	p.flush(now)
}

// giveWay obeys a bid against the publication for as long as it stands. No frame is lost if nothing comes of it.
func (p *Publication) giveWay(now mono.Time, bid wire.Bid) {
	if now >= p.delayUntil {
		p.delay = 0
	}
	if bid.Delay > 0 {
		p.delay, p.delayUntil = max(p.delay, bid.Delay+p.node.farthestChild(now)), now.Add(p.node.Election.BidLife)
	}
	if bid.Yield {
		p.node.announceDue = p.node.announceDue || now >= p.stopUntil
		p.stopUntil, p.feed.leaseEnd = now.Add(p.node.Election.BidLife), now
	}
}

// flush passes on the frames of a sender on air that need wait no longer.
func (p *Publication) flush(now mono.Time) {
	if !p.live() || now < p.stopUntil || p.Superseded() {
		return
	}
	p.feed.leaseEnd = p.leaseEnd
	due := 0
	for ; due < len(p.held) && (now >= p.delayUntil || now.Sub(p.held[due].arrived) >= p.delay); due++ {
		p.forward(now, p.held[due])
	}
	p.held = slices.Delete(p.held, 0, due)
}

func (p *Publication) forward(now mono.Time, f heldFrame) {
	f.Position = max(f.Position+p.shift, p.latest[f.Track]+1)
	f.Position += f.Position & 1 // odd CSRCs are names
	p.latest[f.Track] = f.Position
	if f.Key && f.Position.After(p.floor) {
		p.opened |= keyframe.Only(f.Track)
	}
	// Sound without its picture would leave no moment for a standby to begin at, unless it waits for that one's bid.
	stalled := !p.counts(f.Frame) && now >= p.leaseEnd && p.hasRival(now)
	if p.opened == keyframe.Only(media.Audio) && !p.counts(f.Frame) {
		f.Alone, f.Layers, stalled = true, 1, stalled && now >= p.delayUntil
	}
	if p.opened.Has(f.Track) && !stalled {
		p.feed.lag, p.feed.sounds = f.arrived.Sub(f.captured)+unknownLag, p.lead == media.Audio || p.soundAt != 0 && now.Sub(p.soundAt) < soundBreak
		if f.digest != 0 {
			p.feed.keys[f.Track] = wire.Key{Position: f.Position, Digest: f.digest}
		}
		p.send(now, f.arrived, f.Frame)
	}
}

// earliest returns when a frame's picture can first have been at another origin. But for the trail, it is taken to be no older than notBefore.
func (p *Publication) earliest(f heldFrame, notBefore mono.Time) mono.Time {
	return max(f.captured.Add(-unknownLag), notBefore).Add(-p.trail)
}

// carriesOn reports whether the stream's last publication is an earlier session of this sender, which sends each picture once.
func (p *Publication) carriesOn(now mono.Time) bool {
	return !p.aired && p.record.aligned(now) && p.source.follows(p.record.air.source)
}

// aligned reports whether the publication that children carry is the last that anyone has heard of.
func (r *record) aligned(now mono.Time) bool {
	return r.air.frameAt != 0 && now.Sub(max(r.air.frameAt, r.air.carriedAt)) < orphanLimit && r.air.position+media.Second >= r.position
}

// shownUntil returns the latest that an origin can have had the last frame on air.
func (r *record) shownUntil(now mono.Time) mono.Time {
	last := r.air.frameAt.Add(r.air.doubt)
	if r.aligned(now) {
		return last.Add(max(r.position-r.air.position, 0).Duration())
	}
	return max(last, r.positionAt)
}

// lastFrameAt is shownUntil for comparing with the time of an offer. A sender that hangs up and calls again leaves no time to doubt the ages by.
func (r *record) lastFrameAt(now mono.Time) mono.Time {
	if r.air.ended {
		return r.shownUntil(now).Add(-r.air.doubt)
	}
	return r.shownUntil(now)
}

// stoodFrom returns the time from which the next publication moves the timeline on. A sender that was slower than real time has left
// positionAt far behind its last frame. To make that up would be a leap with no silence, for which a browser stands still as long.
// Word that came as the node woke may be as old as its pause.
func (n *Node) stoodFrom(now mono.Time, r *record) mono.Time {
	if last := r.air.frameAt.Add(-r.air.doubt); r.aligned(now) && last.Sub(max(r.positionAt, n.wokeAt)) > outlived {
		return last
	}
	return r.positionAt
}

// room returns how long after the last frame on air a keyframe was captured, at the least. It may repeat a picture unless that is above zero.
func (p *Publication) room(now mono.Time, key heldFrame) time.Duration {
	r := p.record
	room := p.earliest(key, p.source.sessionAt).Sub(r.shownUntil(now))
	if r.air.ended && p.trail == 0 {
		room = max(room, p.source.sessionAt.Sub(r.lastFrameAt(now)))
	}
	return room
}

// startsBySound reports whether a sender whose picture has stopped is to go on air with its sound, since no other has anything.
// It does not count as delivering then, so any that has a picture takes over.
func (p *Publication) startsBySound(now mono.Time) bool {
	r := p.record
	outwaited := now.Sub(r.shownUntil(now)) >= trail.SettleTime+heldSound
	// One that is only still may change at any moment. One whose sound has stopped as well may have stalled, and would come back without its chain.
	gone := r.air.ended || !r.air.carried(now) || r.air.sender == p.source.sender || r.air.sounds && outwaited
	return gone && p.lead != media.Audio && !p.waiting && !p.hasRival(now) && now.Sub(max(p.frameAt, p.soundBackAt, p.source.sessionAt, r.shownUntil(now))) > PictureWait
}

// dropShown leaves a sender that is off the air only the frames from its first keyframe that follows all that was shown.
func (p *Publication) dropShown(now mono.Time) {
	carriesOn, bySound := p.carriesOn(now), p.startsBySound(now)
	p.reviseTrail(now)
	p.held = slices.DeleteFunc(p.held, func(f heldFrame) bool { return f.Track == media.Audio && now.Sub(f.arrived) > heldSound })
	first := slices.IndexFunc(p.held, func(f heldFrame) bool {
		return f.Key && (p.counts(f.Frame) || bySound) && now.Sub(f.arrived) < longestGroup && (carriesOn || p.room(now, f) > 0)
	})
	if first < 0 {
		first = len(p.held)
	}
	p.held = slices.Delete(p.held, 0, first)
}

// newsWithin returns how long it may take to hear that the sender on air has gone on at the keyframe in hand. Its origin may be
// in the farthest zone.
func (p *Publication) newsWithin(now mono.Time) time.Duration {
	return beatInterval + p.node.nearestChild(now) + p.node.farthestChild(now)/2
}

// takeOver goes on air, if the stream is ours to take and a keyframe is in hand.
func (p *Publication) takeOver(now mono.Time, wall time.Time) {
	n, r := p.node, p.record
	if holdWhile(&p.readyAt, len(p.held) > 0, now); p.readyAt == 0 || p.ended || !n.informed(now) || p.outranked(now) {
		return
	}
	carriesOn, vacant := p.carriesOn(now), n.vacant(now, r)
	// A better bid that crossed ours is heard of within two round trips.
	won := vacant && p.bid.Session != 0 && p.isNamed(now) && now.Sub(p.named.since) >= 2*n.farthestChild(now)
	unopposed := !p.hasRival(now) && (carriesOn || vacant && (!p.rank.StandsBy || !p.counts(p.held[0].Frame)))
	// The sender on air may be going on at this very keyframe. Edges would drop our copy as shown, and its own with its publication.
	// So the keyframe is held until a child has had time to say so.
	mayGoOn := !carriesOn && !r.air.ended && r.air.carried(now) && now.Sub(p.readyAt) < p.newsWithin(now)
	if !won && !unopposed || mayGoOn {
		return
	}
	p.meter.Settle(p.reference())
	p.source.opening, p.source.skipped = p.sampler.Opening, p.trail
	p.source.restarted = p.source.restarts(r.air.source, r.lastFrameAt(now))
	key := p.held[0]
	start := max(media.Position(wall.UnixMicro()*9/100)-media.Ticks(now.Sub(key.arrived)), media.Second)
	if r.position > 0 {
		start = r.position + media.Ticks(max(key.arrived.Sub(n.stoodFrom(now, r)), 0)+startMargin)
	}
	var follows wire.PublicationID
	var lead media.Position
	p.floor = r.position
	if r.aligned(now) {
		follows = r.air.epoch.Publication
	}
	if follows != 0 && !carriesOn {
		lead = max(start-max(r.position, r.air.position)-max(media.Ticks(p.room(now, key)), 2*media.SameInstant), 0)
		p.floor += lead
	}
	n.Log.Debug("going on air", "stream", r.stream, "follows", follows, "lead", lead.Duration(), "held", now.Sub(key.arrived))
	p.begin(now, wall, start, key.arrived)
	p.feed.follows, p.feed.lead = follows, lead
	p.bidding, p.outlet = bidding{}, outlet{held: p.held, shift: start - key.Position, floor: p.floor}
	p.aired, p.outrankedAt = true, 0
}

// shown is the latest frame that an edge has passed on.
type shown struct {
	position    media.Position
	publication wire.PublicationID
	source      source
	by          mono.Time // its origin had it no later
}

// fit relates a new feed, whose origin had its newest frame at frameAt, to what the edge has shown. The feed's floor is the
// position up to which it may hold those pictures. Its lead serves viewers who have seen more of the last publication elsewhere.
func (s *shown) fit(f *feed, offer *wire.Offer, frameAt mono.Time, doubt time.Duration) {
	f.floor, f.named = s.position, media.Publication{Name: media.PublicationName(f.id) | 1, Ordinal: offer.Epoch.Ordinal}
	if s.by == 0 || s.publication == f.id || f.source.follows(s.source) {
		return
	}
	slack := doubt + max(f.source.trailBehind(s.source, s.by), f.source.skipped)
	lead, restarted := offer.Lead, f.source.restarted
	if s.publication != offer.Follows {
		lead, restarted = offer.Position+media.Ticks(s.by.Sub(frameAt)+slack+offer.Lag)-s.position, f.source.restarts(s.source, s.by)
	}
	f.named.Concurrent, f.named.Lead = f.source.sessionAt.Add(doubt+unknownLag) < s.by.Add(-doubt), lead
	// A sender counts as a restart only if the last one had stopped. Any edge or viewer that has had more of the last one,
	// as beyond a split, knows that there are two encoders, and must skip the trail.
	if restarted {
		f.named.Lead += media.Ticks(signal.DefaultTrail)
	}
	if f.named.Concurrent {
		lead = f.named.Lead
	}
	if f.source.sessionAt.Add(-slack) <= s.by {
		f.floor += max(lead, 0)
	}
}
