package placement

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// edge is a model of one. Its hint changes only when the test says so.
type edge struct {
	name     string
	far, own bool
	load     signal.Load
	hint     *signal.Load
	refusal  signal.Reason // given whatever its seats
	delay    time.Duration
	asked    int
}

const paused = time.Hour

type world struct {
	mu       sync.Mutex
	edges    []*edge
	hintedAt mono.Time
	unfed    bool // the doors get no hints
}

// simulate runs a test in virtual time, with empty edges that are named 0, 1 and so on.
func simulate(t *testing.T, edges, seats int, test func(*testing.T, *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { inWorld(t, edges, seats, test) })
}

// inWorld runs a test, which must be in virtual time already, on a new world.
func inWorld(t *testing.T, edges, seats int, test func(*testing.T, *world)) {
	time.Sleep(mono.Start.Sub(mono.Now())) // virtual time begins long before the clock does
	w := new(world)
	for i := range edges {
		w.edges = append(w.edges, &edge{name: fmt.Sprint(i), load: signal.Load{Seats: seats}, delay: 2 * time.Millisecond})
	}
	w.refreshHints()
	test(t, w)
	time.Sleep(giveUpAfter) // the losers' calls end
}

func (w *world) refreshHints() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range w.edges {
		e.hint, w.hintedAt = new(e.load), mono.Now()
	}
}

func (w *world) candidates() (candidates []Candidate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range w.edges {
		candidate := Candidate{Name: e.name, Near: !e.far, Load: e.hint, At: w.hintedAt}
		if e.own {
			candidate.Own, candidate.Load, candidate.At = true, new(e.load), mono.Now()
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// with runs a change on an edge, under the lock.
func (w *world) with(name string, change func(*edge)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.edges[slices.IndexFunc(w.edges, func(e *edge) bool { return e.name == name })])
}

// call runs a change on an edge after its delay.
func (w *world) call(ctx context.Context, name string, change func(*edge)) (load signal.Load, err error) {
	var delay time.Duration
	w.with(name, func(e *edge) { delay = e.delay })
	select {
	case <-ctx.Done():
		return load, ctx.Err()
	case <-time.After(delay):
	}
	w.with(name, func(e *edge) { change(e); load = e.load })
	return load, nil
}

func (w *world) door() *Pool {
	return NewPool(Config{
		Role: "edge", Candidates: w.candidates, Log: slog.New(slog.DiscardHandler),
		Count:       func() int { return len(w.edges) },
		Unaccounted: func(string) bool { return w.unfed },
		Probe:       func(ctx context.Context, node string) (signal.Load, error) { return w.call(ctx, node, func(*edge) {}) },
	})
}

// join returns the edge that seated a viewer, or else the reason, and how long it took.
func (w *world) join(door *Pool, offer Offer) (outcome string, took time.Duration) {
	offer.Undo = func(node, _ string) { w.with(node, func(e *edge) { e.load.Viewers-- }) }
	offer.Ask = func(ctx context.Context, node string) (reply Reply, err error) {
		w.with(node, func(e *edge) { e.asked++ })
		var refusal error
		reply.Load, err = w.call(ctx, node, func(e *edge) {
			switch {
			case e.refusal != "":
				refusal = signal.Refuse(e.refusal, "")
			case !e.load.HasRoom(offer.Moved):
				refusal = signal.Refuse(signal.Full, "")
			default:
				e.load.Viewers++
			}
		})
		if err != nil {
			return reply, err
		}
		return reply, refusal
	}
	began := time.Now()
	outcome, _, err := door.Place(context.Background(), offer)
	if err != nil {
		outcome = string(signal.AsRefusal(err).Reason)
	}
	return outcome, time.Since(began)
}

func TestOneOffer(t *testing.T) {
	const seats = 4
	fill := func(e *edge) { e.load.Viewers = seats }
	overfill := func(e *edge) { e.load.Viewers = 2 * seats }
	pause := func(e *edge) { e.delay = paused }
	seemFull := func(e *edge) { e.hint = &signal.Load{Seats: seats, Viewers: seats} }
	knownFull := func(e *edge) { fill(e); seemFull(e) }
	lastSeat := func(e *edge) { e.load.Viewers = seats - 1; e.hint = new(e.load) }
	far := func(e *edge) { e.far = true }
	refuse := func(reason signal.Reason) func(*edge) { return func(e *edge) { e.refusal = reason } }
	drain := func(e *edge) { e.refusal, e.load.Closed = signal.Draining, true; e.hint = new(e.load) }
	doubt := func(e *edge) { e.load.Doubted = true; e.hint = new(e.load) }
	idle := func(*edge) {}
	type edges = []func(*edge)
	for name, c := range map[string]struct {
		edges edges
		offer Offer
		want  string
	}{
		"the emptiest":                              {edges{lastSeat, idle, lastSeat}, Offer{}, "1"},
		"not one that viewers fail to reach":        {edges{doubt, lastSeat}, Offer{}, "1"},
		"unless it alone has room":                  {edges{doubt, fill}, Offer{}, "0"},
		"not one that this viewer failed to reach":  {edges{idle, lastSeat}, Offer{Doubts: []string{"0"}}, "1"},
		"unless that alone has room":                {edges{idle, fill}, Offer{Doubts: []string{"0"}}, "0"},
		"but not if others fail to reach it too":    {edges{doubt, fill}, Offer{Doubts: []string{"0"}}, "unavailable"},
		"nor back there a second time":              {edges{doubt, overfill}, Offer{Avoid: "0", Doubts: []string{"0"}, Moved: true}, "unavailable"},
		"though back there once":                    {edges{doubt, overfill}, Offer{Avoid: "0", Moved: true}, "0"},
		"unless it has never played":                {edges{doubt, fill}, Offer{Avoid: "0"}, "unavailable"},
		"and always if there is no other":           {edges{doubt}, Offer{Avoid: "0", Doubts: []string{"0"}}, "0"},
		"none of several that it failed to reach":   {edges{idle, idle, idle, far}, Offer{Avoid: "2", Doubts: []string{"0", "1"}}, "3"},
		"not even its first choice":                 {edges{idle, idle, lastSeat}, Offer{Prefer: "0", Avoid: "1", Doubts: []string{"0"}}, "2"},
		"another zone, after failures in this one":  {edges{idle, far, idle}, Offer{Abroad: true}, "1"},
		"the first choice":                          {edges{lastSeat, idle}, Offer{Prefer: "0"}, "0"},
		"a full first choice":                       {edges{fill, idle}, Offer{Prefer: "0"}, "1"},
		"a paused first choice":                     {edges{pause, idle}, Offer{Prefer: "0"}, "1"},
		"the zone while it has room":                {edges{far, lastSeat, far}, Offer{}, "1"},
		"then another zone":                         {edges{far, fill}, Offer{}, "0"},
		"room that the hints deny":                  {edges{fill, seemFull, fill}, Offer{}, "1"},
		"full":                                      {edges{fill, fill, fill}, Offer{}, "full"},
		"full, with one paused":                     {edges{fill, pause, fill}, Offer{}, "full"},
		"full, with one draining":                   {edges{drain, fill}, Offer{}, "full"},
		"all draining":                              {edges{drain, drain}, Offer{}, "draining"},
		"a moved viewer's extra seat":               {edges{idle, fill}, Offer{Avoid: "0", Moved: true}, "1"},
		"not back, though it is chosen":             {edges{idle, lastSeat}, Offer{Avoid: "0", Prefer: "0"}, "1"},
		"back, if it is the only one":               {edges{idle}, Offer{Avoid: "0"}, "0"},
		"back, if it alone has room":                {edges{idle, fill}, Offer{Avoid: "0"}, "0"},
		"away from a pause, to no room":             {edges{pause, fill}, Offer{Avoid: "0"}, "full"},
		"away from an unfed edge, to no room":       {edges{unfeed, knownFull}, Offer{Avoid: "0"}, "full"},
		"away from a drain, to no room":             {edges{drain, knownFull}, Offer{Avoid: "0"}, "full"},
		"not live":                                  {edges{refuse(signal.NotLive), refuse(signal.NotLive), pause}, Offer{}, "not-live"},
		"not live on one edge only":                 {edges{refuse(signal.NotLive), idle}, Offer{Prefer: "0"}, "1"},
		"a bad offer goes no further":               {edges{refuse(signal.BadOffer), idle}, Offer{Prefer: "0"}, "bad-offer"},
		"not full if an edge with room is too busy": {edges{fill, refuse(signal.Unavailable)}, Offer{Prefer: "0"}, "unavailable"},
		"no edge at all":                            {nil, Offer{}, "unavailable"},
		"a slow edge that alone has room":           {edges{func(e *edge) { e.delay = 2 * soonestHedge }, fill}, Offer{}, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, len(c.edges), seats, func(t *testing.T, w *world) {
				for i, change := range c.edges {
					change(w.edges[i])
				}
				if got, took := w.join(w.door(), c.offer); got != c.want || took >= time.Second {
					t.Errorf("got %s after %v, want %s within a second", got, took, c.want)
				}
			})
		})
	}
}

func TestAFleetIsNotSaidToLackSeatsWhileAnEdgeHasSomeThatItCannotFill(t *testing.T) {
	const seats = 4
	for name, c := range map[string]struct {
		second edge
		want   signal.Limit
	}{
		"no seat anywhere":    {edge{load: signal.Load{Seats: seats, Viewers: seats}}, signal.Seats},
		"a short edge":        {edge{load: signal.Load{Seats: 2, Viewers: 2, Shortage: signal.Processor}}, signal.Processor},
		"the door's own":      {edge{load: signal.Load{Seats: 2, Viewers: 2, Shortage: signal.Processor}, own: true}, signal.Processor},
		"one busy with joins": {edge{load: signal.Load{Seats: seats}}, signal.Processor},
	} {
		simulate(t, 2, seats, func(t *testing.T, w *world) {
			w.edges[0].load.Viewers, w.edges[1].load, w.edges[1].own = seats, c.second.load, c.second.own
			w.refreshHints()
			w.edges[1].hint.Shortage = ""
			_, _, err := w.door().Place(context.Background(), Offer{Prefer: "0", Ask: func(_ context.Context, node string) (Reply, error) {
				if node == "1" && c.want != signal.Seats {
					return Reply{Load: c.second.load}, signal.RefuseFull(signal.Processor, "")
				}
				return Reply{Load: w.edges[0].load}, signal.RefuseFull(signal.Seats, "")
			}})
			if got := signal.AsRefusal(err).Limit; got != c.want {
				t.Errorf("%s: the limit is %q, want %q", name, got, c.want)
			}
		})
	}
}

func TestAClientHearsTheReasonInTimeWhenNothingAnswers(t *testing.T) {
	simulate(t, 20, 1, func(t *testing.T, w *world) {
		for _, e := range w.edges {
			e.delay = paused
		}
		if got, took := w.join(w.door(), Offer{}); got != "unavailable" || took > giveUpAfter {
			t.Errorf("got %s after %v", got, took)
		}
	})
}

func TestTheLoserOfAHedgeGivesUpItsSeat(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, w *world) {
		w.edges[0].delay = time.Second
		got, _ := w.join(w.door(), Offer{Prefer: "0"})
		time.Sleep(2 * time.Second)
		w.with("0", func(e *edge) {
			if got != "1" || e.asked != 1 || e.load.Viewers != 0 {
				t.Errorf("placed on %s, and the loser is %+v", got, e)
			}
		})
	})
}

func TestAPausedEdgeDelaysOneViewerAndIsUsedAgainWhenItWakes(t *testing.T) {
	simulate(t, 3, 1000, func(t *testing.T, w *world) {
		door := w.door()
		crowd := func() (delayed int) {
			for range 100 {
				if _, took := w.join(door, Offer{}); took >= soonestHedge {
					delayed++
				}
				time.Sleep(100 * time.Millisecond)
			}
			return delayed
		}
		w.edges[0].delay = paused
		if delayed := crowd(); delayed != 1 {
			t.Errorf("%d viewers waited for the paused edge", delayed)
		}
		w.with("0", func(e *edge) { e.delay = time.Millisecond })
		crowd()
		if got := w.edges[0].load.Viewers; got < 60 {
			t.Errorf("the woken edge has %d of 200 viewers", got)
		}
	})
}

// surge sends viewers to the doors in turn, a millisecond apart, with hints that are up to a second old.
func (w *world) surge(doors, viewers int, hints bool) (refused int) {
	var pools []*Pool
	for range doors {
		pools = append(pools, w.door())
	}
	outcomes := make(chan string)
	for i := range viewers {
		if hints && i%1000 == 0 {
			w.refreshHints()
		}
		go func() {
			outcome, _ := w.join(pools[i%doors], Offer{})
			outcomes <- outcome
		}()
		time.Sleep(time.Millisecond)
	}
	for range viewers {
		if <-outcomes == "full" {
			refused++
		}
	}
	return refused
}

func TestASurgeIsSpreadEvenly(t *testing.T) {
	for _, c := range []struct {
		edges, doors, viewers int
		hints                 bool
	}{{5, 9, 2000, true}, {80, 20, 24_000, true}, {5, 1, 500, false}} {
		simulate(t, c.edges, 5000, func(t *testing.T, w *world) {
			for _, e := range w.edges {
				if !c.hints {
					e.hint = nil
				}
			}
			w.surge(c.doors, c.viewers, c.hints)
			busiest := slices.MaxFunc(w.edges, func(a, b *edge) int { return a.load.Viewers - b.load.Viewers })
			ratio := float64(busiest.load.Viewers*c.edges) / float64(c.viewers)
			if t.Logf("%+v: the busiest edge has %.3f of the mean", c, ratio); ratio > 1.15 {
				t.Fail()
			}
		})
	}
}

func TestNobodyIsRefusedUntilTheLastSeatIsTaken(t *testing.T) {
	simulate(t, 30, 50, func(t *testing.T, w *world) {
		if refused := w.surge(7, 30*50+100, true); refused != 100 {
			t.Errorf("%d were refused, with seats for all but 100", refused)
		}
	})
}

func TestARestartedEdgeFillsWithoutAStampede(t *testing.T) {
	simulate(t, 80, 5000, func(t *testing.T, w *world) {
		for _, e := range w.edges[1:] {
			e.load.Viewers = 2500
		}
		const viewers = 2000
		w.surge(20, viewers, true)
		share := float64(w.edges[0].load.Viewers) / viewers
		if t.Logf("the empty edge took %.3f of the joins", share); share < 2.0/80 || share > 0.1 {
			t.Fail()
		}
	})
}

func TestAFleetThatIsSlowThroughoutIsNotFloodedWithHedges(t *testing.T) {
	simulate(t, 20, 5000, func(t *testing.T, w *world) {
		for _, e := range w.edges {
			e.delay = 900 * time.Millisecond
		}
		const viewers = 10_000
		w.surge(2, viewers, true)
		asked := 0
		for _, e := range w.edges {
			w.with(e.name, func(e *edge) { asked += e.asked })
		}
		each := float64(asked) / viewers
		if t.Logf("%.2f offers a viewer", each); each > 1.5 {
			t.Fail()
		}
	})
}

func TestMoversDoNotAllGoToTheOneEmptyEdge(t *testing.T) {
	const edges, movers = 4, 900
	simulate(t, edges, 5000, func(t *testing.T, w *world) {
		for _, e := range w.edges[1:] {
			e.load.Viewers = 4000
		}
		w.refreshHints()
		door := w.door()
		for range movers {
			w.join(door, Offer{Avoid: "3", Moved: true})
		}
		// It is among two of the three that are left in two cases of three.
		if share := float64(w.edges[0].load.Viewers) / movers; share < 0.55 || share > 0.78 {
			t.Errorf("the empty edge took %.2f of the movers", share)
		}
	})
}

func TestADoorSeatsViewersItselfWhileItsNodeIsAboutAsEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		own   int // viewers, beside three edges of 1,000
		delay time.Duration
		offer Offer
		kept  bool
	}{
		"a newcomer":                {own: 1020, kept: true},
		"a newcomer, if fuller":     {own: 1100},
		"a mover, though fuller":    {own: 1300, offer: Offer{Moved: true}, kept: true},
		"a mover, if much fuller":   {own: 1500, offer: Offer{Moved: true}},
		"a mover from this node":    {own: 0, offer: Offer{Moved: true, Avoid: "0"}},
		"however slowly it answers": {own: 1000, delay: 3 * soonestHedge, kept: true},
	} {
		simulate(t, 4, 5000, func(t *testing.T, w *world) {
			for _, e := range w.edges {
				e.load.Viewers = 1000
			}
			own := w.edges[0]
			own.own, own.load.Viewers, own.delay = true, c.own, c.delay
			w.refreshHints()
			got, _ := w.join(w.door(), c.offer)
			if asked := own.asked + w.edges[1].asked + w.edges[2].asked + w.edges[3].asked; (got == "0") != c.kept || asked != 1 {
				t.Errorf("%s went to edge %s, after %d offers", name, got, asked)
			}
		})
	}
}

func TestASurgeAtOneEdgesDoorIsSpreadEvenly(t *testing.T) {
	for _, hints := range []bool{true, false} {
		simulate(t, 5, 5000, func(t *testing.T, w *world) {
			w.edges[0].own = true
			for _, e := range w.edges {
				if !hints {
					e.hint = nil
				}
			}
			w.surge(1, 2000, hints)
			if own := w.edges[0].load.Viewers; own < 360 || own > 440 {
				t.Errorf("the door's own edge has %d viewers, and the mean is 400", own)
			}
		})
	}
}

func TestAFleetThatIsTooBusyIsNotAskedAgainAndAgain(t *testing.T) {
	simulate(t, 10, 5000, func(t *testing.T, w *world) {
		for _, e := range w.edges {
			e.refusal = signal.Unavailable
		}
		const viewers = 3000
		w.surge(1, viewers, true)
		asked := 0
		for _, e := range w.edges {
			asked += e.asked
		}
		if asked > viewers*5/4 {
			t.Errorf("%d viewers cost %d offers", viewers, asked)
		}
	})
}

// queue has the model's edge take offers one at a time, and returns the way to make one.
func (w *world) queue(each time.Duration) func(ctx context.Context, node string) (Reply, error) {
	free := map[string]time.Time{}
	return func(_ context.Context, node string) (reply Reply, err error) {
		var done time.Time
		w.with(node, func(e *edge) {
			if e.asked++; e.own {
				return
			}
			free[node] = time.Now().Add(max(time.Until(free[node]), 0) + each)
			done = free[node]
		})
		time.Sleep(max(time.Until(done), 0))
		w.with(node, func(e *edge) { e.load.Viewers++; reply.Load = e.load })
		return reply, nil
	}
}

// rush places so many movers at once, on edges that take a millisecond for each.
func (w *world) rush(t *testing.T, movers int) {
	t.Helper()
	door, ask := w.door(), w.queue(time.Millisecond)
	var all sync.WaitGroup
	for range movers {
		all.Go(func() {
			if _, _, err := door.Place(context.Background(), Offer{Moved: true, Ask: ask, Undo: func(string, string) {}}); err != nil {
				t.Errorf("a mover is refused: %v", err)
			}
		})
		time.Sleep(50 * time.Microsecond)
	}
	all.Wait()
}

func TestAnEdgeThatWorksThroughItsQueueIsNotHedged(t *testing.T) {
	simulate(t, 2, 5000, func(t *testing.T, w *world) {
		const movers = 1600
		w.rush(t, movers)
		if asked := w.edges[0].asked + w.edges[1].asked; asked != movers {
			t.Errorf("%d offers for %d movers", asked, movers)
		}
	})
}

func TestAnEmptyEdgeIsSentNoMoreMoversThanItAnswersPromptly(t *testing.T) {
	simulate(t, 2, 5000, func(t *testing.T, w *world) {
		w.edges[0].own, w.edges[0].load.Viewers = true, 5000
		began := time.Now()
		w.rush(t, 1200)
		if took, sent := time.Since(began), w.edges[1].asked; took > 400*time.Millisecond || sent < window {
			t.Errorf("the empty edge was sent %d movers, and the last waited until %v", sent, took)
		}
	})
}

func TestTheFleetIsNotCalledFullWhileTheEdgeWithRoomHasJustGoneQuiet(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		w.edges[0].load.Viewers = 4
		w.refreshHints()
		door := w.door()
		w.join(door, Offer{})
		w.with("1", func(e *edge) { e.delay = paused })
		for _, want := range []signal.Reason{signal.Unavailable, signal.Full} {
			if got, _ := w.join(door, Offer{}); got != string(want) {
				t.Errorf("got %q, want %q", got, want)
			}
			time.Sleep(trustReply)
		}
	})
}
