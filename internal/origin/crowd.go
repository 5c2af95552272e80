package origin

import (
	"math"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// This file keeps hundreds of senders, or of offers, from taking the time that the media needs (journal/tournament.md).

const (
	// Each further sendersPerTick senders add tickEvery to the time between a sender's ticks, up to longestTick.
	sendersPerTick, longestTick = 64, 4 * tickEvery
	// When the origin fails or drains, sendersAtOnce may publish elsewhere together. More take senderGap each.
	sendersAtOnce, senderGap = 32, 10 * time.Millisecond
	// longestOfferWait is under the time after which a front door makes the same offer to a second origin.
	longestOfferWait = 200 * time.Millisecond
)

var errManyOffers = signal.Refuse(signal.Busy, "this origin is answering other senders' offers")

// tickInterval returns the time between a sender's ticks.
func (o *Origin) tickInterval() time.Duration {
	return min(tickEvery*time.Duration(1+o.sessionCount.Load()/sendersPerTick), longestTick)
}

// awaitTurn lets one offer at a time go on to the origin's lock. Shards take that lock too, and would otherwise wait behind all the offers.
func (o *Origin) awaitTurn() (done func(), err error) {
	done = func() { <-o.offerTurn }
	select {
	case o.offerTurn <- struct{}{}:
		return done, nil
	default:
	}
	select {
	case o.offerTurn <- struct{}{}:
		return done, nil
	case <-time.After(longestOfferWait):
		return nil, errManyOffers
	}
}

// stagger returns how long a sender is to wait before it publishes elsewhere. Those of the most watched streams never wait.
func (o *Origin) stagger(s *sender) time.Duration {
	if s.orders.MostWatched {
		return 0
	}
	span := min(time.Duration(max(o.sessionCount.Load()-sendersAtOnce, 0))*senderGap, signal.LongestSenderStagger)
	_, turn := math.Modf(float64(s.number) * math.Phi) // any run of numbers covers the span evenly
	return time.Duration(turn * float64(span))
}
