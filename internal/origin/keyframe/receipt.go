package keyframe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A check that has no answer is repeated after a quarter of the time that it has waited, within these bounds.
const soonestCheck, latestCheck = 50 * time.Millisecond, time.Second

// receipt follows the connectivity check that is sent behind each request. A queue keeps its order, so the
// answer shows that the request has arrived or is lost. One check goes before any request, to find out whether the sender answers.
type receipt struct {
	expected bool      // the sender answered the check before this one
	since    mono.Time // when this one was first sent; zero before
	againAt  mono.Time
	at       mono.Time // when it was answered; zero until then
}

// CheckDue reports whether to send a connectivity check now. Those after a request must have an id that none before it had.
func (g *Gate) CheckDue(now mono.Time) bool {
	r := &g.path.receipt
	if r.at != 0 || now < r.againAt {
		return false
	}
	if r.since == 0 {
		r.since = now
	}
	r.againAt = now.Add(min(max(now.Sub(r.since)/4, soonestCheck), latestCheck))
	return true
}

// Checked notes that no check awaits its answer.
func (g *Gate) Checked(now mono.Time) {
	if r := &g.path.receipt; r.since != 0 && r.at == 0 {
		r.at = now
	}
}
