package placement

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/signal"
)

// searchEvery is how often a door looks through a fleet that has just turned somebody away.
const searchEvery = 100 * time.Millisecond

// verdict is the refusal in which the last search ended, if that holds for the whole fleet. A crowd that
// is turned away shares it, so the nodes' work does not grow with the crowd (journal/placing-viewers.md).
type verdict struct {
	mu         sync.Mutex
	refusal    *signal.Refusal
	reachedAt  mono.Time
	searchedAt mono.Time // when the latest search began
}

// share returns the refusal, or nil if it is this offer's turn to search.
func (v *verdict) share(now mono.Time) *signal.Refusal {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.refusal != nil && now.Sub(v.searchedAt) < searchEvery && now.Sub(v.reachedAt) < trustReply {
		return v.refusal
	}
	v.searchedAt = now
	return nil
}

// reach records how a search ended. One mover's "full" is not the next one's, whose old edge may take it back.
func (v *verdict) reach(now mono.Time, moved bool, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.refusal, v.reachedAt = nil, now
	if !signal.IsRefusal(err) {
		return
	}
	if refusal := signal.AsRefusal(err); refusal.Reason == signal.Unfed || refusal.Reason == signal.Full && !moved {
		v.refusal = refusal
	}
}
