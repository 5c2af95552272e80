package admin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

func TestAWalkThroughThePagesHasEachSessionOnceAndCostsFarLessThanAPageOfEachEdge(t *testing.T) {
	const sessions, edges, limit = 40_000, 80, 1000
	for name, edgeOf := range map[string]func(session int) int{
		"evenly":             func(int) int { return rand.IntN(edges) },
		"one after another":  func(session int) int { return session * edges / sessions },
		"mostly at very few": func(int) int { return int(rand.ExpFloat64()*2) % edges },
	} {
		var names, want []string
		held := map[string][]audience.Session{}
		for edge := range edges {
			names = append(names, fmt.Sprint(edge))
		}
		for i := range sessions {
			s, edge := audience.Session{ID: fmt.Sprintf("%08d", i), Started: time.UnixMilli(int64(1 + i/7))}, edgeOf(i)
			if want, held[names[edge]] = append(want, s.ID), append(held[names[edge]], s); i%100 == 0 { // it is migrating
				other := names[(edge+1)%edges]
				held[other] = append(held[other], s)
			}
		}
		var described atomic.Int64
		ask := func(edge string, q SessionQuery) (found foundSessions, whole bool) {
			own := held[edge]
			later := own[sort.Search(len(own), func(i int) bool { return own[i].Place().Compare(q.After) > 0 }):]
			found.Sessions.Sessions, found.Total, found.More = later[:min(len(later), q.Limit)], len(own), len(later) > q.Limit
			described.Add(int64(len(found.Sessions.Sessions)))
			return found, true
		}
		var got []string
		for query, more := (SessionQuery{Limit: limit}), true; more; {
			page, hasMore := mergeSessions(names, query, ask)
			for _, s := range page.Sessions {
				got, query.After = append(got, s.ID), s.Place()
			}
			if more = hasMore; more && len(page.Sessions) != limit {
				t.Fatalf("%s: a page has %d sessions", name, len(page.Sessions))
			}
		}
		if !slices.Equal(got, want) || described.Load() > edges*sessions/10 {
			t.Errorf("%s: the pages have %d sessions, for which the edges described %d", name, len(got), described.Load())
		}
	}
}

type seatedViewer struct{}

func (seatedViewer) Observe(now mono.Time) audience.Observation {
	return audience.Observation{Connected: true, ServedAt: now, Limit: -1}
}

func (seatedViewer) Inspect(answer func(audience.Detail)) { answer(audience.Detail{}) }

// It has the work of all edges and of the node that asks them, but no calls.
func BenchmarkAWalkThrough400000Sessions(b *testing.B) {
	const sessions, edges = 400_000, 80
	collectors := map[string]*Collector{}
	for i := range sessions {
		edge := fmt.Sprint(rand.IntN(edges))
		if collectors[edge] == nil {
			collectors[edge] = &Collector{register: new(audience.Register)}
		}
		collectors[edge].register.Add(audience.NewVisit(seatedViewer{}, audience.Identity{Broadcast: "cup"}, audience.History{Started: int64(1 + i/10)}), fmt.Sprint(i))
	}
	for _, c := range collectors {
		c.register.Observe(mono.Now())
	}
	for b.Loop() {
		listed := 0
		for query, more := (SessionQuery{Limit: 5000}), true; more; {
			var page status.Sessions
			page, more = mergeSessions(slices.Sorted(maps.Keys(collectors)), query, func(edge string, part SessionQuery) (foundSessions, bool) {
				found, _ := collectors[edge].findSessions(b.Context(), part)
				return found, true
			})
			listed, query.After = listed+len(page.Sessions), page.Sessions[len(page.Sessions)-1].Place()
		}
		if listed != sessions {
			b.Fatalf("it lists %d", listed)
		}
	}
}
