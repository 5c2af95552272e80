package edge

import (
	"context"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
)

// rehearsalInterval is the least time between two migrations that an edge makes at its viewers' wish, so that they cannot shift its load.
const rehearsalInterval = time.Second

var (
	errNoHeir            = signal.Refuse(signal.NoBetterEdge, "no backup can take the session over now")
	errTooManyRehearsals = signal.Refuse(signal.RateLimited, "the edge has just migrated another session on request")
)

// Reopen has a viewer overlap its session with a new one, and reports whether it can. Its way here, through a door's relay, is about to close.
func (e *Edge) Reopen(ctx context.Context, session string) (can bool, err error) {
	v := e.roster.find(session)
	if v == nil {
		return false, errNoViewer
	}
	outcome := make(chan bool, 1)
	v.session.DoOrElse(func(now mono.Time) {
		if outcome <- v.cover.CanAskAgain(now); v.state == serving && !v.departure.stranded.Load() {
			v.moveOn(now)
		}
	}, func() { outcome <- false })
	select {
	case can = <-outcome:
		return can, nil
	case <-ctx.Done():
		return false, errUnconfirmed
	}
}

// Rehearse has a session migrate to a backup as in a drain, so that its viewer can check a device.
func (e *Edge) Rehearse(ctx context.Context, session string) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	outcome := make(chan error, 1)
	v.session.DoOrElse(func(now mono.Time) {
		last := e.rehearsedAt.Load()
		switch {
		case v.state != serving || v.cover.Heirs() == nil:
			outcome <- errNoHeir
		case last != 0 && now.Sub(mono.Time(last)) < rehearsalInterval || !e.rehearsedAt.CompareAndSwap(last, int64(now)):
			outcome <- errTooManyRehearsals
		case !v.cover.PlanHandOver(now, backup.AllLayers):
			outcome <- errNoHeir
		default:
			outcome <- nil
		}
	}, func() { outcome <- errNoViewer })
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return errUnconfirmed
	}
}
