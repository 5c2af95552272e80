package election

import (
	"cmp"
	"maps"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// standbyLife is how long an arbiter repeats that a sender with a priority is standing by.
	standbyLife = 250 * time.Millisecond
	// In a selective fleet, an origin hears of an uncontested stream once in refreshInterval. It hears
	// of one in every report for newsLife after a change, and for askLife after it has asked.
	refreshInterval, newsLife, askLife = time.Second, 2 * time.Second, time.Second
)

// Arbiter is a relay's or an edge's part in elections.
type Arbiter struct {
	feeds   *feed.Set
	bidLife time.Duration
	ballots catalog.Table[ballot]
	round   int
	list    []wire.OnAir // reused

	notable  []notable
	surveyed bool // that list is up to date
}

// ballot is what an arbiter has heard of the senders that are waiting for one stream.
type ballot struct {
	bid       wire.Bid // the best
	bidAt     mono.Time
	standby   wire.PublicationID // the last that has a priority
	standbyAt mono.Time

	summary   summary // of the stream when it was last looked at
	changedAt mono.Time
	anyAskAt  mono.Time            // the latest of the next, which spares most streams a look-up
	askedAt   map[string]mono.Time // by origin
}

// summary is what must reach every origin at once when it changes.
type summary struct {
	publication                  wire.PublicationID
	carried, delivering, starved bool
}

// NewArbiter returns an arbiter. The zero Timing means the default.
func NewArbiter(feeds *feed.Set, timing Timing) *Arbiter {
	return &Arbiter{feeds: feeds, bidLife: cmp.Or(timing, defaultTiming).BidLife}
}

// TakeClaim notes a waiting sender, and keeps its bid if that is the best.
// The stream's record goes up in every report, since it may be all that the sender's origin hears of the one on air.
func (a *Arbiter) TakeClaim(now mono.Time, claim wire.Claim) {
	r := a.feeds.Catalog.Of(claim.Stream)
	b := a.ballots.Of(r)
	r.Repeat(now)
	if r.ClaimedAt = now; claim.Standby != 0 {
		b.standby, b.standbyAt = claim.Standby, now
	}
	if lapsed := b.bid.Session == 0 || now.Sub(b.bidAt) >= a.bidLife; claim.Session != 0 && (lapsed || claim.Beats(b.bid)) {
		if lapsed || claim.Bid != b.bid {
			a.feeds.Catalog.NewsForOrigins = true
		}
		b.bid, b.bidAt = claim.Bid, now
	}
}

// Decided says that a stream has a new publication, which voids its bids.
func (a *Arbiter) Decided(r *catalog.Record) { a.ballots.Of(r).bid = wire.Bid{} }

// TakeAsk notes that an origin needs word of a stream in every report. That includes its record, which outlasts its feed.
func (a *Arbiter) TakeAsk(now mono.Time, origin topology.Peer, stream media.StreamID) {
	r := a.feeds.Catalog.Of(stream)
	r.Repeat(now)
	b := a.ballots.Of(r)
	if now.Sub(b.askedAt[origin.ID()]) >= askLife {
		a.feeds.Catalog.NewsForOrigins = true
		b.askedAt = maps.Collect(maps.All(b.askedAt))
		maps.DeleteFunc(b.askedAt, func(_ string, at mono.Time) bool { return now.Sub(at) >= askLife })
	}
	b.askedAt[origin.ID()], b.anyAskAt = now, now
}

// NextRound gives other uncontested streams their turn.
func (a *Arbiter) NextRound() { a.round++ }

// OnAir lists for an origin the streams that the node has a feed of, or has heard a bid for. The list is valid
// until the next call. A brief one leaves out those that only have their turn.
// Available says of a bare feed whether viewers could get it through this node.
func (a *Arbiter) OnAir(now mono.Time, to topology.Peer, brief bool, available func(*feed.Feed) bool) []wire.OnAir {
	a.list = a.list[:0]
	for _, notable := range a.notables(now) {
		r := notable.record
		f, b := a.feeds.Of(r), a.ballots.Of(r)
		hasBid, hasStandby := a.hasBid(now, b), now.Sub(b.standbyAt) < standbyLife
		due := hasBid || now.Sub(b.askedAt[to.ID()]) < askLife || notable.news || notable.hasTurn && !brief || f != nil && hasStandby && f.Origin() == to.Name
		if !due {
			continue
		}
		item := wire.OnAir{Heard: wire.Heard{Stream: r.Stream}}
		if f != nil {
			item = f.OnAir(now)
			item.Available = f.Bare() && available(f)
		}
		if hasBid {
			item.Bid = b.bid
		}
		if hasStandby {
			item.Standby = b.standby
		}
		a.list = append(a.list, item)
	}
	return a.list
}

func (a *Arbiter) hasBid(now mono.Time, b *ballot) bool {
	return b.bid.Session != 0 && now.Sub(b.bidAt) < a.bidLife
}

// notable is a stream of which some origin may be due word.
type notable struct {
	record        *catalog.Record
	news, hasTurn bool
}

// BeginReports says that anything may have changed since the last call of OnAir.
func (a *Arbiter) BeginReports() { a.surveyed = false }

// notables looks through all the streams, once for the reports to all origins.
func (a *Arbiter) notables(now mono.Time) []notable {
	const turns = int(refreshInterval / hop.RoundInterval)
	if a.surveyed {
		return a.notable
	}
	a.notable, a.surveyed = a.notable[:0], true
	for i, r := range a.feeds.Catalog.Records() {
		f, b := a.feeds.Of(r), a.ballots.Of(r)
		found := notable{r, f != nil && (b.changed(now, f) || !a.feeds.Selective()), f != nil && (i+a.round)%turns == 0}
		if found.news || found.hasTurn || a.hasBid(now, b) || now.Sub(b.anyAskAt) < askLife || now.Sub(b.standbyAt) < standbyLife {
			a.notable = append(a.notable, found)
		}
	}
	return a.notable
}

// changed reports whether the stream's summary has lately changed.
func (b *ballot) changed(now mono.Time, f *feed.Feed) bool {
	if current := (summary{f.ID, f.Live(), f.Delivering(now), f.Starved()}); current != b.summary {
		b.summary, b.changedAt = current, now
	}
	return now.Sub(b.changedAt) < newsLife
}

// Claims lists for a relay's children the streams that have a sender waiting, without the bids.
func (a *Arbiter) Claims(now mono.Time) (list []wire.Claim) {
	for _, r := range a.feeds.Catalog.Records() {
		if r.Awaited(now) {
			list = append(list, wire.Claim{Stream: r.Stream})
		}
	}
	return list
}
