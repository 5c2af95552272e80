package edge

import (
	"context"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
)

// A request that changes a session is confirmed only once no backup can take the session over without that change.
// Every such request goes through viewer.change. See journal/bugs/choice-lost-as-an-edge-fails.md.

var (
	errNoViewer    = signal.Refuse(signal.NoSession, "no such viewer")
	errUnconfirmed = signal.Refuse(signal.Unavailable, "the session may be moving to a backup edge; send the request again")
)

// change applies a change on the viewer's shard, and waits until its backups have it.
func (v *viewer) change(ctx context.Context, apply func(now mono.Time)) error {
	receipts := make(chan backup.Receipt, 1)
	v.session.DoOrElse(func(now mono.Time) {
		apply(now)
		receipts <- v.migration.cover.Record(v.receiver.conn, v)
	}, func() { close(receipts) })
	select {
	case receipt, applied := <-receipts:
		switch {
		case !applied && !v.migration.goesOn:
			return errNoViewer
		case applied && receipt.Wait(ctx) == nil:
			return nil
		}
	case <-ctx.Done():
	}
	return errUnconfirmed
}

// Renew tells a session's backups of its new token. A session that is ending, because that token does not cover it, does not migrate.
func (e *Edge) Renew(ctx context.Context, session string, holder signal.Holder, serial uint32, ending bool) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	v.visit.Renew(holder)
	return v.change(ctx, func(mono.Time) {
		v.migration.renewed, v.migration.renewal = &holder, serial
		v.migration.cover.Withhold(ending)
	})
}

// EndSession ends a session at its viewer's request, and waits until no backup can take it over.
func (e *Edge) EndSession(ctx context.Context, session string) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	return v.change(ctx, func(mono.Time) {
		v.migration.cover.Dismiss()
		v.session.CloseForPeer()
	})
}

// AwaitMigration holds a request about a session back while that is between two edges.
func (e *Edge) AwaitMigration(ctx context.Context, session string) error {
	if e.backups != nil && e.backups.AwaitMigration(ctx, session) != nil {
		return errUnconfirmed
	}
	return nil
}
