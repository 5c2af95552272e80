package edge

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

var errPathBooked = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "the edge's path is booked by viewers who are joining or changing layers"}

var errAwaitsTurn = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "the edge is taking other sessions over as fast as its path allows"}

var errUnproven = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "the edge's path is not yet known to carry more"}

// migrationBurst is how much unused time migrations may make up for. Those that wait are tried about that often.
const migrationBurst = 50 * time.Millisecond

// ledger books the room of viewers who come between two samples of the control loop, which books everyone else's.
type ledger struct {
	mu      sync.Mutex
	spare   overload.Spare // as of the last sample
	booked  overload.Rate  // since it began
	counted overload.Rate  // the part of that which the sample under way includes
	turnAt  mono.Time      // when the next migration may begin
}

// admits reports whether a viewer could book its room now.
func (l *ledger) admits(moved bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spare.Admits(moved, l.booked)
}

// admitMigration returns why a session may not be taken over now, or else uses up a turn. Beyond what the path is known
// to carry, a viewer is admitted as its offer would be, so that the guard has time to find a limit: one in each offerGap.
// One that will make that offer by itself is left to. Until then it waits for the path to prove itself, unless that is known to have a limit.
func (l *ledger) admitMigration(now mono.Time, asksAgain bool, offerGap time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	gap := l.spare.MigrationGap
	switch {
	case l.spare.AdmitsMigration(l.booked):
	case asksAgain && !l.spare.Limited():
		return errUnproven
	case asksAgain || !l.spare.Admits(true, l.booked):
		return errPathBooked
	default:
		gap = max(gap, offerGap)
	}
	if now < l.turnAt {
		return errAwaitsTurn
	}
	l.turnAt = max(l.turnAt, now.Add(-migrationBurst)).Add(gap)
	return nil
}

// book takes the room that a viewer needs to start, on its lowest layers if no more fits, or returns a *signal.Refusal.
// The next sample gives it back if the viewer is not seated.
func (l *ledger) book(v *viewer) error {
	seat := v.sample()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.spare.Admits(seat.Moved, l.booked) {
		return errPathBooked
	}
	if !l.spare.Admits(false, l.booked.Plus(seat.Booking())) {
		seat.Steps = overload.Bottom
		v.sender.Lower(overload.Bottom)
	}
	l.booked = l.booked.Plus(seat.Booking())
	return nil
}

// bookExtra takes room for more than a seated viewer is being sent, and reports whether there is any.
func (l *ledger) bookExtra(extra overload.Rate) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bookIf(l.spare.AdmitsExtra(l.booked.Plus(extra)), extra)
}

// bookStart is bookExtra for a line's lowest layer. The last may overdraw, as the last join may.
func (l *ledger) bookStart(extra overload.Rate) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bookIf(l.spare.AdmitsStart(l.booked), extra)
}

func (l *ledger) bookIf(fits bool, extra overload.Rate) bool {
	if fits {
		l.booked = l.booked.Plus(extra)
	}
	return fits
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
