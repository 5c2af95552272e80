package tree

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// A sender that replaces another at once may make no second keyframe for a long time, and its first is of use only if it
// follows all that was shown. So it bids as its handshake begins, and that waits until the other's frames are held back.

// Approach is called as the sender's handshake begins, and again for as long as it reports that the handshake must wait.
func (p *Publication) Approach(now mono.Time) (waits bool) {
	if p.approachedAt == 0 {
		p.approachedAt = now
	}
	// A sender that has shown nothing since the offer may have gone. One that is held back must not pass for that.
	r := p.record
	if !p.bidsAhead && p.approaches(now) && r.shownUntil(now) > p.source.sessionAt {
		p.bidsAhead, p.node.announceDue = true, true
	}
	// After a restart without a goodbye, the last frames may still be on their way.
	restarted := !r.air.ended && !p.carriesOn(now) && p.source.restarts(r.air.source, r.lastFrameAt(now))
	overlaps := p.approaches(now) || restarted || r.air.ended && !p.carriesOn(now) && p.room(now, heldFrame{captured: now}) <= 0
	return overlaps && now.Sub(p.approachedAt) < p.node.Election.LongestApproach && now.Sub(r.shownUntil(now)) <= unknownLag
}

// approaches reports whether the sender has yet to bring a frame, and will take the stream from one that is delivering when it does.
// One that may trail is not held back, since its first keyframe will be skipped anyway.
func (p *Publication) approaches(now mono.Time) bool {
	air := &p.record.air
	return p.approachedAt != 0 && now.Sub(p.approachedAt) < p.node.Election.ApproachLife && p.frameAt == 0 && !p.ended &&
		!air.ended && air.delivering(now) && !p.outranked(now) && p.displaces(now, 0) && p.rank.Trail.OrDefault() == 0
}

// advanceBid is the bid of a sender that approaches.
func (p *Publication) advanceBid(now mono.Time) wire.Bid {
	bid := p.challenge(now)
	bid.Delay = p.delayFor(now, p.node.Election.FirstLag)
	return bid
}

// backdate corrects the keyframes in hand by a later frame. An encoder with a backlog shows
// only as it catches up that its first pictures were older than their arrival said.
func (p *Publication) backdate(frame *media.Frame, captured mono.Time) {
	for i := range p.held {
		if f := &p.held[i]; f.Key && f.Track == frame.Track && p.counts(frame) {
			f.captured = min(f.captured, captured.Add((f.Position - frame.Position).Duration()))
		}
	}
}
