package placement

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// This file is the one place where an offer waits: in its door's line for the edge that was chosen (journal/one-wait.md).
// It leaves with credit or with a refusal, and at the latest signal.LongestInLine after it reached the machine.

const (
	// creditWait is how long an offer waits for an edge that admits as fast as it can, before it is told to come back.
	// With the calls that follow, it is answered before our clients send a second copy to another door.
	creditWait = 200 * time.Millisecond
	// waitingMovers viewers who are failing over wait on beyond that. More would bring a crowd of second copies.
	waitingMovers = 2
	// secondWait is how long a newcomer's offer may wait if its last session has just failed to connect.
	secondWait = 300 * time.Millisecond
	// longestLine is how many offers may wait for one edge, which is a quarter of the requests that a door has under way.
	longestLine = 1024
	// repeatDelay is how much later than others a caller's further offers try for room that has come free. So a flood at one door cannot take it all.
	repeatDelay = 20 * time.Millisecond
	// Offers that an edge had the door hold leave releaseGap apart, after a burst of releaseBurst. The answers to a whole line at once would overflow a small path.
	releaseGap, releaseBurst = time.Millisecond, 16 * releaseGap
)

var (
	errLineTooLong = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "viewers come faster than the edges admit them"}
	errUnanswered  = signal.Refuse(signal.Unavailable, "the edge has yet to answer the offers before this one")
	errNoReply     = errors.New("the node has not answered the offers before this one")
)

// hold is an edge's word that offers of one kind may soon find room. The door tries one after each pause, and two more for each that is granted.
type hold struct {
	signal.Hold
	refusal *signal.Refusal // for those that cannot wait; nil if the last offer was granted
	triesAt mono.Time
	tries   int
}

// note takes the answer to an offer.
func (h *hold) note(now mono.Time, refusal *signal.Refusal) {
	switch {
	case refusal == nil:
		h.refusal, h.tries = nil, h.tries+2
	case refusal.Hold.Places > 0:
		*h = hold{refusal.Hold, withoutHold(refusal), now.Add(refusal.Hold.Pause), 1}
	default:
		*h = hold{}
	}
}

// until returns when a waiter may next be tried, unless an answer comes first.
func (h *hold) until(repeat bool) mono.Time {
	switch {
	case h.Places == 0:
		return 0
	case h.tries <= 0:
		return h.triesAt.Add(signal.CreditLife)
	case repeat && h.Pause > 0:
		return h.triesAt.Add(repeatDelay)
	}
	return h.triesAt
}

func withoutHold(refusal *signal.Refusal) *signal.Refusal {
	if refusal == nil || refusal.Hold.Places == 0 {
		return refusal
	}
	final := *refusal
	final.Hold = signal.Hold{}
	return &final
}

// waiter is an offer in line.
type waiter struct {
	offer    *Offer
	creditBy mono.Time  // from then on, it is refused if credit is scarce
	held     bool       // it has waited for room
	turn     chan error // gets nil once the offer may be sent, or else its refusal
}

// rank orders waiters. Offers for streams that were absent at the last try go last. Of the others, viewers who are failing over go first.
// Then a caller's first offer goes before anybody's second, and one that has come back at its turn before one that has just come.
func (w *waiter) rank() (rank int) {
	for _, later := range [...]bool{w.offer.unlikely, !w.offer.Moved, w.offer.repeat, !w.offer.Returns} {
		if rank *= 2; later {
			rank++
		}
	}
	return rank
}

// awaitTurn returns nil once an offer may be sent to the node, and then the caller must call answered.
// Otherwise it returns the door's own answer, or errBusy if the search is over first.
func (l *ledger) awaitTurn(name string, offer *Offer, creditBy mono.Time, over <-chan struct{}) error {
	w := &waiter{offer: offer, creditBy: creditBy, turn: make(chan error, 1)}
	l.updateAccount(name, func(e *entry) {
		if !offer.ranked { // it keeps its rank when it comes back from the edge
			offer.ranked, offer.repeat = true, slices.ContainsFunc(e.waiters, func(other *waiter) bool { return other.offer.Caller == offer.Caller })
		}
		place, _ := slices.BinarySearchFunc(e.waiters, w, func(a, b *waiter) int {
			return cmp.Or(a.rank()-b.rank(), cmp.Compare(a.offer.Came, b.offer.Came), -1)
		})
		e.waiters = slices.Insert(e.waiters, place, w)
	})
	select {
	case err := <-w.turn:
		return err
	case <-over:
	}
	l.updateAccount(name, func(e *entry) {
		if i := slices.Index(e.waiters, w); i >= 0 {
			e.waiters = slices.Delete(e.waiters, i, i+1)
		} else if <-w.turn == nil {
			e.underWay--
			e.holds[offer.kind()].tries++
		}
	})
	return errBusy
}

// updateAccount runs change on the node's entry, and then serves its line.
func (l *ledger) updateAccount(name string, change func(*entry)) {
	l.update(mono.Now(), name, func(e *entry) {
		change(e)
		now := mono.Now()
		switch next := e.serveLine(now); {
		case next == mono.Never:
		case e.wake == nil:
			e.wake = time.AfterFunc(next.Sub(now), func() { l.updateAccount(name, func(*entry) {}) })
		default:
			e.wake.Reset(next.Sub(now))
		}
	})
}

// serveLine gives the waiters the credit that there is, and refuses those that may wait no longer. It returns when to look again.
func (e *entry) serveLine(now mono.Time) (next mono.Time) {
	var ahead [offerKinds]int
	var releasing [offerKinds]bool
	next, left, scarce := mono.Never, 0, e.current(now).Scarce
	e.waiters = slices.DeleteFunc(e.waiters, func(w *waiter) bool {
		kind, deadline, mayCall := w.offer.kind(), w.offer.deadline(), e.mayCall(now, w.offer)
		hold := &e.holds[kind]
		heldUntil := hold.until(w.offer.repeat && now < deadline)
		var known *signal.Refusal
		if scarce && now >= w.creditBy {
			known = e.answerFor(now, w.offer)
		}
		// If a viewer who is failing over were told to come back, the next credit would go to whichever newcomer was here by then.
		if kind == mover && ahead[mover] < waitingMovers && now < deadline && isQueued(known) {
			known = nil
		}
		// One that has come back at its turn and waits alone is not sent off again if its credit comes in time, since nobody else would use that.
		if len(e.waiters) == 1 && w.offer.Returns && isQueued(known) && e.underWay == 0 && e.usableBy(w.offer) < deadline {
			known = nil
		}
		releasing[kind] = releasing[kind] || w.held && now < e.releaseAt
		switch absent := w.offer.justRefused(now, e.name, searchEvery); {
		// A crowd that waits for a stream shares one answer, so that it leaves the credit to those who can be admitted.
		case scarce && absent != nil:
			w.turn <- absent
		case releasing[kind] && now < deadline:
			next = min(next, e.releaseAt, deadline)
			return false
		// Scarce credit is not spent on hearing again that the node is full, since viewers who fail over may need it.
		case mayCall && now >= heldUntil && (known == nil || !e.lacksRoom(w.offer)):
			e.underWay, hold.tries = e.underWay+1, hold.tries-1
			w.turn <- nil
		case known != nil && (!mayCall || now >= heldUntil):
			w.turn <- known
		case now >= deadline && e.silent:
			w.turn <- errNoReply
		// An offer for which there is no place is refused only by an answer that is newer than it.
		case now < heldUntil && hold.refusal != nil && (now >= deadline || ahead[kind] >= hold.Places && e.last[kind].at >= w.offer.Came):
			w.turn <- hold.refusal
		case now >= deadline && e.holdsOffersSince(w.offer.Came):
			w.turn <- errUnanswered
		case now >= deadline, left == longestLine:
			w.turn <- errLineTooLong
		default:
			for _, at := range [...]mono.Time{w.creditBy, heldUntil, deadline, e.usableBy(w.offer)} {
				if at > now {
					next = min(next, at)
				}
			}
			w.held = w.held || now < heldUntil && hold.Pause > 0
			ahead[kind]++
			left++
			return false
		}
		if w.held {
			e.releaseAt = max(e.releaseAt, now.Add(-releaseBurst)).Add(releaseGap)
		}
		return true
	})
	return next
}
