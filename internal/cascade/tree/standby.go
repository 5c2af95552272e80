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
// stop short of the bidder's next keyframe once that has come. Only the one whom the children name may be asked for keyframes.

const (
	// steadyAfter is how long a sender must have run without a break to take the stream from one that is delivering.
	steadyAfter = 6 * time.Second
	// yieldSlack is for a keyframe that is slower than the last, and for the ticks on which origins act.
	yieldSlack = 60 * time.Millisecond
	// yieldLife is ample for a yield to be obeyed, and for word of that to come back.
	yieldLife = 2 * time.Second
	// A bid that keeps others from being asked, and has not got its sender on air in claimLife, makes way for them for claimRest.
	claimLife, claimRest = longestGroup, 3 * time.Second
	// A bidder waits for viewers' requests that begin in the first wantedLife of a spell, and for that long: time for the sender
	// on air to get its turn back and answer. A spell ends after wantedBreak without one.
	wantedLife, wantedBreak = 4 * time.Second, time.Second
)

// Orders are what an origin is to do about a sender.
type Orders struct {
	State   signal.SenderState
	Wanted  uint8         // bit 1<<layer is set for each layer whose keyframe is wanted
	AskFrom mono.Time     // no keyframe request may go out earlier
	Trail   time.Duration // what a takeover by the sender would skip now; zero while it is on air
	Silent  bool          // the sender is to get no RTCP, so that one which can publish elsewhere does
	End     error         // if set, the session is to be closed. A *signal.Refusal is for the sender to hear

	Outranks bool // it stands by, but will take over from the sender on air
}

// bidding is the state behind a publication's getting its turn.
type bidding struct {
	bid                  wire.Bid  // zero while it makes none
	claimedAt, restUntil mono.Time // since when the bid has kept others from being asked; zero if it does not
	delayedAt, yieldAt   mono.Time // since when it has had the sender on air wait, and stop
	waitedFor            mono.Time // the start of the latest spell of requests that it has let go first
	pausedAt             mono.Time // when its picture was last found to have stopped

	named   naming    // as the best bid
	askable naming    // as the one that may be asked
	rivalAt mono.Time // when a child last told of another's bid
	waiting bool      // it is off the air, and its packets come or it keeps its bid
}

// naming is an unbroken run of reports that name a publication.
type naming struct{ since, last mono.Time }

// note takes a report that names it, or another in its place. In a gap shorter than a window, no other can have been asked.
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

func (n naming) stands(now mono.Time) bool { return n.since != 0 && now.Sub(n.last) < silence }

// spell is a run of reports without a long break. It rose again after its latest short one.
type spell struct {
	since, rose, last mono.Time
	before            mono.Time // the end of the one before, or else when the sender went on air
}

func (s *spell) note(now mono.Time) {
	if s.since == 0 || now.Sub(s.last) > wantedBreak {
		s.since, s.before = now, s.last
	}
	if s.rose == 0 || now.Sub(s.last) > silence {
		s.rose = now
	}
	s.last = now
}

// hear takes what a child says of the publication's stream.
func (p *Publication) hear(now, sentAt mono.Time, said *wire.OnAir) {
	ours := said.Bid.Session == p.id
	rival := said.Bid.Session != 0 && !ours
	order := 1 // of the child's epoch against ours
	if p.live() {
		order = said.Epoch.Compare(p.record.taken.epoch)
	}
	another := said.Delivering && said.Sender != p.source.sender
	if said.Standby != 0 && said.Standby != p.source.sender || p.rank.StandsBy && (another || rival && said.Standby == 0) || another && said.Priority != 0 {
		p.otherAt, p.otherLease = now, max(now, p.leaseEnd)
	}
	p.named.note(now, sentAt, ours)
	switch {
	case said.Bid.Asks:
		p.askable.note(now, sentAt, ours)
	case order >= 0:
		p.askable.note(now, sentAt, order == 0)
	}
	if rival {
		p.rivalAt = now
	}
}

// Poll does what is due, and says what the origin must do. Call it every few milliseconds.
func (p *Publication) Poll(now mono.Time, wall time.Time, s Sending) Orders {
	p.askedAt = s.AskedAt
	if end := p.review(now, s); end != nil {
		return Orders{End: end}
	}
	sendingFor, sending := p.sendingFor(now, s)
	heard := sending || now.Sub(s.HeardAt) < leastLease
	if p.waiting = !p.live() && !s.Behind && (heard || p.keepsBid(now, s)); !p.live() {
		if !heard {
			p.pausedAt = now
		}
		p.dropShown(now)
		p.reviseBid(now, s, sending, sendingFor)
		p.takeOver(now, wall)
	}
	p.flush(now)
	p.noteMute(now, s)
	orders := Orders{State: signal.Starting, AskFrom: p.askFrom(now, s), Silent: p.node.unheard}
	switch {
	case p.live():
		orders.State, orders.Wanted = signal.OnAir, p.Wanted(now)|uint8(keyframe.All&^p.opened)
	case p.bid.Asks && len(p.held) == 0 && p.nextKeyframeFollows(now):
		orders.Wanted = uint8(keyframe.All)
	}
	if !p.live() {
		orders.Trail = p.trail
	}
	if !p.live() && p.standsBy(now) {
		orders.State, orders.Outranks = signal.StandingBy, p.record.air.priority < p.rank.Priority
	}
	return orders
}

// keepsBid reports whether a sender that is to replace another goes on bidding through a pause. A new bid would
// wait a window anew, and so miss the span in which its first request needs no turn.
func (p *Publication) keepsBid(now mono.Time, s Sending) bool {
	return p.bid.Asks && p.bid.Against == 0 && p.otherAt != 0 && now.Sub(s.HeardAt) < PictureWait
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
	if p.claimedAt != 0 && now.Sub(p.claimedAt) > claimLife+p.trail {
		p.restUntil = now.Add(claimRest)
	}
	var bid wire.Bid
	vacant := n.vacant(now, r)
	switch {
	case !p.waiting || now < p.restUntil || !n.informed(now) || p.outranked(now):
	case vacant && (!sending || !s.Askable && now >= p.leaseEnd):
		bid = wire.Bid{Session: p.id, Priority: -signal.MaxPriority - 1, Asks: true} // it may answer after all, if no other will
	case vacant && now.Sub(r.air.starvedAt) < carriedWithin:
		bid = p.challenge(now, true)
	case vacant:
		bid = wire.Bid{Session: p.id, Priority: p.rank.Priority, Asks: true}
	case sending && !s.Late && r.air.carried(now) && p.displaces(now, sendingFor):
		bid = p.challenge(now, (s.Askable || s.Retry) && !p.letsViewersAsk(now, s))
	}
	if vacant && bid.Session != 0 && !s.Late && p.followsSound(now) { // the sound could not wait as long as a late one needs
		priority := bid.Priority
		bid = p.challenge(now, true)
		bid.Priority, bid.Delay = priority, max(bid.Delay, p.delayFor(now, firstLag))
	}
	n.announceDue = n.announceDue || bid.Session != 0 && (p.bid.Session == 0 || bid.Yield != p.bid.Yield)
	if bid != p.bid {
		n.Log.Debug("bidding", "stream", r.stream, "bid", bid, "vacant", vacant)
	}
	if p.bid = bid; bid.Session == 0 {
		p.named.since, p.askable.since = 0, 0
	}
	holdWhile(&p.claimedAt, bid.Asks, now)
	holdWhile(&p.delayedAt, bid.Delay > 0, now)
	holdWhile(&p.yieldAt, bid.Yield, now)
}

// followsSound reports whether another sender is on air with sound that has never had its picture. The stream counts
// as vacant, but that sound is to be heard until this sender's keyframe, which may be a group away.
func (p *Publication) followsSound(now mono.Time) bool {
	air := &p.record.air
	return air.sender != p.source.sender && air.carried(now) && !air.ended && !air.delivered && air.aired.AudioAt != 0 && air.aired.VideoAt == 0
}

// letsViewersAsk reports whether the turn to ask is to be left to the sender on air, since viewers have just begun to wait
// for its keyframe. They have no picture, and the bidder is in no hurry. So that its turn comes, it waits once for each request of its own.
func (p *Publication) letsViewersAsk(now mono.Time, s Sending) bool {
	wanted := p.record.air.wanted
	if wanted.since == 0 || now.Sub(wanted.last) > silence {
		return false
	}
	// Only a sender that keeps ignoring requests is put off by those that come every few seconds anyway.
	routine := wanted.since.Sub(wanted.before) < steadyAfter
	if p.waitedFor <= s.AskedAt && (!routine || s.Deaf) && now.Sub(wanted.since) < wantedLife {
		p.waitedFor = wanted.since
	}
	// A request that it has begun to wait for gets its whole time, or both would have lost their turns.
	return p.waitedFor == wanted.since && wanted.rose.Sub(wanted.since) < wantedLife && now.Sub(wanted.rose) < wantedLife
}

// challenge returns a bid against the sender on air. The delay lets word of a keyframe reach that sender's origin
// before it has passed on a picture that the keyframe might repeat. So it stops only for one that has come.
func (p *Publication) challenge(now mono.Time, asks bool) wire.Bid {
	bid := wire.Bid{Session: p.id, Priority: p.rank.Priority, Asks: asks, Against: p.record.air.epoch.Publication}
	if p.frameAt == 0 {
		return bid
	}
	bid.Delay = max(p.bid.Delay, p.delayFor(now, p.lag()))
	if p.yieldAt != 0 && now.Sub(p.yieldAt) > yieldLife {
		p.held = nil
	}
	// A sender that has to be stopped has not gone, so this one is no restart of it.
	r := p.record
	bid.Yield = len(p.held) > 0 && p.earliest(p.held[0], 0) > r.shownUntil(now) && !p.source.restarts(r.air.source, r.lastFrameAt(now))
	return bid
}

// delayFor returns how long the frames on air must wait, if a keyframe that follows them takes so long from capture.
func (p *Publication) delayFor(now mono.Time, lag time.Duration) time.Duration {
	return unknownLag + lag + p.node.farthestChild(now) + yieldSlack
}

// holdWhile keeps the time since which a condition has held, or zero.
func holdWhile(since *mono.Time, holds bool, now mono.Time) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}
