package webhook

import (
	"cmp"
	"slices"
	"time"
)

// This file is the tracker's queue. A stream's events go one at a time and in order, and no stream waits for another's.

const (
	// After a failure an event waits firstRetry, and then twice as long each time, up to longestRetry.
	firstRetry, longestRetry = time.Second, time.Minute
	// An event is given up after giveUpAfter, or when its stream has maxPending later ones.
	giveUpAfter = 24 * time.Hour
	maxPending  = 32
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

func (t *tracker) add(now time.Time, s *stream, event Event) {
	if len(s.Pending) == 0 {
		s.waitingSince = now
	}
	if s.Latest, s.Pending = event, append(s.Pending, event); len(s.Pending) > maxPending {
		s.Pending = s.Pending[1:]
		t.dropped++
	}
	t.changes++
}

// settle removes an event from the queue, with all before it. The receiver must not get those after it.
func (t *tracker) settle(now time.Time, s *stream, id string) {
	if i := slices.IndexFunc(s.Pending, func(e Event) bool { return e.ID == id }); i >= 0 {
		s.Pending, s.attempt = s.Pending[i+1:], attempt{waitingSince: now, underWay: s.underWay}
		t.changes++
	}
}

// noteDelivered takes the IDs of events that other origins have delivered.
func (t *tracker) noteDelivered(now time.Time, ids map[string]bool) {
	for _, s := range t.streams {
		for _, event := range s.Pending {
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
