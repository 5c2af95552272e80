package placement

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

func homesOf(groups ...affinity.Group) (homes []Candidate) {
	for _, group := range groups {
		for _, e := range group {
			homes = append(homes, Candidate{Name: e.Name, Near: true, Rank: group.Rank(e.Name)})
		}
	}
	return homes
}

func TestAnAudienceFillsItsHomesEvenlyAndThenItsSubstitutesInTurn(t *testing.T) {
	simulate(t, 12, 10, func(t *testing.T, w *world) {
		w.edges[11].own, w.edges[1].hint = true, nil
		door, homes := w.door(), homesOf(affinity.Group{{Name: "0"}, {Name: "1"}, {Name: "2"}, {Name: "3"}, {Name: "4"}})
		for _, want := range [][]int{{5, 5, 5, 0, 0}, {10, 10, 10, 0, 0}, {10, 10, 10, 10, 5}, {10, 10, 10, 10, 10}} {
			for range 15 {
				if outcome, _ := w.join(door, Offer{Homes: homes}); outcome == "full" {
					t.Fatal("a viewer was refused")
				}
			}
			for i, viewers := range want {
				if got := w.edges[i].load.Viewers; got < viewers*3/5 || got > viewers*6/5 {
					t.Fatalf("edge %d has %d viewers, where %v are due", i, got, want)
				}
			}
		}
	})
}

func TestAnOfferStaysWithHomesThatAreFetchingItsStreamAndLeavesPausedOnes(t *testing.T) {
	simulate(t, 8, 10, func(t *testing.T, w *world) {
		homes := homesOf(affinity.Group{{Name: "0"}, {Name: "1"}, {Name: "2"}, {Name: "3"}})
		var asked atomic.Int64
		_, _, err := w.door().Place(t.Context(), Offer{Homes: homes, Ask: func(context.Context, string) (Reply, error) {
			asked.Add(1)
			time.Sleep(time.Second)
			return Reply{Load: signal.Load{Seats: 10}}, signal.Refuse(signal.Unavailable, "")
		}})
		if asked.Load() != affinity.GroupSize {
			t.Errorf("%d edges were asked: %v", asked.Load(), err)
		}
		for _, home := range homes[:affinity.GroupSize] {
			w.with(home.Name, func(e *edge) { e.delay = paused })
		}
		if outcome, took := w.join(w.door(), Offer{Homes: homes}); outcome != "3" || took > time.Second {
			t.Errorf("with the homes paused, the outcome is %s after %v", outcome, took)
		}
	})
}

// The fleet has 400,000 seats, and the stream takes 1.5% of them a second. Doors hear of its size, and of a few edges, a second late.
func TestASurgeFromNothingIsSeatedInTimeInALargeFleet(t *testing.T) {
	testkit.Slow(t)
	const edges, seats, joinsPerSecond, seconds = 400, 1000, 6000, 3
	simulate(t, edges, seats, func(t *testing.T, w *world) {
		var members []affinity.Edge
		for _, e := range w.edges {
			e.delay, members = 50*time.Millisecond, append(members, affinity.Edge{Name: e.name})
		}
		var hints atomic.Pointer[[]Candidate]
		doors := make([]*Pool, edges)
		for i := range doors {
			doors[i] = w.door()
			doors[i].config.Candidates = func() []Candidate { return slices.Clone((*hints.Load())[rand.N(edges-maxPolled):][:maxPolled]) }
		}
		var joins sync.WaitGroup
		var late atomic.Int64
		for second := range seconds {
			w.refreshHints()
			hints.Store(new(w.candidates()))
			ring, audience := affinity.NewRings(members)[0], affinity.Audience{Size: affinity.Size(second*joinsPerSecond) * affinity.OneEdge / seats}
			for range joinsPerSecond {
				time.Sleep(time.Second / joinsPerSecond)
				joins.Go(func() {
					if outcome, took := w.join(doors[rand.N(edges)], Offer{Homes: homesOf(ring.SomeGroups(audience)...)}); outcome[0] > '9' || took > time.Second {
						late.Add(1)
					}
				})
			}
		}
		joins.Wait()
		asked, used := 0, 0
		for _, e := range w.edges {
			asked, used = asked+e.asked, used+min(e.load.Viewers, 1)
		}
		if t.Logf("%d offers seated them on %d edges", asked, used); late.Load() > 0 || asked > 2*seconds*joinsPerSecond {
			t.Errorf("%d viewers had no seat after a second", late.Load())
		}
	})
}
