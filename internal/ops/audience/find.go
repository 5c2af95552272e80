package audience

import (
	"cmp"
	"context"
	"slices"

	"spillway.example/spillway/internal/base/mono"
)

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

// Find describes the first of the connected sessions that match and come after a place, up to a limit.
// It returns how many match in all, and whether any of those comes after the last that it describes.
func (r *Register) Find(ctx context.Context, after Place, limit int, matches func(Identity) bool) (sessions []Session, total int, more bool) {
	type placed struct {
		Place
		visit *Visit
	}
	var later []placed
	for _, visit := range r.present(true) {
		if !matches(visit.whose()) {
			continue
		}
		if total++; visit.place().Compare(after) > 0 {
			later = append(later, placed{visit.place(), visit})
		}
	}
	slices.SortFunc(later, func(a, b placed) int { return a.Compare(b.Place) })
	var visits []*Visit
	for _, next := range later {
		if next.visit.viewer.Observe(mono.Now()).Final != nil { // no shard would answer for it
			total--
		} else if more = len(visits) == limit; more {
			break
		} else {
			visits = append(visits, next.visit)
		}
	}
	return r.inspect(ctx, visits), total, more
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
