package audience

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// listedAfterMigration outlasts the longest call for a list, so the new edge was asked after the session came if the old one no longer has it.
const listedAfterMigration = 5 * time.Second

// Place is a session's place in a list, the oldest first. A migration does not change it.
type Place struct {
	Started int64 // milliseconds since 1970
	ID      string
}

// Place returns the session's.
func (s Session) Place() Place { return Place{s.Started.UnixMilli(), s.ID} }

// Compare orders places. The zero Place comes before any session's.
func (p Place) Compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Started, other.Started), cmp.Compare(p.ID, other.ID))
}

func (v *Visit) place() Place {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.publicID == "" {
		v.publicID = PublicID(v.identity.Session)
	}
	return Place{v.history.Started, v.publicID}
}

// present returns the visits that have not been seen to end. With connected, it leaves out those that have not been counted.
func (r *Register) present(connected bool) []*Visit {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visits = append(r.visits, r.arrivals.Take()...)
	return slices.DeleteFunc(slices.Clone(r.visits), func(visit *Visit) bool { return connected && visit.counts == nil })
}

// Named returns the session that has a public ID, if that is at this edge.
func (r *Register) Named(publicID string) (session Identity, found bool) {
	for _, visit := range r.present(false) {
		if visit.place().ID == publicID {
			return visit.whose(), true
		}
	}
	return session, false
}

// Found is one edge's part of a list of sessions.
type Found struct {
	Sessions []Session
	Total    int  // how many match and are at this edge
	More     bool // others come after the last of Sessions
	// Ended has the Migrations of the sessions that came from another edge and have soon ended, by ID. That edge may still list them.
	Ended map[string]int
}

// departure is a visit that a migration has lately ended, or that has ended soon after one began it.
type departure struct {
	*Visit
	at       mono.Time
	migrated bool
}

// noteDeparture is for a visit that has been seen to end.
func (r *Register) noteDeparture(now mono.Time, visit *Visit, end End) {
	if end == Migrated || visit.arrival != "" && time.Since(visit.arrivedAt) < listedAfterMigration {
		r.departures = append(r.departures, departure{visit, now, end == Migrated})
	}
}

func (r *Register) forgetDepartures(now mono.Time) {
	r.departures = slices.DeleteFunc(r.departures, func(d departure) bool { return now.Sub(d.at) > listedAfterMigration })
}

// listable returns the visits that have connected or migrated here, and the departures.
func (r *Register) listable(now mono.Time) []*Visit {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visits = append(r.visits, r.arrivals.Take()...)
	visits := slices.DeleteFunc(slices.Clone(r.visits), func(visit *Visit) bool {
		return visit.counts == nil && visit.arrival == "" && !visit.viewer.Observe(now).Connected
	})
	r.forgetDepartures(now)
	for _, d := range r.departures {
		visits = append(visits, d.Visit)
	}
	return visits
}

// Find describes the first of the sessions that match and come after a place, up to a limit.
// Edges are not asked at one instant, so it also has those that have just migrated to another.
func (r *Register) Find(ctx context.Context, after Place, limit int, matches func(Identity) bool) (found Found) {
	type placed struct {
		Place
		visit *Visit
	}
	var later []placed
	now := mono.Now()
	for _, visit := range r.listable(now) {
		if !matches(visit.whose()) {
			continue
		}
		place, final := visit.place(), visit.viewer.Observe(now).Final
		if final == nil {
			found.Total++
		}
		switch {
		case place.Compare(after) <= 0:
		case final == nil || final.End == Migrated:
			later = append(later, placed{place, visit})
		case visit.arrival != "":
			if found.Ended == nil {
				found.Ended = map[string]int{}
			}
			found.Ended[place.ID] = visit.migrations()
		}
	}
	// A session that has left and come back is described by its latest visit.
	slices.SortFunc(later, func(a, b placed) int {
		if a.Place == b.Place {
			return cmp.Compare(b.visit.migrations(), a.visit.migrations())
		}
		return a.Compare(b.Place)
	})
	later = slices.CompactFunc(later, func(a, b placed) bool { return a.Place == b.Place })
	visits := make([]*Visit, min(len(later), limit))
	for i := range visits {
		visits[i] = later[i].visit
	}
	found.Sessions, found.More = r.inspect(ctx, visits), len(later) > limit
	for i := range found.Sessions {
		if session := &found.Sessions[i]; session.End == Migrated {
			session.End, session.Ended = "", time.Time{}
		}
	}
	return found
}

func (v *Visit) migrations() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.history.Migrations
}

// inspect describes some visits, in their order. One whose shard has not answered when the context ends lacks its streams and its link.
func (r *Register) inspect(ctx context.Context, visits []*Visit) []Session {
	answers := make([]chan Detail, len(visits))
	for i, visit := range visits {
		answers[i] = make(chan Detail, 1)
		if final := visit.viewer.Observe(mono.Now()).Final; final != nil {
			answers[i] <- *final
		} else {
			visit.viewer.Inspect(func(detail Detail) { answers[i] <- detail })
		}
	}
	sessions := make([]Session, len(visits))
	for i, visit := range visits {
		var detail Detail
		select {
		case detail = <-answers[i]:
		case <-ctx.Done():
			if len(answers[i]) > 0 {
				detail = <-answers[i]
			}
		}
		sessions[i] = visit.describe(r.Node, detail)
	}
	return sessions
}
