package edge

import (
	"context"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

// Plays reports whether a session's viewer is connected and answers, and whether the edge still has the session at all.
func (e *Edge) Plays(session string) (plays, lives bool) {
	v := e.roster.find(session)
	return v != nil && v.seating.confirmed.Load(), v != nil
}

// EndFor is Expel for a session that its token no longer allows. It does not wait, since a backup that took it over would end it too.
func (e *Edge) EndFor(session string, reason signal.Reason) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	_ = e.Expel(over, session, audience.End(reason))
}
