package webhook

import (
	"cmp"
	"slices"
	"time"
)

// This file is the tracker's queue. A stream's events go one at a time and in order, and no stream waits for another's.
// The delivery of a later event settles no earlier one, since its origin may never have had that.

const (
	// After a failure an event waits firstRetry, and then twice as long each time, up to longestRetry.
	firstRetry, longestRetry = time.Second, time.Minute
	// An event is given up after giveUpAfter, or when its stream has maxPending later ones in its list. Those of recordings wait until maxOverdue do in all.
	giveUpAfter = 24 * time.Hour
	maxPending  = 32
	// While the receiver is away, events outlast giveUpAfter, up to maxOverdue in all.
	maxOverdue = 10_000
	// standInDelay is how long an origin leaves an event to each one before it. It outlasts an attempt that times out.
	standInDelay = 15 * time.Second
)

// arrival is when a pending event came to this origin.
type arrival struct {
	at      time.Time
	version uint64 // the tracker's
}

// attempts is the state of this origin's deliveries for one stream.
type attempts struct {
	failedID string // of the event that retryAt and backoff are for
	retryAt  time.Time
	backoff  time.Duration
	underWay bool
}

// change is the only way to change a stream's events.
func (t *tracker) change(now time.Time, s *stream, edit func()) {
	before := s.clone()
	edit()
	for s.reconcile(); len(s.Pending) > maxPending; t.dropped++ {
		s.settle(s.Pending[0])
	}
	for ; len(s.Notices) > maxPending; t.dropped++ {
		// A recording's event is its only one, and no later event has its news.
		oldest := slices.IndexFunc(s.Notices, func(e Event) bool { return e.Recording == nil })
		if t.pending() > maxOverdue {
			oldest = max(oldest, 0)
		} else if oldest < 0 || s.feedNotices() <= maxPending {
			break
		}
		s.settle(s.Notices[oldest])
	}
	if s.sameEvents(&before) {
		return
	}
	if t.touch(s); !s.Latest.sameID(before.Latest) {
		s.latestAt, s.missingAt = now, time.Time{}
	}
	arrivals := map[string]arrival{}
	for _, event := range s.queue() {
		arrivals[event.ID] = cmp.Or(s.arrivals[event.ID], arrival{now, s.version})
	}
	if s.arrivals = arrivals; s.waiting() == 0 || s.next().ID != s.failedID {
		s.attempts = attempts{underWay: s.underWay}
	}
}

// notify queues a notice behind all that its stream has, unless it is there or settled.
func (t *tracker) notify(now time.Time, notice Event) {
	s := t.stream(notice.Airing.Stream)
	if t.awaits(notice) {
		return
	}
	notice.At = max(now.UnixMilli(), s.Latest.At, s.NoticedAt+1)
	t.change(now, s, func() { s.addNotice(notice) })
}

// awaits reports whether a notice is pending.
func (t *tracker) awaits(notice Event) bool {
	s := t.streams[notice.Airing.Stream]
	return s != nil && slices.ContainsFunc(s.Notices, notice.sameID)
}

// adoptFromApart merges in the histories of origins that may not know this one's events. Their pending events may be under way.
// If one of those turns out to have been delivered as a start, no earlier start may follow it, so that waits until it is known.
func (t *tracker) adoptFromApart(now time.Time, histories []History) {
	for _, other := range histories {
		s := t.streams[other.Latest.Airing.Stream]
		if s == nil || len(s.Pending) == 0 || !s.Latest.live() {
			continue
		}
		known := s.events()
		isLaterNews := func(e Event) bool { return e.live() && e.At > s.Pending[0].At && !slices.ContainsFunc(known, e.sameID) }
		if slices.ContainsFunc(other.Pending, isLaterNews) {
			s.heldUntil = now.Add(standInDelay)
		}
	}
	t.adopt(now, histories)
}

// noteDelivered takes the IDs of events that other origins have delivered.
func (t *tracker) noteDelivered(now time.Time, ids map[string]bool) {
	for _, s := range t.streams {
		for _, event := range s.queue() {
			if ids[event.ID] {
				t.change(now, s, func() { s.settle(event) })
			}
		}
	}
}

// due begins the attempt that has been due longest, if any is. The rank is the number of origins that send before this one.
// Events that came after the stored version wait.
func (t *tracker) due(now time.Time, rank int, stored uint64) (event Event, ok bool) {
	var first *stream
	var firstCame time.Time
	for _, s := range t.streams {
		if s.waiting() == 0 || s.underWay || now.Before(s.retryAt) {
			continue
		}
		next := s.next()
		came := s.arrivals[next.ID]
		if next.Type == Started && now.Before(s.heldUntil) || came.version > stored || now.Sub(came.at) < time.Duration(rank)*standInDelay {
			continue
		}
		if first == nil || cmp.Or(s.retryAt.Compare(first.retryAt), came.at.Compare(firstCame)) < 0 {
			first, firstCame = s, came.at
		}
	}
	if first == nil {
		return event, false
	}
	first.underWay = true
	return first.next(), true
}

// finish ends an attempt.
func (t *tracker) finish(now time.Time, event Event, delivered bool) {
	s := t.streams[event.Airing.Stream]
	if s == nil {
		return
	}
	if s.underWay = false; !delivered {
		if now.Sub(time.UnixMilli(event.At)) <= giveUpAfter || t.receiverAway && t.pending() <= maxOverdue {
			s.backoff = min(max(2*s.backoff, firstRetry), longestRetry)
			s.failedID, s.retryAt = event.ID, now.Add(s.backoff)
			return
		}
		t.dropped++
	}
	t.change(now, s, func() { s.settle(event) })
}

func (t *tracker) pending() (events int) {
	for _, s := range t.streams {
		events += s.waiting()
	}
	return events
}
