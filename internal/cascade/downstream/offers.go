package downstream

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// subscriptions are the streams that a child names. Its zero value is empty.
type subscriptions struct {
	byRecord map[*catalog.Record]*subscription
	ordered  []*subscription
}

type subscription struct {
	record  *catalog.Record
	namedAt mono.Time
	offered feed.Progress // as of the child's last offer of it
}

func (s *subscriptions) has(r *catalog.Record) bool { return s.byRecord[r] != nil }

func (s *subscriptions) renew(now mono.Time, r *catalog.Record) {
	if known := s.byRecord[r]; known != nil {
		known.namedAt = now
		return
	}
	if s.byRecord == nil {
		s.byRecord = map[*catalog.Record]*subscription{}
	}
	s.byRecord[r] = &subscription{record: r, namedAt: now}
	place, _ := slices.BinarySearchFunc(s.ordered, r, func(other *subscription, r *catalog.Record) int { return other.record.Compare(r) })
	s.ordered = slices.Insert(s.ordered, place, s.byRecord[r])
}

// expire drops those that were last named before a time.
func (s *subscriptions) expire(before mono.Time) {
	s.ordered = slices.DeleteFunc(s.ordered, func(old *subscription) bool {
		if old.namedAt < before {
			delete(s.byRecord, old.record)
		}
		return old.namedAt < before
	})
}

// commonBeat is what the beats that leave together share. Its other parts are made when the first child needs them.
type commonBeat struct {
	wire.Beat
	served map[media.StreamID]*wire.Served
}

// offersOfAll returns the offers for a child that follows every stream. A brief beat has only those with news since the last round.
func (d *Children) offersOfAll(now mono.Time, c *child, common *commonBeat, brief bool) []wire.Offer {
	if brief {
		d.someOffers = d.someOffers[:0]
		for _, f := range d.feeds.All() {
			if f.ChangedAt() >= d.roundAt || noteOffer(c.wants.byRecord[f.Record], f) {
				d.someOffers = append(d.someOffers, f.Offer(now))
			}
		}
		return d.someOffers
	}
	for _, wanted := range c.wants.ordered {
		noteOffer(wanted, d.feeds.Of(wanted.record))
	}
	if common.Offers == nil {
		d.offers = d.offers[:0]
		for _, f := range d.feeds.All() {
			d.offers = append(d.offers, f.Offer(now))
		}
		common.Offers = d.offers
	}
	return common.Offers
}

// offersOfWanted returns the offers of the streams that a child names, and how many of those are carried. A brief beat has only those that have changed.
func (d *Children) offersOfWanted(now mono.Time, c *child, brief bool) (offers []wire.Offer, carried int) {
	d.someOffers = d.someOffers[:0]
	for _, wanted := range c.wants.ordered {
		f := d.feeds.Of(wanted.record)
		if f == nil {
			continue
		}
		if carried++; noteOffer(wanted, f) || !brief {
			d.someOffers = append(d.someOffers, f.Offer(now))
		}
	}
	return d.someOffers, carried
}

// servedOfWanted returns the word on the streams that a child names, and that are due.
func (common *commonBeat) servedOfWanted(c *child, due func(*catalog.Record) bool) []wire.Served {
	if common.served == nil {
		common.served = make(map[media.StreamID]*wire.Served, len(common.Served))
		for i := range common.Served {
			common.served[common.Served[i].Stream] = &common.Served[i]
		}
	}
	list := make([]wire.Served, 0, len(c.wants.ordered))
	for _, wanted := range c.wants.ordered {
		if !due(wanted.record) {
			continue
		}
		if served := common.served[wanted.record.Stream]; served != nil {
			list = append(list, *served)
		}
	}
	return list
}

// noteOffer notes that a subscription is about to be sent an offer of a feed, and reports whether that differs from the last. Either may be nil.
func noteOffer(s *subscription, f *feed.Feed) (changed bool) {
	if s != nil && f != nil {
		changed, s.offered = s.offered != f.Progress(), f.Progress()
	}
	return changed
}
