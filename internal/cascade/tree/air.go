package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// carriedWithin is how recently a child must have named a stream for it to count as live. It outlasts a few lost reports.
	carriedWithin = 500 * time.Millisecond
	// starvedAfter is longer than a failover to another parent takes to make up what is missing.
	starvedAfter = time.Second
)

var errTooManyStreams = signal.Refuse(signal.Full, "the fleet has its limit of %d live streams", MaxStreams)

// air is what an origin's children say that they have of a stream.
type air struct {
	// Of the highest epoch that one has carried.
	epoch wire.Epoch
	source
	position   media.Position // of its newest frame
	frameAt    mono.Time      // when its origin had that
	doubt      time.Duration  // how far those times may be out
	ended      bool
	sounds     bool           // up to that frame
	stoppedAt  media.Position // the highest after which a child has had no frame for a lease
	aired      trail.Aired    // of that sender
	sampleLife time.Duration  // how long those are kept
	delivered  bool           // that sender has, at some time

	carriedAt    mono.Time
	deliveringAt mono.Time
	starvedAt    mono.Time
}

func (a *air) hear(now, sentAt mono.Time, said *wire.OnAir) {
	order := a.reach(now, sentAt, said)
	if said.Carried {
		a.carriedAt = now
	}
	// A far child is slow to learn that frames have stopped. It counts only if it has had more than one that knows.
	if order >= 0 && said.Carried && !said.Delivering && !said.Starved {
		a.stoppedAt = max(a.stoppedAt, said.Position)
	}
	if said.Delivering && order >= 0 && said.Position > a.stoppedAt {
		a.deliveringAt, a.delivered = now, true
	}
	if said.Starved && order >= 0 && !a.delivering(now) {
		a.starvedAt = now
	}
}

// reach notes how far a publication has got, and compares its epoch with the highest so far.
func (a *air) reach(now, sentAt mono.Time, said *wire.OnAir) (order int) {
	order = said.Epoch.Compare(a.epoch)
	doubt := said.Doubt + now.Sub(sentAt)
	if order > 0 {
		if said.Sender != a.sender {
			a.aired, a.delivered = trail.Aired{}, false
		}
		a.epoch, a.source, a.ended, a.stoppedAt = said.Epoch, sourceOf(sentAt, said.Source), false, 0
	}
	// Of two accounts of one frame, the one that leaves it less time is the better.
	frameAt := sentAt.Add(-said.Age)
	if order > 0 || order == 0 && (said.Position > a.position || said.Position == a.position && frameAt.Add(doubt) < a.frameAt.Add(a.doubt)) {
		a.position, a.frameAt, a.doubt, a.sounds = said.Position, frameAt, doubt, said.Sounds
	}
	for _, key := range said.Keys {
		if key.Digest != 0 && order >= 0 {
			a.aired.Add(frameAt.Add((key.Position-said.Position).Duration()-doubt), key.Position, key.Digest, a.sampleLife)
		}
	}
	a.ended = a.ended || order >= 0 && !said.Carried && said.Epoch != wire.Epoch{}
	return order
}

func (a *air) carried(now mono.Time) bool { return now.Sub(a.carriedAt) < carriedWithin }

// delivering reports whether frames are known to be coming. If not, that may only be for want of reports.
func (a *air) delivering(now mono.Time) bool { return now.Sub(a.deliveringAt) < silence }

func (n *Node) informed(now mono.Time) bool { return now.Sub(n.informedAt) < silence }

// vacant reports whether an origin knows that viewers get no frames of the stream.
func (n *Node) vacant(now mono.Time, r *record) bool {
	quietSince := n.informedSince
	if !r.air.ended {
		quietSince = max(quietSince, r.air.deliveringAt)
	}
	return n.informed(now) && n.informedAt.Sub(quietSince) >= n.Election.VacantAfter && (r.feed == nil || r.feed.endedAt != 0 || now >= r.feed.leaseEnd)
}

// onAir lists the streams that the node carries or has heard a bid for.
func (n *Node) onAir(now mono.Time) (list []wire.OnAir) {
	for _, r := range n.memory.records {
		item := wire.OnAir{Heard: wire.Heard{Stream: r.stream}}
		if r.feed != nil {
			item = r.feed.onAir(now)
		}
		if now.Sub(r.bidAt) < n.Election.BidLife {
			item.Bid = r.bid
		}
		if now.Sub(r.standbyAt) < silence {
			item.Standby = r.standby
		}
		if r.feed != nil || item.Bid.Session != 0 {
			list = append(list, item)
		}
	}
	return list
}

func (f *feed) onAir(now mono.Time) wire.OnAir {
	carried, starved := f.endedAt == 0, f.hunger.starved
	return wire.OnAir{
		Heard: f.heard(now), Source: f.source.told(now), Doubt: f.doubt, Keys: f.keys, Sounds: f.sounds,
		Carried: carried, Delivering: carried && !starved && f.delivering(now), Starved: carried && starved,
	}
}

// hunger tells when a parent goes on offering chunks that do not arrive. Beats are small, and may get through where media does not.
type hunger struct {
	starved   bool
	since     mono.Time // the feed has been seen otherwise; zero if it is not
	offeredAt mono.Time
}

// note takes when a feed that a live parent offers last had all that was on offer.
// A skip to the latest group brings it level for a moment, so it takes as long to stop starving as to begin.
func (h *hunger) note(now, levelAt mono.Time) {
	if now.Sub(h.offeredAt) > linkTimeout {
		h.since = 0
	}
	h.offeredAt = now
	behind := now.Sub(levelAt) > trailLimit
	if holdWhile(&h.since, behind != h.starved, now); h.since != 0 && now.Sub(h.since) > starvedAfter {
		h.starved, h.since = behind, 0
	}
}

// knowsAir reports whether what the node leaves out of its reports is not on air. One that only lacks chunks does know.
func (n *Node) knowsAir(now mono.Time) bool {
	return n.Ready(now) || n.fedAt != 0 && slices.ContainsFunc(n.feeds, func(f *feed) bool { return f.hunger.starved && now.Sub(f.hunger.offeredAt) < linkTimeout })
}

// delivering goes by the origin's lease, or by the chunks while they come without beats that can be dated.
func (f *feed) delivering(now mono.Time) bool {
	return now < f.leaseEnd || f.position > f.offered+media.Ticks(silence) && now.Sub(f.releasedAt) < silence
}

// takeClaim keeps the best of the bids that origins send for a stream.
func (n *Node) takeClaim(now mono.Time, claim wire.Claim) {
	r := n.memory.of(claim.Stream)
	if r.waitingAt = now; claim.Standby != 0 {
		r.standby, r.standbyAt = claim.Standby, now
	}
	if claim.Session == 0 {
		return
	}
	if lapsed := r.bid.Session == 0 || now.Sub(r.bidAt) >= n.Election.BidLife; lapsed || claim.Beats(r.bid) {
		n.airChanged = n.airChanged || lapsed || claim.Bid != r.bid
		r.bid, r.bidAt = claim.Bid, now
	}
}

// takeOnAir digests a child's report at an origin.
func (n *Node) takeOnAir(now, sentAt mono.Time, report *wire.Report) {
	if report.Fed {
		if now.Sub(n.informedAt) > carriedWithin {
			n.informedSince = now
		}
		n.informedAt = now
	}
	for i := range report.OnAir {
		said := &report.OnAir[i]
		r := n.memory.of(said.Stream)
		if r.air.sampleLife = trail.RepeatWindow; len(r.senders) > 0 {
			r.air.sampleLife = signal.MaxTrail
		}
		r.air.hear(now, sentAt, said)
		for _, p := range r.senders {
			if p.live() && said.Bid.Against == p.feed.id {
				p.giveWay(now, said.Bid)
			}
			if !report.Deaf {
				p.hear(now, sentAt, said)
			}
		}
	}
}

// claims lists an origin's waiting senders, or the streams for which a relay has heard of one.
func (n *Node) claims(now mono.Time) (list []wire.Claim) {
	for _, p := range n.publications {
		if claim := (wire.Claim{Stream: p.record.stream, Bid: p.bid}); p.bidsAhead && p.approaches(now) {
			list = append(list, wire.Claim{Stream: claim.Stream, Bid: p.advanceBid(now)})
		} else if p.waiting {
			if p.rank.StandsBy && !p.rank.OwnEncoder {
				claim.Standby = p.source.sender
			}
			list = append(list, claim)
		}
	}
	for _, r := range n.memory.records {
		if r.awaited(now) {
			list = append(list, wire.Claim{Stream: r.stream})
		}
	}
	return list
}

// awaited reports whether a sender is waiting to go on with the stream.
func (r *record) awaited(now mono.Time) bool { return now.Sub(r.waitingAt) < carriedWithin }

// farthestChild returns the longest round trip to a child that is in touch.
func (n *Node) farthestChild(now mono.Time) (roundTrip time.Duration) {
	for _, c := range n.children {
		if c.inTouch(now) {
			roundTrip = max(roundTrip, c.rtt)
		}
	}
	return roundTrip
}

// nearestChild returns the shortest.
func (n *Node) nearestChild(now mono.Time) time.Duration {
	roundTrip := maxRTT
	for _, c := range n.children {
		if c.inTouch(now) {
			roundTrip = min(roundTrip, c.rtt)
		}
	}
	return roundTrip
}

// live reports whether the fleet carries the stream, as far as an origin knows.
func (r *record) live(now mono.Time) bool {
	return r.air.carried(now) || r.feed != nil && r.feed.endedAt == 0
}

// countStreams returns how many streams are live in the fleet, and the one that nodes are likeliest to have
// had no room for: of those that no child carries, or else of all, the one that began last.
func (n *Node) countStreams(now mono.Time) (live int, last *record) {
	for _, r := range n.memory.records {
		if !r.live(now) {
			continue
		}
		live++
		switch {
		case last == nil, last.air.carried(now) && !r.air.carried(now):
			last = r
		case last.air.carried(now) == r.air.carried(now) && r.epoch.Compare(last.epoch) > 0:
			last = r
		}
	}
	return live, last
}

// reviewStreams refuses a publication that was admitted while another origin took the fleet's last place.
func (n *Node) reviewStreams(now mono.Time) {
	live, last := n.countStreams(now)
	for _, p := range n.publications {
		if live > MaxStreams && p.live() && p.feed.record == last && now.Sub(last.taken.startedAt) > 2*carriedWithin {
			p.refused = errTooManyStreams
		}
	}
}
