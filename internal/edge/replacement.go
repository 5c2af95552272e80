package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
)

// A viewer who wants other streams may open a second session on the seat of its first, even on a full edge.
// A seat never has more than two sessions, nor two for long, wherever they migrate.

// overlap is one session's side of that. It is replaced, never changed.
type overlap struct {
	partner string    // the session's own ID while its replacement is being opened
	endsAt  mono.Time // zero for the newer session
}

// beginReplacing returns the viewer of a session whose seat may be shared, or nil. Its finishReplacing must follow.
func (e *Edge) beginReplacing(session string) *viewer {
	old := e.roster.find(session)
	if old == nil {
		return nil
	}
	last := old.overlap.Load()
	if last != nil && e.lives(last.partner) || !old.overlap.CompareAndSwap(last, &overlap{partner: session}) {
		return nil
	}
	return old
}

// finishReplacing takes the new session, which is empty if it was refused.
func (v *viewer) finishReplacing(session string) {
	next := v.edge.roster.find(session)
	if next == nil {
		v.overlap.Store(nil)
		return
	}
	next.overlap.Store(&overlap{partner: v.session.ID()})
	v.beginOverlap(&overlap{session, mono.Now().Add(signal.LongestOverlap)})
	v.session.Do(func(mono.Time) { v.migration.cover.Changed() })
}

// beginOverlap has the older session ended in time, unless the viewer has ended the newer.
func (v *viewer) beginOverlap(o *overlap) {
	if v.overlap.Store(o); o.endsAt == 0 {
		return
	}
	time.AfterFunc(o.endsAt.Sub(mono.Now()), func() {
		if v.overlap.Load() == o && v.edge.lives(o.partner) {
			v.session.Close()
		} else {
			v.overlap.CompareAndSwap(o, nil)
		}
	})
}

// lives reports whether a session is at this edge, or at one that it backs up. Two sessions of one seat have the same edges. No shard may call it.
func (e *Edge) lives(session string) bool {
	return e.roster.find(session) != nil || e.backups != nil && e.backups.StandsBy(session)
}

// describeOverlap returns what the viewer's backups must know of it.
func (v *viewer) describeOverlap() backup.Overlap {
	switch o := v.overlap.Load(); {
	case o == nil || o.partner == v.session.ID():
		return backup.Overlap{}
	case o.endsAt == 0:
		return backup.Overlap{Partner: o.partner}
	default:
		return backup.Overlap{Partner: o.partner, EndsIn: max(o.endsAt.Sub(mono.Now()), 1)}
	}
}

// inheritOverlap goes on with that of a migrated session.
func (v *viewer) inheritOverlap(m backup.Migration) {
	if m.Overlap.EndsIn > 0 {
		v.beginOverlap(&overlap{m.Overlap.Partner, m.StatedAt.Add(m.Overlap.EndsIn)})
	} else if m.Overlap.Partner != "" {
		v.beginOverlap(&overlap{partner: m.Overlap.Partner})
	}
}
