package frontdoor

import (
	"context"
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/token"
)

const (
	// playedWithin is a round trip across an ocean. An edge that hangs delays its first movers by as much.
	playedWithin = 200 * time.Millisecond
	// unheardFor spares the rest of them that wait.
	unheardFor = 10 * time.Second
)

// neverConnected reports whether a session that is said to have played is known not to have.
// Only its edge knows. If that does not answer the viewer is believed, since that is why viewers move.
func (d *Door) neverConnected(ctx context.Context, stay token.Stay) bool {
	if stay.Edge == "" || d.unheard.has(stay.Edge) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), playedWithin) // a caller that hangs up must not pass for a silent edge
	defer cancel()
	never, err := noShowCall.Call(ctx, d.config.Calls, stay.Edge, stay.Serial)
	if err != nil {
		d.unheard.add(stay.Edge)
	}
	return never
}

// unheard is the edges that have lately failed to say.
type unheard struct {
	mu    sync.Mutex
	until map[string]mono.Time
}

func (u *unheard) has(edge string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return mono.Now() < u.until[edge]
}

func (u *unheard) add(edge string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := mono.Now()
	if u.until == nil {
		u.until = map[string]mono.Time{}
	}
	maps.DeleteFunc(u.until, func(_ string, until mono.Time) bool { return until <= now })
	u.until[edge] = now.Add(unheardFor)
}
