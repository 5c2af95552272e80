package upstream

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/parity"
	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// parentSilence is how long a parent may go unheard before the node leaves it: five beats in a row.
	parentSilence = 250 * time.Millisecond
	// unfedLimit is how long a parent may have been unfed and still be worth feeding from.
	unfedLimit = 750 * time.Millisecond
	// deepQueue is a growth of the round trip that, if it went on, would soon look like silence.
	deepQueue = parentSilence / 2
	// offerLife is how long an offer stands that later beats no longer repeat.
	offerLife = 500 * time.Millisecond
)

// Link is a child's side of one connection to a parent.
type Link struct {
	id            hop.LinkID
	openedAt      mono.Time
	connectedAt   mono.Time // when the handshake was done
	answeredAt    mono.Time // when the first beat came
	active        bool      // the node asks it for new chunks, rather than keeping it as a standby
	saidActive    bool      // what the last report said of that
	saidDirectory int64     // and of the directory's version
	releaseAt     mono.Time // when it is to stop being active, having been replaced

	aliveAt    mono.Time     // when the newest beat would have come, had it not been held up
	chunkAt    mono.Time     // when the latest chunk came
	lateBeatAt mono.Time     // when a beat last came too late to count. The parent still has the link, and a new one would only add to the work
	rtt        time.Duration // near the least of recent samples
	queue      time.Duration // by how much the latest sample exceeded the path's own round trip
	queueSince mono.Time     // since when that has been deep, or zero
	congested  bool          // it has been deep for longer than a pause of either node explains

	// What the parent's beats say.
	fedAt     mono.Time // on this node's clock
	complete  bool      // it reaches every origin
	full      bool      // its own link has no room for this node
	children  int       // how many it feeds
	partial   bool      // its offers leave out some live streams
	directory directory.Replica
	listedAt  mono.Time // when that was last complete
	arbitrate bool      // it is an origin that lacks arbiters
	saves     bool      // as in wire.Beat
	offers    map[wire.PublicationID]*offer
	reached   map[string]mono.Time // by origin: a relay's last word from it

	reports        hop.Pacer
	sparing        hop.Sparing
	reportedAt     mono.Time // when the last report went that was not brief
	prunedAt       mono.Time
	received, lost int64 // chunks
	repairs        uint64
	pace           repairPace
	window         *repairWindow   // the parent's, which outlasts the link
	parity         *parity.Decoder // nil until the parent uses forward error correction
}

// offer is what a parent has of one publication.
type offer struct {
	feed.Holding
	bare      bool
	sentAt    mono.Time
	vouchedAt mono.Time // when the parent last had word from the origin
}

func (l *Link) alive(now mono.Time) bool { return now.Sub(l.aliveAt) < parentSilence }

// feeding reports whether the parent is sending the node new chunks.
func (l *Link) feeding(now mono.Time) bool { return l.active && !l.full && l.alive(now) }

// healthy reports whether the parent is alive and fed, so that what it offers counts.
func (l *Link) healthy(now mono.Time) bool {
	return l != nil && l.alive(now) && l.aliveAt.Sub(l.fedAt) < unfedLimit+l.rtt
}

// usable reports whether the parent is healthy and has room for the node.
func (l *Link) usable(now mono.Time) bool { return l.healthy(now) && !l.full }

// Relied reports whether the parent is healthy, and the node asks it for chunks.
func (l *Link) Relied(now mono.Time) bool { return l.active && l.healthy(now) }

// FedAt returns when the parent was last fed.
func (l *Link) FedAt() mono.Time { return l.fedAt }

// holding returns what the parent has of a feed's chunks, or nil if either of the two takes none.
func (l *Link) holding(f *feed.Feed) *offer {
	if f.Bare() {
		return nil
	}
	if held := l.offers[f.ID]; held != nil && !held.bare {
		return held
	}
	return nil
}

// KeepsUpWith reports whether the parent offers a feed, and has heard from its origin about as lately as this node has.
func (l *Link) KeepsUpWith(f *feed.Feed) bool {
	held := l.holding(f)
	return held != nil && f.VouchedAt().Sub(held.vouchedAt) < lagLimit
}

func (l *Link) expired(now mono.Time) bool {
	if l.answeredAt == 0 {
		return now.Sub(l.openedAt) > hop.DialTimeout && now.Sub(l.connectedAt) > hop.LinkTimeout
	}
	return now.Sub(max(l.aliveAt, l.lateBeatAt)) > hop.LinkTimeout
}

// takeBeat dates a beat by the echo of this node's clock, and records it if it is fresh.
// Arrival proves nothing: after a pause, the socket is full of beats that are long out of date.
func (l *Link) takeBeat(now mono.Time, beat *wire.Beat) (sentAt mono.Time, fresh bool) {
	sample := max(now.Sub(beat.Echo)-beat.Held, 0)
	l.queue = l.window.measure(now, sample)
	hold.While(&l.queueSince, l.queue > deepQueue, now)
	l.congested = l.queueSince != 0 && now.Sub(l.queueSince) > hop.RoundInterval
	l.window.settle(now, beat.Echo.Add(beat.Held), l.congested)
	if sample > hop.MaxRTT || beat.Held > hop.ReportTimeout {
		l.lateBeatAt = now
		return 0, false
	}
	if l.answeredAt == 0 {
		l.answeredAt, l.rtt = now, sample
	}
	l.rtt = min(sample, l.rtt+(sample-l.rtt)/4)
	dueAt := now.Add(l.rtt - sample)
	l.aliveAt, sentAt = max(l.aliveAt, dueAt), dueAt.Add(-l.rtt/2)
	l.record(sentAt, beat)
	return sentAt, true
}

func (l *Link) record(sentAt mono.Time, beat *wire.Beat) {
	for i := range beat.Offers {
		said := &beat.Offers[i]
		held := l.offers[said.Epoch.Publication]
		if held == nil {
			held = new(offer)
			l.offers[said.Epoch.Publication] = held
		}
		if held.bare != said.Bare {
			*held = offer{bare: said.Bare}
		}
		held.Holding = feed.Holding{Oldest: max(held.Oldest, said.Oldest), Seed: max(said.Seed, held.Oldest), End: max(held.End, said.End)}
		held.sentAt, held.vouchedAt = max(held.sentAt, sentAt), max(held.vouchedAt, sentAt.Add(-said.OriginAge))
	}
	if sentAt.Sub(l.prunedAt) > hop.BeatInterval/2 { // once for a beat, which may have many datagrams
		l.prunedAt = sentAt
		maps.DeleteFunc(l.offers, func(_ wire.PublicationID, held *offer) bool { return sentAt.Sub(held.sentAt) > offerLife })
		maps.DeleteFunc(l.reached, func(_ string, reachedAt mono.Time) bool { return sentAt.Sub(reachedAt) > expectedFor })
	}
	l.complete, l.full, l.children, l.lost = beat.Complete, beat.Full, beat.Children, beat.Sent-min(l.received, beat.Sent)
	if l.arbitrate, l.saves = beat.Arbitrate, beat.Saves; l.directory.Version() >= beat.Directory && !beat.Unlisted {
		l.listedAt = l.aliveAt
	}
	// A node is not caught up with publications of which it has yet to hear.
	if len(l.offers) >= beat.Publications {
		l.partial = beat.Partial
		l.fedAt = max(l.fedAt, sentAt.Add(-beat.FedAge))
		for _, said := range beat.Reached {
			l.reached[said.Origin] = max(l.reached[said.Origin], sentAt.Add(l.rtt/2-said.Age))
		}
	}
}

// furthest returns the link that offers the most of a feed, among those that qualify.
func (u *Parents) furthest(now mono.Time, f *feed.Feed, qualifies func(*Link, mono.Time) bool) (best *Link, held *offer) {
	for _, p := range u.linked {
		if offered := p.Link.holding(f); offered != nil && qualifies(p.Link, now) && !u.inReserve(now, p.Link) && (held == nil || offered.End > held.End) {
			best, held = p.Link, offered
		}
	}
	return best, held
}

// OffersArePartial reports whether a parent that the node relies on leaves some live streams out of its offers.
func (u *Parents) OffersArePartial(now mono.Time) bool {
	return slices.ContainsFunc(u.linked, func(p *Parent) bool { return p.Link.partial && p.Link.Relied(now) })
}

// DirectoryIsPartial reports whether there may be live streams that the node neither carries nor lists.
func (u *Parents) DirectoryIsPartial(now mono.Time) bool {
	return u.feeds.Selective() && slices.ContainsFunc(u.linked, func(p *Parent) bool { return p.Link.Relied(now) && now.Sub(p.Link.listedAt) >= parentSilence })
}

// Compare measures a feed against what the healthy parents offer, and marks what it is to fetch from those that feed it.
// It reports whether the feed is live and on offer.
func (u *Parents) Compare(now mono.Time, f *feed.Feed) (offered bool) {
	_, held := u.furthest(now, f, (*Link).healthy)
	if offered = held != nil && f.Live(); offered {
		u.feeds.Measure(now, f, held.End)
	}
	if _, held = u.furthest(now, f, (*Link).feeding); held != nil && u.feeds.Follow(now, f, held.Holding) {
		u.port.Counters.Skips++
	}
	return offered
}
