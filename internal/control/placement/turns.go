package placement

import (
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// soonestTurn is the least wait that a queued viewer is told.
	soonestTurn = 100 * time.Millisecond
	// Turns are given out so much faster, because clients add up to a quarter to their waits.
	overbooking = 1.125
	// rateLife is how long the sum of the edges' rates is used, since adding it up visits every edge.
	rateLife = 50 * time.Millisecond
)

// turns spaces out the viewers whom a door has told to come back, at the rate at which it gets credit.
// It holds no request open and promises no seat.
type turns struct {
	mu      sync.Mutex
	last    mono.Time   // the latest turn that has been given out
	beyond  []mono.Time // when those return whose turns were too far off to be given out, in order
	rate    float64     // joins a second
	ratedAt mono.Time
}

// next adds the time to the refusal of one more viewer. Rate gives the door's joins a second.
func (t *turns) next(now mono.Time, refusal signal.Refusal, rate func() float64) *signal.Refusal {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.ratedAt) >= rateLife {
		t.rate, t.ratedAt = max(rate(), 1), now
	}
	returned, _ := slices.BinarySearch(t.beyond, now)
	t.beyond, t.last = t.beyond[returned:], max(t.last, now.Add(soonestTurn))

	gap := time.Duration(float64(time.Second) / t.rate / overbooking)
	if refusal.Turn = t.last.Sub(now); refusal.Turn < signal.LongestRetry {
		t.last = t.last.Add(gap)
	} else {
		t.beyond = append(t.beyond, now.Add(signal.LongestRetry))
		refusal.Turn += time.Duration(float64(len(t.beyond)) / t.rate * float64(time.Second))
	}
	refusal.Wait = (min(refusal.Turn, signal.LongestRetry) + time.Second - 1).Truncate(time.Second)
	return &refusal
}
