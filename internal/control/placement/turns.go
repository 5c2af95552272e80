package placement

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// turnSlot is the least wait that a queued viewer is told, and the unit in which turns are counted.
	turnSlot = 100 * time.Millisecond
	// Turns are given out so much faster, because clients add up to a quarter to their waits.
	overbooking = 1.125
	// rateLife is how long the sum of the edges' rates is used, since adding it up visits every edge.
	rateLife = 50 * time.Millisecond
	// If under usualReturns of the viewers come back at their turns, later turns are closer together by as much.
	// That share counts once leastExpected were due, and forgets by returnsDecay with each slot.
	usualReturns, leastExpected, returnsDecay = 0.5, 8, 0.95
	// A viewer is due back within graceSlots of its turn.
	graceSlots = 5
	// longestMoverTurn bounds the wait of a viewer who is failing over. The edges' rates are at their lowest just after a death,
	// and a turn that went by those would keep it away long after they have room.
	longestMoverTurn = 1500 * time.Millisecond
)

// turns spaces out the viewers whom a door has told to come back, at the rate at which it gets credit.
// It holds no request open and promises no seat.
type turns struct {
	longest time.Duration // zero if a turn may be any time away

	mu      sync.Mutex
	slots   [2 * signal.LongestRetry / turnSlot]int // a ring: how many are expected back in each slot
	slot    int                                     // the present one, counted from the clock's zero
	ahead   int                                     // the sum of the ring
	rate    float64                                 // joins a second
	ratedAt mono.Time

	expected, returned float64 // lately
}

// advance passes the slots up to now.
func (t *turns) advance(now mono.Time) {
	present := int(now.Sub(0) / turnSlot)
	if present-t.slot > len(t.slots) {
		clear(t.slots[:])
		t.slot, t.ahead, t.expected, t.returned = present, 0, 0, 0
	}
	for ; t.slot < present; t.slot++ {
		due := &t.slots[(t.slot-graceSlots)%len(t.slots)]
		t.expected, t.returned = returnsDecay*t.expected+float64(*due), returnsDecay*t.returned
		t.ahead, *due = t.ahead-t.slots[t.slot%len(t.slots)], 0
	}
}

// noteReturn counts a viewer who has come back at its turn.
func (t *turns) noteReturn(now mono.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(now)
	t.returned++
}

// next adds the time to the refusal of one more viewer. Rate gives the door's joins a second.
func (t *turns) next(now mono.Time, refusal signal.Refusal, rate func() float64) *signal.Refusal {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.advance(now); now.Sub(t.ratedAt) >= rateLife {
		t.rate, t.ratedAt = max(rate(), 1), now
	}
	coming := float64(t.ahead)
	if t.expected >= leastExpected {
		coming *= min(t.returned/t.expected/usualReturns, 1)
	}
	refusal.Turn = turnSlot + time.Duration(coming/t.rate/overbooking*float64(time.Second))
	if t.longest > 0 {
		refusal.Turn = min(refusal.Turn, t.longest)
	}
	away := min(refusal.Turn, signal.LongestRetry)
	t.slots[(t.slot+int(overbooking*float64(away)/float64(turnSlot)))%len(t.slots)]++
	t.ahead++
	refusal.Wait = (away + time.Second - 1).Truncate(time.Second)
	return &refusal
}
