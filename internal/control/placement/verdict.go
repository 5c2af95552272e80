package placement

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// A door looks through a fleet that has just turned somebody away once in searchEvery, and has searchBurst in hand.
// So only a crowd shares a refusal, and one of that crowd finds a freed seat within searchEvery.
const searchEvery, searchBurst = 100 * time.Millisecond, 10

// verdict is the refusal in which the last search ended, if the next would end in it too. A crowd that
// is turned away shares it, so the nodes' work does not grow with the crowd (journal/placing-viewers.md).
type verdict struct {
	mu        sync.Mutex
	refusal   error
	reachedAt mono.Time
	searches  *rate.Limiter
}

func newVerdict() *verdict {
	return &verdict{searches: rate.NewLimiter(rate.Every(searchEvery), searchBurst)}
}

// share returns the refusal, or nil if it is this offer's turn to search.
func (v *verdict) share(now mono.Time) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.refusal == nil || now.Sub(v.reachedAt) >= trustReply || v.searches.Allow() {
		return nil
	}
	return v.refusal
}

// reach records a refusal if it holds, and otherwise that there is none to share.
func (v *verdict) reach(now mono.Time, refusal error, holds bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.refusal, v.reachedAt = nil, now; holds {
		v.refusal = refusal
	}
}

// conclude records how a search ended. One mover's "full" is not the next one's, whose old edge may take it back.
// A fleet that is out of seats is full for every newcomer. Any other limit may leave room for a thinner stream.
func (p *Pool) conclude(now mono.Time, offer *Offer, err error) {
	var refusal signal.Refusal
	if signal.IsRefusal(err) {
		refusal = *signal.AsRefusal(err)
	}
	_, cutOff := errors.AsType[*OutOfReach](err)
	isFull := refusal.Reason == signal.Full && !offer.Moved
	forAll := cutOff || refusal.Reason == signal.Unfed || isFull && !dependsOnRate(&refusal)
	if p.verdicts[offer.Moved].reach(now, err, forAll); !offer.Moved {
		offer.known.verdict.reach(now, err, isFull && !forAll)
	}
}

// sharedRefusal returns the verdict that holds for an offer, or nil if it is the offer's turn to search.
func (p *Pool) sharedRefusal(now mono.Time, offer *Offer) error {
	if refusal := p.verdicts[offer.Moved].share(now); refusal != nil || offer.Moved {
		return refusal
	}
	return offer.known.verdict.share(now)
}

// dependsOnRate reports whether a viewer of a thinner stream might not have been refused.
func dependsOnRate(refusal *signal.Refusal) bool {
	return refusal.Reason == signal.Full && refusal.Limit != "" && refusal.Limit != signal.Seats
}
