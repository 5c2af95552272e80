package election

import (
	"cmp"
	"maps"
	"slices"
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
	// In a selective fleet, an origin hears of an uncontested stream once in refreshInterval. Word of
	// a change is repeated for newsLife, and word of a stream that it has asked for goes in every round for askLife.
	refreshInterval, newsLife, askLife = time.Second, 2 * time.Second, time.Second
)

// Arbiter is a relay's or an edge's part in elections.
type Arbiter struct {
	feeds   *feed.Set
	bidLife time.Duration
	ballots catalog.Table[ballot]
	round   int
	inRound bool         // the present reports are those of a round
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

	dismissed   wire.Dismissal
	dismissedAt mono.Time

	summary   summary // of the stream when it was last looked at
	changedAt mono.Time
	urgent    bool                 // it has a new publication, end, bid or ask, of which no round has told yet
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
	if claim.Dismissed.Stands {
		b.dismissed, b.dismissedAt = claim.Dismissed, now
	}
	if lapsed := b.bid.Session == 0 || now.Sub(b.bidAt) >= a.bidLife; claim.Session != 0 && (lapsed || claim.Beats(b.bid)) {
		if lapsed || claim.Bid != b.bid {
			a.feeds.Catalog.NewsForOrigins, b.urgent = true, true
		}
		b.bid, b.bidAt = claim.Bid, now
	}
}

// Decided says that a stream has a new publication, which voids its bids.
func (a *Arbiter) Decided(r *catalog.Record) { a.ballots.Of(r).bid = wire.Bid{} }

// TakeAsk notes that an origin needs word of a stream in every round. That includes its record, which outlasts its feed.
func (a *Arbiter) TakeAsk(now mono.Time, origin topology.Peer, stream media.StreamID) {
	b := a.ballots.Of(a.feeds.Catalog.Of(stream))
	if now.Sub(b.askedAt[origin.ID()]) >= askLife {
		a.feeds.Catalog.NewsForOrigins, b.urgent = true, true
		b.askedAt = maps.Collect(maps.All(b.askedAt))
		maps.DeleteFunc(b.askedAt, func(_ string, at mono.Time) bool { return now.Sub(at) >= askLife })
	}
	b.askedAt[origin.ID()], b.anyAskAt = now, now
}

// FillReport tells an origin of the streams that the node has a feed of, or has heard a bid for, and adds the records of those that it has asked for.
// The report's OnAir is valid until the next call. A brief one leaves out the streams that only have their turn.
// Available says of a bare feed whether viewers could get it through this node.
func (a *Arbiter) FillReport(now mono.Time, to topology.Peer, report *wire.Report, available func(*feed.Feed) bool) {
	asked := func(b *ballot) bool { return now.Sub(b.anyAskAt) < askLife && now.Sub(b.askedAt[to.ID()]) < askLife }
	var due, contests, changes []*catalog.Record
	for _, notable := range a.notables(now) {
		r := notable.record
		f, b := a.feeds.Of(r), a.ballots.Of(r)
		contested := a.hasBid(now, b) || asked(b) || f != nil && b.hasStandby(now) && f.Origin() == to.Name
		switch {
		case notable.urgent && (contested || notable.news), !report.Brief && (contested || notable.hasTurn):
			due = append(due, r)
		case contested:
			contests = append(contests, r)
		case notable.news:
			changes = append(changes, r)
		}
	}
	a.list, report.Heard = a.list[:0], slices.Clip(report.Heard)
	for _, r := range slices.Concat(due, hop.Ration(contests, a.round, report.Brief), hop.Ration(changes, a.round, report.Brief)) {
		f, b := a.feeds.Of(r), a.ballots.Of(r)
		item := wire.OnAir{Heard: wire.Heard{Stream: r.Stream}}
		if f != nil {
			item = f.OnAir(now)
			item.Available = f.Bare() && available(f)
		}
		if a.hasBid(now, b) {
			item.Bid = b.bid
		}
		if b.hasStandby(now) {
			item.Standby = b.standby
		}
		if now.Sub(b.dismissedAt) < newsLife { // long enough for the stream's turn in the reports to every origin
			item.Dismissed = b.dismissed
		}
		if a.list = append(a.list, item); asked(b) {
			report.Heard = append(report.Heard, r.Heard(now))
		}
	}
	report.OnAir = a.list
}

func (b *ballot) hasStandby(now mono.Time) bool { return now.Sub(b.standbyAt) < standbyLife }

func (a *Arbiter) hasBid(now mono.Time, b *ballot) bool {
	return b.bid.Session != 0 && now.Sub(b.bidAt) < a.bidLife
}

// notable is a stream of which some origin may be due word.
type notable struct {
	record                *catalog.Record
	news, urgent, hasTurn bool
}

// BeginReports says that anything may have changed since the last call of FillReport. A round gives other uncontested streams their turn.
func (a *Arbiter) BeginReports(round bool) {
	if a.surveyed, a.inRound = false, round; round {
		a.round++
	}
}

// notables looks through all the streams, once for the reports to all origins.
func (a *Arbiter) notables(now mono.Time) []notable {
	const turns = int(refreshInterval / hop.RoundInterval)
	if a.surveyed {
		return a.notable
	}
	a.notable, a.surveyed = a.notable[:0], true
	for i, r := range a.feeds.Catalog.Records() {
		f, b := a.feeds.Of(r), a.ballots.Of(r)
		found := notable{record: r, news: f != nil && (b.changed(now, f) || !a.feeds.Selective()), hasTurn: f != nil && (i+a.round)%turns == 0}
		found.urgent, b.urgent = b.urgent || !a.feeds.Selective(), b.urgent && !a.inRound
		if found.news || found.hasTurn || a.hasBid(now, b) || now.Sub(b.anyAskAt) < askLife || b.hasStandby(now) {
			a.notable = append(a.notable, found)
		}
	}
	return a.notable
}

// changed reports whether the stream's summary has lately changed.
func (b *ballot) changed(now mono.Time, f *feed.Feed) bool {
	if current := (summary{f.ID, f.Live(), f.Delivering(now), f.Starved()}); current != b.summary {
		b.urgent = b.urgent || current.publication != b.summary.publication || current.carried != b.summary.carried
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
