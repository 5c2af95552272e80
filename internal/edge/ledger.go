package edge

import (
	"sync"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

var errPathBooked = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "the edge's path is booked by viewers who are joining or changing layers"}

// ledger books the room of viewers who come between two samples of the control loop, which books everyone else's.
type ledger struct {
	mu      sync.Mutex
	spare   overload.Spare // as of the last sample
	booked  overload.Rate  // since it began
	counted overload.Rate  // the part of that which the sample under way includes
}

// admits reports whether a viewer could book its room now.
func (l *ledger) admits(moved bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spare.Admits(moved, l.booked)
}

// book takes the room that a viewer needs to start, on its lowest layers if no more fits, or returns a *signal.Refusal.
// The next sample gives it back if the viewer is not seated.
func (l *ledger) book(v *viewer) error {
	seat := v.demand.sample()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.spare.Admits(seat.Moved, l.booked) {
		return errPathBooked
	}
	if !l.spare.Admits(false, l.booked.Plus(seat.Booking())) {
		seat.Steps = overload.Bottom
		v.demand.steps.Store(overload.Bottom)
	}
	l.booked = l.booked.Plus(seat.Booking())
	return nil
}

// beginSample notes that the viewers who have booked so far are about to be counted.
func (l *ledger) beginSample() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counted = l.booked
}

// settle takes what is spare beside the viewers who were counted.
func (l *ledger) settle(spare overload.Spare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare, l.booked = spare, l.booked.Plus(l.counted.Times(-1))
}
