package frontdoor

import (
	"maps"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Our clients ask for a new session when one ends, and show the same certificate. So every edge refuses that of a session which an operator has ended.

// barredFor is far longer than a client takes to ask again, and to learn that it must stop.
const barredFor = time.Hour

var errBarred = signal.Refuse(signal.ByOperator, "the broadcaster has ended this viewer's session")

type barredClient struct{ broadcast, client string }

// Bar refuses a client's next sessions of a broadcast. The client is as token.ClientID gives it.
func (h *Holders) Bar(broadcast, client string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.barred == nil {
		h.barred = map[barredClient]mono.Time{}
	}
	now := mono.Now()
	maps.DeleteFunc(h.barred, func(_ barredClient, until mono.Time) bool { return now >= until })
	h.barred[barredClient{broadcast, client}] = now.Add(barredFor)
}

// isBarred is called with the lock held.
func (h *Holders) isBarred(held holding) bool {
	until, found := h.barred[barredClient{held.needs.Broadcast, held.client}]
	return found && mono.Now() < until
}
