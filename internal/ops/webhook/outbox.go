package webhook

import (
	"cmp"
	"slices"
	"time"
)

// This file is the tracker's queue. A stream's events go one at a time and in order, and no stream waits for another's.
// An event leaves the queue only by its own ID. The delivery of a later one proves nothing, since its origin may never have had this one.

const (
	// After a failure an event waits firstRetry, and then twice as long each time, up to longestRetry.
	firstRetry, longestRetry = time.Second, time.Minute
	// An event is given up after giveUpAfter, or when its stream has maxPending later ones.
	giveUpAfter = 24 * time.Hour
	maxPending  = 32
	// maxSettled is how many settled events a stream remembers. An origin that has missed more may send a duplicate.
	maxSettled = 2 * maxPending
	// standInDelay is how long an origin leaves an event to each one before it. It outlasts an attempt that times out.
	standInDelay = 15 * time.Second
)

// attempt is the state of the delivery of a stream's oldest pending event.
type attempt struct {
	waitingSince time.Time
	retryAt      time.Time
	backoff      time.Duration
	underWay     bool
}

// enqueue puts an event in its place in the queue, unless it is there already or has been settled.
func (t *tracker) enqueue(now time.Time, s *stream, event Event) {
	if s.place(event.ID) >= 0 || slices.Contains(s.Settled, event.ID) {
		return
	}
	if len(s.Pending) == 0 {
		s.waitingSince = now
	}
	s.Pending = append(s.Pending, event)
	slices.SortStableFunc(s.Pending, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if t.changes++; len(s.Pending) > maxPending {
		s.remove(s.Pending[0].ID)
		t.dropped++
	}
}

// settle records that some origin has delivered an event, or has given it up.
func (t *tracker) settle(now time.Time, s *stream, id string) {
	if slices.Contains(s.Settled, id) {
		return
	}
	if s.place(id) == 0 {
		s.attempt = attempt{waitingSince: now, underWay: s.underWay}
	}
	s.remove(id)
	t.changes++
}

// place returns an event's index in the queue, or -1.
func (s *stream) place(id string) int {
	return slices.IndexFunc(s.Pending, func(e Event) bool { return e.ID == id })
}

// remove takes an event out of the queue, and keeps it from coming back with another origin's history.
func (s *stream) remove(id string) {
	s.Pending = slices.DeleteFunc(s.Pending, func(e Event) bool { return e.ID == id })
	s.Settled = append(s.Settled[max(0, len(s.Settled)+1-maxSettled):], id)
}

// noteDelivered takes the IDs of events that other origins have delivered.
func (t *tracker) noteDelivered(now time.Time, ids map[string]bool) {
	for _, s := range t.streams {
		for _, event := range slices.Clone(s.Pending) {
			if ids[event.ID] {
				t.settle(now, s, event.ID)
			}
		}
	}
}

// due begins the attempt that has been due longest, if any is. The rank is the number of origins that send before this one.
func (t *tracker) due(now time.Time, rank int) (event Event, ok bool) {
	var first *stream
	for _, s := range t.streams {
		if len(s.Pending) == 0 || s.underWay || now.Before(s.retryAt) || now.Sub(s.waitingSince) < time.Duration(rank)*standInDelay {
			continue
		}
		if first == nil || cmp.Or(s.retryAt.Compare(first.retryAt), s.waitingSince.Compare(first.waitingSince)) < 0 {
			first = s
		}
	}
	if first == nil {
		return event, false
	}
	first.underWay = true
	return first.Pending[0], true
}

// finish ends an attempt.
func (t *tracker) finish(now time.Time, event Event, delivered bool) {
	s := t.streams[event.Airing.Stream]
	if s == nil {
		return
	}
	switch s.underWay = false; {
	case delivered:
		t.settle(now, s, event.ID)
	case now.Sub(time.UnixMilli(event.At)) > giveUpAfter:
		t.settle(now, s, event.ID)
		t.dropped++
	case len(s.Pending) > 0:
		s.backoff = min(max(2*s.backoff, firstRetry), longestRetry)
		s.retryAt = now.Add(s.backoff)
	}
}

func (t *tracker) pending() (events int) {
	for _, s := range t.streams {
		events += len(s.Pending)
	}
	return events
}
