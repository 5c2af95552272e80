package tree

import (
	"maps"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// linkTimeout is the silence after which a link is dialled afresh: its parent may have restarted.
	linkTimeout = time.Second
	// DialTimeout allows the four round trips of a handshake and a Hello, and some lost packets.
	DialTimeout = 2500 * time.Millisecond
	// maxRTT is the longest round trip that is believed. Longer ones measure a pause.
	maxRTT = 600 * time.Millisecond
	// unheardLimit is how long a parent may go without one of our reports, before its beats stop
	// counting: it would not hear our requests either. It allows four reports in a row to be lost.
	unheardLimit = 500 * time.Millisecond
	// unfedLimit is how long a parent may have been unfed and still be worth feeding from.
	unfedLimit = 750 * time.Millisecond
	// deepQueue is a growth of the round trip that, if it went on, would soon pass for silence.
	deepQueue = silence / 2
	// offerLife is how long an offer stands that later beats no longer repeat.
	offerLife = 500 * time.Millisecond
)

// parentLink is a child's side of one connection to a parent.
type parentLink struct {
	id        LinkID
	openedAt  mono.Time
	relay     bool      // it leads to one
	connected bool      // the handshake is done
	active    bool      // it feeds us
	releaseAt mono.Time // when it is to stop, having been replaced
	told      bool      // what the last report said of active

	answeredAt     mono.Time     // when the first beat came
	aliveAt        mono.Time     // when the newest beat should have come, had it not been held up
	rtt            time.Duration // near the least of recent samples
	queue          time.Duration // by how much the latest sample exceeded the path's own round trip
	queueAt        mono.Time     // since when that has been deep
	queued         bool          // it has been for longer than a pause of either node explains
	fedAt          mono.Time     // the parent's own, on our clock
	complete       bool          // the parent reaches every origin
	full           bool          // the parent's own link has no room for us
	received, lost int64         // chunks
	offers         map[wire.PublicationID]*holding
	reached        map[string]mono.Time // by origin: a relay's last word from it
	repairs        uint64
	pace           repairPace
	window         *repairWindow // its parent's
}

// holding is the part of a publication that a parent has.
type holding struct {
	oldest, seed, end repair.Seq
	at                mono.Time
	vouchedAt         mono.Time // when it last had word from the origin
}

func (l *parentLink) alive(now mono.Time) bool { return now.Sub(l.aliveAt) < silence }

func (l *parentLink) feeds(now mono.Time) bool { return l.active && !l.full && l.alive(now) }

// good reports whether the parent is alive and fed, so that what it offers counts.
func (l *parentLink) good(now mono.Time) bool {
	return l != nil && l.alive(now) && l.aliveAt.Sub(l.fedAt) < unfedLimit+l.rtt
}

// usable reports whether the link could feed us.
func (l *parentLink) usable(now mono.Time) bool { return l.good(now) && !l.full }

func (l *parentLink) expired(now mono.Time) bool {
	if l.answeredAt == 0 {
		return now.Sub(l.openedAt) > DialTimeout
	}
	return now.Sub(l.aliveAt) > linkTimeout
}

// time dates a beat by the echo of our own clock, and returns when the parent sent it.
// Arrival proves nothing: after a pause, the socket is full of beats that are long out of date.
func (l *parentLink) time(now mono.Time, beat *wire.Beat) (sentAt mono.Time, fresh bool) {
	sample := max(now.Sub(beat.Echo)-beat.Held, 0)
	l.queue = l.window.measure(now, sample)
	holdWhile(&l.queueAt, l.queue > deepQueue, now)
	l.queued = l.queueAt != 0 && now.Sub(l.queueAt) > beatInterval*beatsPerRound
	if sample > maxRTT || beat.Held > unheardLimit {
		return 0, false
	}
	if l.answeredAt == 0 {
		l.answeredAt, l.rtt = now, sample
	}
	l.rtt = min(sample, l.rtt+(sample-l.rtt)/4)
	dueAt := now.Add(l.rtt - sample)
	l.aliveAt = max(l.aliveAt, dueAt)
	return dueAt.Add(-l.rtt / 2), true
}

// note records a beat that was sent at the given time.
func (l *parentLink) note(at mono.Time, beat *wire.Beat) {
	for i := range beat.Offers {
		offer := &beat.Offers[i]
		held := l.offers[offer.Epoch.Publication]
		if held == nil {
			held = new(holding)
			l.offers[offer.Epoch.Publication] = held
		}
		*held = holding{
			oldest: max(held.oldest, offer.Oldest), seed: max(offer.Seed, held.oldest), end: max(held.end, offer.End),
			at: max(held.at, at), vouchedAt: max(held.vouchedAt, at.Add(-offer.OriginAge)),
		}
	}
	maps.DeleteFunc(l.offers, func(_ wire.PublicationID, held *holding) bool { return at.Sub(held.at) > offerLife })
	maps.DeleteFunc(l.reached, func(_ string, reachedAt mono.Time) bool { return at.Sub(reachedAt) > expectedFor })
	l.complete, l.full, l.lost = beat.Complete, beat.Full, beat.Sent-min(l.received, beat.Sent)
	// A node is not caught up with publications of which it has yet to hear.
	if len(l.offers) >= beat.Publications {
		l.fedAt = max(l.fedAt, at.Add(-beat.FedAge))
		for _, said := range beat.Reached {
			l.reached[said.Origin] = max(l.reached[said.Origin], at.Add(l.rtt/2-said.Age))
		}
	}
}

func (n *Node) fromParent(now mono.Time, p *parent, message wire.Message) {
	switch message := message.(type) {
	case *wire.Chunk:
		p.link.received++
		n.takeChunk(now, p.link, message)
	case *wire.Beat:
		n.takeBeat(now, p, message)
	case *wire.Goodbye:
		n.takeGoodbye(now, p, message)
	default:
		n.counters.Malformed++
	}
}

func (n *Node) takeBeat(now mono.Time, p *parent, beat *wire.Beat) {
	at, fresh := p.link.time(now, beat)
	p.window.settle(now, beat.Echo.Add(beat.Held), p.link.queued)
	if !fresh {
		return
	}
	p.heardAt, p.failed, n.reviewDue = now, false, true
	p.link.note(at, beat)
	for i := range beat.Offers {
		n.takeOffer(now, at, &beat.Offers[i])
	}
	for _, claim := range beat.Claims {
		n.takeClaim(now, claim)
	}
	n.takeServed(at, beat.Served)
	n.loads.merge(at, beat.Loads, false, n.Random)
}

// sendReports reports to every parent once a round, and at once to those that must hear something.
func (n *Node) sendReports(now mono.Time, round bool) {
	for _, p := range n.linked {
		l := p.link
		news := l.answeredAt != 0 && (l.active != l.told || l.active && n.reportDue || p.Tier == Origin && n.airChanged)
		if l.connected && (round || news) {
			n.report(now, p)
		}
	}
	n.reportDue, n.airChanged = false, false
	if round {
		n.memory.nextRound()
	}
}

func (n *Node) report(now mono.Time, p *parent) {
	l := p.link
	if l.answeredAt == 0 {
		n.send(l.id, &wire.Hello{
			Name: n.Name, Zone: n.Zone, Tier: uint8(n.Tier), Clock: now, Unfed: !n.Ready(now),
			Twin: p.Name == n.Name && !n.isOwn(p.Peer), Parent: p.Name, ParentTier: uint8(p.Tier),
		})
		return
	}
	report := wire.Report{
		Clock: now, RTT: l.rtt, Active: l.active, Deaf: !l.alive(now), Trunk: n.trunkAt != 0,
		Received: l.received, Lost: l.lost, Heard: n.memory.tell(now), Loads: n.loadsUp, Streams: n.serves(now),
	}
	report.Served = append(n.servedHere(now, l, report.Streams), n.servedElsewhere(now, true)...)
	if p.Tier == Origin {
		report.OnAir, report.Fed = n.onAir(now), n.knowsAir(now)
	}
	if report.Drained = n.standing.Drained; report.Drained { // what reaches it reaches nobody
		report.Heard, report.OnAir, report.Fed = nil, nil, false
	}
	if l.told = l.active; l.active {
		report.KeyframeRequests = n.standingKeyframeRequests(now, l)
	}
	n.send(l.id, &report)
}
