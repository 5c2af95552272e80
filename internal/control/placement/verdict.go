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

// reach records how a search ended. One mover's "full" is not the next one's, whose old edge may take it back.
func (v *verdict) reach(now mono.Time, moved bool, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.refusal, v.reachedAt = nil, now
	if !signal.IsRefusal(err) {
		return
	}
	reason := signal.AsRefusal(err).Reason
	_, cutOff := errors.AsType[*OutOfReach](err)
	if cutOff || reason == signal.Unfed || reason == signal.Full && !moved {
		v.refusal = err
	}
}
