package frontdoor

import (
	"context"
	"runtime"
	"time"

	"spillway.example/spillway/internal/signal"
)

const (
	// longestQueue is how long an offer may wait. By then its client has asked elsewhere too.
	longestQueue = time.Second
	// abreast offers pass together. With one, a node that was busy refusing would never get to admit.
	abreast = 8
)

var errBusy = signal.Refuse(signal.Unavailable, "this node is busy; try another")

// turnstile puts offers behind all of a node's other work. Go has no priorities, so the thousand
// offers of a dead edge's viewers would otherwise starve the media and the handshakes under way,
// which makes more viewers ask again, for good (journal/scale.md).
//
// Offers pass a few at a time, each by way of the back of the scheduler's queue. That costs an idle
// node microseconds, and on a busy one lets them in only as often as the queue comes round.
type turnstile chan struct{}

// offers is one for the process, as the scheduler is.
var offers = make(turnstile, abreast)

// passed marks the context of an offer that has been through this process's turnstile, and need not queue again.
type passed struct{}

// pass waits for the offer's turn. It refuses one that has waited too long, or whose client is known to have gone.
func (t turnstile) pass(ctx context.Context) error {
	limit := time.NewTimer(longestQueue)
	defer limit.Stop()
	select {
	case t <- struct{}{}:
		runtime.Gosched()
		<-t
		return nil
	case <-ctx.Done():
	case <-limit.C:
	}
	return errBusy
}
