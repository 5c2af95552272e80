package placement

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// creditWait is how long an offer waits at a door for an edge that admits as fast as it may.
// With the calls that follow, it is answered before our clients send a second copy to another door.
const creditWait = 200 * time.Millisecond

var errNoCredit = signal.Refuse(signal.Busy, "the edges are taken up with offers that they must refuse")

// account is a door's credit at one node, and the offers that wait for it (journal/join-credits.md). The ledger's lock guards it.
type account struct {
	credit   signal.Credit
	usableAt mono.Time // when the credit's pause ends
	underWay int       // offers
	waiters  []*waiter // in the order of their turns
	wake     *time.Timer

	newcomers, movers lastRefusal
}

// lastRefusal is a node's answer to the latest offer of a kind. The refusal is nil if that was granted.
type lastRefusal struct {
	*signal.Refusal
	subject string
	at      mono.Time
}

// waiter is an offer that waits for credit.
type waiter struct {
	offer    *Offer
	repeat   bool       // its caller already had an offer waiting
	deadline mono.Time  // from then on, it is refused if the door knows what to say
	turn     chan error // gets nil once the offer may be sent, or else its refusal
}

// rank orders waiters. Viewers who are failing over go first, and a caller's first offer goes before anybody's second.
func (w *waiter) rank() (rank int) {
	if !w.offer.Moved {
		rank += 2
	}
	if w.repeat {
		rank++
	}
	return rank
}

func (a *account) last(moved bool) *lastRefusal {
	if moved {
		return &a.movers
	}
	return &a.newcomers
}

// current returns the credit, of which one offer is left once it has expired.
func (a *account) current(now mono.Time) signal.Credit {
	if now.Sub(a.usableAt) > signal.CreditLife {
		return signal.Credit{Offers: min(a.credit.Offers, 1)}
	}
	return a.credit
}

// mayCall reports whether the door has credit for another call.
func (a *account) mayCall(now mono.Time) bool {
	offers := a.current(now).Offers
	return offers == 0 || now >= a.usableAt && a.underWay < offers
}

// answerFor returns what the door can say in the node's name to an offer for which it has no credit.
// It is nil if the door is only waiting for a reply, which will bring more.
func (e *entry) answerFor(now mono.Time, offer *Offer) *signal.Refusal {
	last := *e.last(offer.Moved)
	if now.Sub(last.at) > e.credit.Pause+signal.CreditLife {
		last = lastRefusal{}
	}
	switch {
	case !e.current(now).Scarce:
		return nil
	case last.Refusal != nil && last.holdsFor(offer):
		return last.Refusal
	case e.load.Closed:
		return nil
	case !e.load.HasRoom(offer.Moved):
		return signal.RefuseFull(cmp.Or(e.load.Shortage, signal.Seats), "the edge can take no more viewers")
	case last.Refusal != nil:
		return errNoCredit
	}
	return &signal.Refusal{Reason: signal.Queued, Limit: e.credit.Shortfall, Detail: "the edges are admitting other viewers as fast as they can"}
}

// holdsFor reports whether another offer would have been refused alike.
func (r lastRefusal) holdsFor(offer *Offer) bool {
	if r.Reason == signal.NotLive || r.Reason == signal.Unavailable {
		return r.subject == offer.Subject
	}
	return slices.Contains(byWeight, r.Reason)
}

// awaitCredit returns nil once an offer may be sent to the node, and then the caller must call answered.
// Otherwise it returns the door's own answer, or errBusy if the search is over first.
func (l *ledger) awaitCredit(name string, offer *Offer, deadline mono.Time, over <-chan struct{}) error {
	w := &waiter{offer: offer, deadline: deadline, turn: make(chan error, 1)}
	l.updateAccount(name, func(e *entry) {
		w.repeat = slices.ContainsFunc(e.waiters, func(other *waiter) bool { return other.offer.Caller == offer.Caller })
		e.waiters = slices.Insert(e.waiters, sort.Search(len(e.waiters), func(i int) bool { return e.waiters[i].rank() > w.rank() }), w)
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
		}
	})
	return errBusy
}

// answered notes the end of a call that took credit. The error is the call's.
func (l *ledger) answered(name string, offer *Offer, err error) {
	l.updateAccount(name, func(e *entry) {
		if e.underWay--; err == nil || signal.IsRefusal(err) {
			*e.last(offer.Moved) = lastRefusal{signal.AsRefusal(err), offer.Subject, mono.Now()}
		}
	})
}

// updateAccount runs change on the node's entry. It then gives the waiters the credit that there is, and answers those that have waited long enough.
func (l *ledger) updateAccount(name string, change func(*entry)) {
	l.update(mono.Now(), name, func(e *entry) {
		change(e)
		now, next := mono.Now(), mono.Never
		e.waiters = slices.DeleteFunc(e.waiters, func(w *waiter) bool {
			// Scarce credit is not spent on hearing again that the node is full, since viewers who fail over may need it.
			needless := now >= w.deadline && !e.load.HasRoom(w.offer.Moved) && e.answerFor(now, w.offer) != nil
			if e.mayCall(now) && !needless {
				e.underWay++
				w.turn <- nil
				return true
			}
			if now < w.deadline {
				next = min(next, w.deadline)
				return false
			}
			refusal := e.answerFor(now, w.offer)
			if refusal != nil {
				w.turn <- refusal
			}
			return refusal != nil
		})
		if len(e.waiters) > 0 && now < e.usableAt {
			next = min(next, e.usableAt)
		}
		switch {
		case next == mono.Never:
		case e.wake == nil:
			e.wake = time.AfterFunc(next.Sub(now), func() { l.updateAccount(name, func(*entry) {}) })
		default:
			e.wake.Reset(next.Sub(now))
		}
	})
}

// joinRate returns the joins a second that this door gets of the edges that have room.
func (l *ledger) joinRate(now mono.Time, moved bool) (rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.entries {
		if !e.silent && e.load.HasRoom(moved) {
			rate += e.current(now).Rate
		}
	}
	return rate
}
