package transport

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Shards that wait for the path take it in the order in which their ticks fell due. Otherwise the shard that wakes first
// would always win, and its newer frames would pass the keyframe that another shard's viewers are still waiting for.

const (
	// orderSlack is how much newer than another shard's oldest tick one may be and still go. It lets shards work side by side.
	orderSlack = 10 * time.Millisecond
	// A place is kept for placeKeptFor, which is less than backlogBurst. So a shard that gets no processor time wastes none of the path.
	placeKeptFor = 2 * nap
)

// pathPlace is a shard's place in the queue for the path. Other shards read it.
type pathPlace struct {
	due   atomic.Int64 // of its oldest tick
	until atomic.Int64 // when the place lapses
}

func (p *pathPlace) keep(now, due mono.Time) {
	p.due.Store(int64(due))
	p.until.Store(int64(now.Add(placeKeptFor)))
}

// latestTurn returns the time up to which the shard's ticks may have fallen due, if they are to go before those of other shards.
func (s *shard) latestTurn(now mono.Time) mono.Time {
	latest := mono.Never
	for _, other := range s.endpoint.shards {
		if other != s && now < mono.Time(other.place.until.Load()) {
			latest = min(latest, mono.Time(other.place.due.Load()).Add(orderSlack))
		}
	}
	return latest
}

// takesPath reports whether a tick that fell due at some time may send now. If not, the shard keeps its place.
func (s *shard) takesPath(now, due, latestTurn mono.Time) bool {
	if due > latestTurn {
		s.throttle.shutAt, s.throttle.turnAt = now, now.Add(time.Millisecond)
	} else if s.throttle.open(now) {
		return true
	}
	s.place.keep(now, due)
	return false
}
