package placement

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func unfeed(e *edge)  { e.refusal, e.load.Closed = signal.Unfed, true }
func seatAll(e *edge) { e.load.Viewers = e.load.Seats }

func TestACrowdThatIsTurnedAwayCostsTheFleetLittle(t *testing.T) {
	const edges, sampled, hinted, offers = 100, 24, 8, 1000
	for name, c := range map[string]struct {
		close func(*edge)
		offer Offer
		want  string
	}{
		"full":          {seatAll, Offer{}, "full"},
		"unfed":         {unfeed, Offer{}, "unfed"},
		"unfed, movers": {unfeed, Offer{Moved: true, Avoid: "0"}, "unfed"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, edges, 4, func(t *testing.T, w *world) {
				for _, e := range w.edges {
					c.close(e)
				}
				w.refreshHints()
				door, random := w.door(), rand.New(rand.NewPCG(1, 2))
				var calls atomic.Int64
				probe := door.config.Probe
				door.config.Probe = func(ctx context.Context, node string) (signal.Load, error) {
					calls.Add(1)
					return probe(ctx, node)
				}
				door.config.Candidates = func() []Candidate {
					all := w.candidates()
					w.mu.Lock()
					defer w.mu.Unlock()
					random.Shuffle(edges, func(i, j int) { all[i], all[j] = all[j], all[i] })
					for i := hinted; i < sampled; i++ {
						all[i].Load = nil
					}
					return all[:sampled]
				}
				var crowd sync.WaitGroup
				for range offers {
					crowd.Go(func() {
						if got, _ := w.join(door, c.offer); got != c.want {
							t.Errorf("got %s", got)
						}
					})
					time.Sleep(2 * time.Millisecond)
				}
				crowd.Wait()
				for _, e := range w.edges {
					calls.Add(int64(e.asked))
				}
				t.Logf("%d offers cost %d calls", offers, calls.Load())
				if calls.Load() > offers {
					t.Error("that is more than one each")
				}
			})
		})
	}
}

func TestARefusalIsNotSharedWithThoseWhomItMayWrong(t *testing.T) {
	free := func(e *edge) { e.load.Viewers = 0 }
	for name, c := range map[string]struct {
		then  func(*world)
		offer Offer
	}{
		"a mover":                      {func(*world) {}, Offer{Moved: true, Avoid: "0"}},
		"one who names an edge":        {func(w *world) { w.with("1", free) }, Offer{Prefer: "1"}},
		"after a hint of room":         {func(w *world) { w.with("1", free); time.Sleep(time.Millisecond); w.refreshHints() }, Offer{}},
		"with room at the door's node": {func(w *world) { w.with("1", func(e *edge) { free(e); e.own = true }); time.Sleep(time.Millisecond) }, Offer{}},
		"a moment later":               {func(w *world) { w.with("1", free); time.Sleep(searchEvery) }, Offer{}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, 4, func(t *testing.T, w *world) {
				w.with("0", seatAll)
				w.with("1", seatAll)
				w.refreshHints()
				door := w.door()
				for range 2 * searchBurst {
					if got, _ := w.join(door, Offer{}); got != "full" {
						t.Fatalf("one of the crowd got %s", got)
					}
				}
				c.then(w)
				if got, _ := w.join(door, c.offer); got != "1" {
					t.Errorf("got %s", got)
				}
			})
		})
	}
}

func TestWithoutACrowdAFreedSeatIsFoundAtOnce(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		w.with("0", seatAll)
		w.with("1", seatAll)
		w.refreshHints()
		door := w.door()
		refused, _ := w.join(door, Offer{})
		w.with("1", func(e *edge) { e.load.Viewers-- })
		time.Sleep(justHeard + time.Millisecond)
		if got, _ := w.join(door, Offer{}); refused != "full" || got != "1" {
			t.Errorf("got %s, and then %s", refused, got)
		}
	})
}
