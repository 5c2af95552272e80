package edge

import (
	"context"
	"errors"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/ops/audience"
)

// A request that changes a session is confirmed only once no backup can take the session over without that change.
// Every such request goes through viewer.change. See journal/bugs/choice-lost-as-an-edge-fails.md.

var (
	errNoViewer    = signal.Refuse(signal.NoSession, "no such viewer")
	errElsewhere   = &signal.Refusal{Reason: signal.NoSession, Elsewhere: true, Detail: "another edge has the session"}
	errUnconfirmed = signal.Refuse(signal.Unavailable, "the session may be moving to a backup edge; send the request again")
)

// change applies a change on the viewer's shard, and waits until its backups have it.
func (v *viewer) change(ctx context.Context, apply func(now mono.Time)) error {
	receipts := make(chan backup.Receipt, 1)
	v.session.DoOrElse(func(now mono.Time) {
		apply(now)
		receipts <- v.cover.Record(signal.ChangeDatesOf(ctx))
	}, func() { close(receipts) })
	select {
	case receipt, applied := <-receipts:
		switch {
		case !applied && !v.cover.PassedOn():
			return errNoViewer
		case applied && receipt.Wait(ctx) == nil:
			return nil
		}
	case <-ctx.Done():
	}
	return errUnconfirmed
}

// ChangeDates returns those of a session, which may have been changed at another edge. It returns nil if there are none.
func (e *Edge) ChangeDates(session string) *signal.ChangeDates {
	if v := e.roster.find(session); v != nil {
		return v.cover.ChangeDates()
	}
	return nil
}

// Renew tells a session's backups of its new token. A session that is ending, because that token does not cover it, does not migrate.
func (e *Edge) Renew(ctx context.Context, session string, holder signal.Holder, terms signal.Terms, serial uint32, ending bool) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	v.visit.Renew(holder)
	return v.change(ctx, func(mono.Time) {
		v.sender.SetTerms(terms)
		v.cover.Renew(holder, serial, ending)
	})
}

// EndSession ends a session at its viewer's request, and waits until no backup can take it over.
func (e *Edge) EndSession(ctx context.Context, session string) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	return v.change(ctx, func(mono.Time) {
		v.cover.Dismiss()
		v.session.CloseForPeer()
	})
}

// Expel ends a session against its viewer's will, and waits until no backup can take it over.
func (e *Edge) Expel(ctx context.Context, session string, end audience.End) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	return v.change(ctx, func(now mono.Time) {
		if v.visit.endsAs(end); v.state == serving {
			v.sender.TellEnd(now, v.conn, signal.Reason(end))
		}
		v.cover.Dismiss()
		v.session.Close()
	})
}

// ConfirmOwner returns once the edge is sure that a session is still its own. Nothing is needed of one that is not a viewer's.
func (e *Edge) ConfirmOwner(ctx context.Context, session string) (isViewer bool, err error) {
	v := e.roster.find(session)
	if v == nil {
		return false, nil
	}
	return true, v.change(ctx, func(mono.Time) {})
}

// RelistBackups adds a session's backups to the reply to an ICE restart. It returns once none can take over with the old credentials.
func (e *Edge) RelistBackups(ctx context.Context, session, fragment string) (string, error) {
	v := e.roster.find(session)
	if v == nil {
		return "", errUnconfirmed
	}
	if e.backups != nil {
		fragment = v.cover.Reintroduce(v.session, fragment)
	}
	return fragment, v.change(ctx, func(mono.Time) {})
}

// AwaitMigration holds a request about a session back while that is between two edges. It refuses one for a session that this edge backs up.
func (e *Edge) AwaitMigration(ctx context.Context, session string) error {
	if e.backups == nil {
		return nil
	}
	switch err := e.backups.AwaitMigration(ctx, session); {
	case errors.Is(err, backup.ErrElsewhere):
		return errElsewhere
	case err != nil:
		return errUnconfirmed
	}
	return nil
}
