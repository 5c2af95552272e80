package edge

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/cover"
)

// A viewer who wants other streams may open a second session on the seat of its first, even on a full edge.
// A seat never has more than two sessions that have connected, nor two for long, wherever they migrate.
//
// The offer may come more than once, if its answer was lost or it was sent to two doors. The latest is then the old session's partner
// until one of them connects. Any other that connects needs a seat of its own.

// overlap is one session's side of that. It is replaced, never changed.
type overlap struct {
	partner string
	endsAt  mono.Time // zero for the newer session
}

// admitsBeside reports whether no connected session but the given one is on the seat. The caller holds the edge's replacing lock.
func (s *seat) admitsBeside(old *viewer) bool {
	s.sessions = slices.DeleteFunc(s.sessions, func(v *viewer) bool { return v.entry.left.Load() })
	return !slices.ContainsFunc(s.sessions, func(v *viewer) bool { return v != old })
}

// replaceable returns the viewer of a session whose seat may be shared, or nil.
func (e *Edge) replaceable(session string) *viewer {
	old := e.roster.find(session)
	if old == nil {
		return nil
	}
	if last := old.overlap.Load(); last != nil && e.lives(last.partner) {
		if partner := e.roster.find(last.partner); last.endsAt == 0 || partner == nil || partner.seating.connected.Load() {
			return nil
		}
	}
	return old
}

// offerToReplace makes a session that has just been granted the partner of the one that it replaces, unless another has connected first.
func (v *viewer) offerToReplace(old *viewer) {
	v.edge.replacing.Lock()
	defer v.edge.replacing.Unlock()
	if v.sharedSeat().admitsBeside(old) {
		v.partnerWith(old)
	}
}

// succeed settles, as a viewer connects, whether it shares the seat of the session that it was to replace.
func (v *viewer) succeed() {
	v.edge.replacing.Lock()
	defer v.edge.replacing.Unlock()
	switch old := v.entry.replaces; {
	case old == nil:
	case v.seating.seat.admitsBeside(old):
		v.partnerWith(old)
	default:
		v.overlap.Store(nil)
		v.edge.roster.unshare(v)
	}
	v.entry.replaces, v.seating.seat.sessions = nil, append(v.seating.seat.sessions, v)
}

// partnerWith begins the overlap of two sessions, in place of any with an earlier offer.
func (v *viewer) partnerWith(old *viewer) {
	earlier := old.entry.replacement
	if earlier == v {
		return
	}
	if earlier != nil {
		earlier.lapse()
	}
	old.entry.replacement = v
	v.overlap.Store(&overlap{partner: old.session.ID()})
	old.beginOverlap(&overlap{v.session.ID(), mono.Now().Add(signal.LongestOverlap)})
	old.session.Do(func(mono.Time) { old.cover.Changed() })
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
	case o == nil:
		return backup.Overlap{}
	case o.endsAt == 0:
		return backup.Overlap{Partner: o.partner}
	default:
		return backup.Overlap{Partner: o.partner, EndsIn: max(o.endsAt.Sub(mono.Now()), 1)}
	}
}

// followPartner lets a drain hand a stock client's session to a backup at which only its partner's seat is left for it.
func (v *viewer) followPartner(now mono.Time) {
	const partnerLeavesWithin = cover.LongestHandOver + handOverWithin
	if o := v.overlap.Load(); o != nil && (o.endsAt != 0 || now.Sub(v.sender.Arrival().At) < signal.LongestOverlap) {
		v.cover.FollowPartner(now, o.partner, now.Add(partnerLeavesWithin))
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
