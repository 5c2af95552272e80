package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/origin/keyframe"
)

// A sender gets its turn by a bid. Its origin bids when the stream is vacant, or has a sender that this one displaces.
// The children, which hear every origin, name the best bid. The sender on air then lets its frames wait a little, so that it can
// stop short of the bidder's next keyframe once that has come. Of the bidders, only the one that the children name is asked for keyframes.

// Orders are what an origin is to do about a sender.
type Orders struct {
	State  signal.SenderState
	Wanted uint8         // bit 1<<layer is set for each layer whose keyframe is wanted
	MayAsk bool          // it is on air or about to be, so its keyframes are worth asking for
	Shared bool          // another connection may have its encoder, so each request needs a permit
	Trail  time.Duration // what a takeover by the sender would skip now; zero while it is on air
	Silent bool          // the sender is to get no RTCP, so that one which can publish elsewhere does
	End    error         // if set, the session is to be closed. A *signal.Refusal is for the sender to hear

	Outranks bool // it stands by, but will take over from the sender on air
}

// bidding is the state behind a publication's getting its turn.
type bidding struct {
	bid                  wire.Bid  // zero while it makes none
	asks                 bool      // its sender is to be asked for the keyframe that the bid needs
	claimedAt, restUntil mono.Time // since when it has been; zero if it is not
	delayedAt, yieldAt   mono.Time // since when it has had the sender on air wait, and stop

	named   naming    // as the best bid
	rivalAt mono.Time // when a child last told of another's bid
	waiting bool      // it is off the air, and its packets come or it keeps its bid
}

// naming is an unbroken run of reports that name a publication.
type naming struct{ since, last mono.Time }

// note takes a report that names it, or another in its place.
func (n *naming) note(now, sentAt mono.Time, named bool) {
	if !named {
		n.since = 0
		return
	}
	if n.since == 0 || sentAt.Sub(n.last) > keyframe.Window {
		n.since = now
	}
	n.last = max(n.last, sentAt)
}

// isNamed reports whether the children have the publication's bid for the best.
func (p *Publication) isNamed(now mono.Time) bool {
	return p.named.since != 0 && now.Sub(p.named.last) < p.node.Election.BidLife
}

// hasRival reports whether another sender's bid stands.
func (p *Publication) hasRival(now mono.Time) bool {
	return now.Sub(p.rivalAt) < p.node.Election.BidLife
}

// hear takes what a child says of the publication's stream.
func (p *Publication) hear(now, sentAt mono.Time, said *wire.OnAir) {
	ours := said.Bid.Session == p.id
	rival := said.Bid.Session != 0 && !ours
	p.noteCompany(now, said, rival)
	p.named.note(now, sentAt, ours)
	if rival {
		p.rivalAt = now
	}
}

// Poll does what is due, and says what the origin must do. Call it every few milliseconds.
func (p *Publication) Poll(now mono.Time, wall time.Time, s Sending) Orders {
	if end := p.review(now, s); end != nil {
		return Orders{End: end}
	}
	sendingFor, sending := p.sendingFor(now, &p.node.Election, s)
	heard := sending || now.Sub(s.HeardAt) < p.node.Election.Lease
	if p.waiting = !p.live() && !s.Behind && heard; !p.live() {
		p.dropShown(now)
		p.reviseBid(now, s, sending, sendingFor)
		p.takeOver(now, wall)
	}
	p.flush(now)
	orders := Orders{State: signal.Starting, Shared: p.sharesEncoder(now), Silent: p.node.unheard}
	switch {
	case p.live():
		orders.State, orders.Wanted = signal.OnAir, p.Wanted(now)|uint8(keyframe.All&^p.opened)
		orders.MayAsk = true
	case p.asks && p.isNamed(now) && len(p.held) == 0 && p.nextKeyframeFollows(now):
		orders.MayAsk, orders.Wanted = true, uint8(keyframe.All)
	}
	if !p.live() {
		orders.Trail = p.trail
	}
	if !p.live() && p.standsBy(now) {
		orders.State, orders.Outranks = signal.StandingBy, p.record.air.priority < p.rank.Priority
	}
	return orders
}

// standsBy reports whether a sender that is off the air is waiting behind another.
func (p *Publication) standsBy(now mono.Time) bool {
	air := &p.record.air
	waits := p.rank.StandsBy || p.aired && air.priority < p.rank.Priority
	return waits && air.carried(now) && (p.bid.Session == 0 || p.bid.Against != 0)
}

// nextKeyframeFollows reports whether a keyframe that is asked for now will come after all that was shown.
func (p *Publication) nextKeyframeFollows(now mono.Time) bool {
	if p.bid.Against != 0 {
		return p.frameAt == 0 || now.Sub(p.delayedAt) > p.bid.Delay
	}
	return now.Sub(p.record.shownUntil(now)) > unknownLag+p.lag()+beatInterval
}

// reviseBid decides whether to claim the stream, and what the sender on air must do.
func (p *Publication) reviseBid(now mono.Time, s Sending, sending bool, sendingFor time.Duration) {
	n, r := p.node, p.record
	if p.claimedAt != 0 && now.Sub(p.claimedAt) > p.node.Election.ClaimLife+p.trail {
		p.restUntil = now.Add(p.node.Election.ClaimRest)
	}
	var bid wire.Bid
	vacant := n.vacant(now, r)
	switch {
	case !p.waiting || now < p.restUntil || !n.informed(now) || p.outranked(now):
	case vacant && (!sending || !s.Askable && now >= p.leaseEnd):
		bid = wire.Bid{Session: p.id, Priority: -signal.MaxPriority - 1} // it may answer after all, if no other will
	case vacant && now.Sub(r.air.starvedAt) < carriedWithin:
		bid = p.challenge(now)
	case vacant:
		bid = wire.Bid{Session: p.id, Priority: p.rank.Priority}
	case p.source.restarts(r.air.source, r.lastFrameAt(now)): // a bid would hold back the frame that shows the two to be connected together
	case sending && !s.Late && r.air.carried(now) && p.displaces(now, sendingFor):
		bid = p.challenge(now)
	}
	if vacant && bid.Session != 0 && !s.Late && p.followsSound(now) { // the sound could not wait as long as a late one needs
		priority := bid.Priority
		bid = p.challenge(now)
		bid.Priority, bid.Delay = priority, max(bid.Delay, p.delayFor(now, p.node.Election.FirstLag))
	}
	n.announceDue = n.announceDue || bid.Session != 0 && (p.bid.Session == 0 || bid.Yield != p.bid.Yield)
	if bid != p.bid {
		n.Log.Debug("bidding", "stream", r.stream, "bid", bid, "vacant", vacant)
	}
	if p.bid = bid; bid.Session == 0 {
		p.named.since = 0
	}
	// One that is to displace a working sender is in no hurry, and is not asked while keyframes come anyway.
	p.asks = bid.Session != 0 && (vacant || (s.Askable || s.Retry) && now.Sub(p.keyAt) > keyframe.Window+silence)
	holdWhile(&p.claimedAt, p.asks, now)
	holdWhile(&p.delayedAt, bid.Delay > 0, now)
	holdWhile(&p.yieldAt, bid.Yield, now)
}

// followsSound reports whether another sender is on air with sound that has never had its picture. The stream counts
// as vacant, but that sound is to be heard until this sender's keyframe, which may be a group away.
func (p *Publication) followsSound(now mono.Time) bool {
	air := &p.record.air
	return air.sender != p.source.sender && air.carried(now) && !air.ended && !air.delivered && air.aired.AudioAt != 0 && air.aired.VideoAt == 0
}

// challenge returns a bid against the sender on air. The delay lets word of a keyframe reach that sender's origin
// before it has passed on a picture that the keyframe might repeat. So it stops only for one that has come.
func (p *Publication) challenge(now mono.Time) wire.Bid {
	bid := wire.Bid{Session: p.id, Priority: p.rank.Priority, Against: p.record.air.epoch.Publication}
	if p.frameAt == 0 {
		return bid
	}
	bid.Delay = max(p.bid.Delay, p.delayFor(now, p.lag()))
	if p.yieldAt != 0 && now.Sub(p.yieldAt) > p.node.Election.YieldLife {
		p.held = nil
	}
	// A sender that has to be stopped has not gone, so this one is no restart of it.
	r := p.record
	bid.Yield = len(p.held) > 0 && p.earliest(p.held[0], 0) > r.shownUntil(now) && !p.source.restarts(r.air.source, r.lastFrameAt(now))
	return bid
}

// delayFor returns how long the frames on air must wait, if a keyframe that follows them takes so long from capture.
func (p *Publication) delayFor(now mono.Time, lag time.Duration) time.Duration {
	return unknownLag + lag + p.node.farthestChild(now) + p.node.Election.YieldSlack
}

// holdWhile keeps the time since which a condition has held, or zero.
func holdWhile(since *mono.Time, holds bool, now mono.Time) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}
