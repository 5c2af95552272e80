package placement

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// hintsOf makes a door's tree bring loads that are so old, and only those of the named edges.
func (w *world) hintsOf(door *Pool, age time.Duration, alive ...string) {
	door.config.Candidates = func() []Candidate {
		w.refreshHints()
		candidates := w.candidates()
		for i, c := range candidates {
			if slices.Contains(alive, c.Name) {
				candidates[i].At = mono.Now().Add(-age)
			} else if !c.Own {
				candidates[i].Load, candidates[i].At = nil, 0
			}
		}
		return candidates
	}
}

func TestADoorThatIsCutOffDoesNotSpeakForTheFleet(t *testing.T) {
	drain := func(e *edge) { e.refusal, e.load.Closed = signal.Draining, true }
	notLive := func(e *edge) { e.refusal = signal.NotLive }
	idle := func(*edge) {}
	// Edge 0 is the door's own. It reaches 1, which is in the same state, and neither 2, which is full, nor 3.
	for name, c := range map[string]struct {
		near, last func(*edge)
		alive      []string
		age        time.Duration
		unfed      bool
		want       string
	}{
		"the tree tells of room":              {near: seatAll, last: idle, alive: []string{"1", "2", "3"}, age: 300 * time.Millisecond, want: "unavailable"},
		"over long links":                     {near: seatAll, last: idle, alive: []string{"1", "2", "3"}, age: 600 * time.Millisecond, want: "unavailable"},
		"while the door's side drains":        {near: drain, last: idle, alive: []string{"1", "2", "3"}, want: "unavailable"},
		"no room, and the door's side drains": {near: drain, last: seatAll, alive: []string{"1", "2", "3"}, want: "unavailable"},
		"the tree tells of none":              {near: seatAll, last: seatAll, alive: []string{"1", "2", "3"}, want: "full"},
		"the edge with room is dead":          {near: seatAll, last: idle, alive: []string{"1", "2"}, want: "full"},
		"no feed, and full edges":             {near: seatAll, last: idle, unfed: true, want: "unavailable"},
		"no feed, and unfed edges":            {near: unfeed, last: idle, unfed: true, want: "unavailable"},
		"nobody sends, whoever has room":      {near: notLive, last: idle, alive: []string{"1", "2", "3"}, want: "not-live"},
		"room within reach, with no feed":     {near: idle, last: idle, unfed: true, want: "0"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, 4, func(t *testing.T, w *world) {
				w.edges[0].own, w.edges[2].delay, w.edges[3].delay, w.unfed = true, paused, paused, c.unfed
				for i, change := range []func(*edge){c.near, c.near, seatAll, c.last} {
					change(w.edges[i])
				}
				door := w.door()
				w.hintsOf(door, c.age, c.alive...)
				for _, cutFor := range []time.Duration{0, time.Second, time.Hour} {
					time.Sleep(cutFor)
					if got, took := w.join(door, Offer{Prefer: "0"}); got != c.want || took > 1500*time.Millisecond {
						t.Errorf("%v into the cut: got %s after %v, want %s", cutFor, got, took, c.want)
					}
				}
			})
		})
	}
}

func TestCallsThatAreRejectedAtOnceAreNoSignOfDeath(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		seatAll(w.edges[0])
		door := w.door()
		w.hintsOf(door, 300*time.Millisecond, "0", "1")
		_, _, err := door.Place(t.Context(), Offer{Ask: func(_ context.Context, node string) (Reply, error) {
			if node == "1" {
				return Reply{}, errors.New("connection refused")
			}
			return Reply{Load: w.edges[0].load}, signal.Refuse(signal.Full, "")
		}})
		if refusal, ok := errors.AsType[*OutOfReach](err); !ok || !slices.Equal(refusal.Nodes, []string{"1"}) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAStoppedEdgeWhoseLastHintIsDatedLateIsNotTakenForAlive(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		seatAll(w.edges[0])
		door, lastHint := w.door(), mono.Now().Add(190*time.Millisecond)
		door.config.Candidates = func() []Candidate {
			now := mono.Now()
			return []Candidate{{Name: "0", Near: true, Load: &w.edges[0].load, At: now}, {Name: "1", Near: true, Load: &w.edges[1].load, At: min(now, lastHint)}}
		}
		door.config.FedAt = mono.Now
		door.config.Probe = func(_ context.Context, node string) (signal.Load, error) {
			if node == "1" {
				return signal.Load{}, syscall.ECONNREFUSED
			}
			return w.edges[0].load, nil
		}
		for range 10 {
			_, _, err := door.Place(t.Context(), Offer{Ask: func(_ context.Context, node string) (Reply, error) {
				if node == "1" {
					return Reply{}, syscall.ECONNREFUSED
				}
				return Reply{Load: w.edges[0].load}, signal.Refuse(signal.Full, "")
			}})
			if signal.AsRefusal(err).Reason != signal.Full {
				t.Fatalf("got %v", err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestACrowdAtADoorThatIsCutOffIsSentOnAtOnceUntilTheCutHeals(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		seatAll(w.edges[0])
		w.edges[1].delay = paused
		door := w.door()
		w.hintsOf(door, 0, "0", "1")
		w.join(door, Offer{})
		const crowd = 200
		waits := make(chan time.Duration)
		for range crowd {
			go func() {
				got, took := w.join(door, Offer{})
				if got != "unavailable" {
					t.Errorf("one of the crowd got %s", got)
				}
				waits <- took
			}()
		}
		waited := 0
		for range crowd {
			if <-waits > 0 {
				waited++
			}
		}
		w.with("1", func(e *edge) { e.delay = time.Millisecond })
		if got, _ := w.join(door, Offer{}); got != "1" || waited > searchBurst {
			t.Errorf("%d of the crowd waited, and once the cut had healed a viewer got %s", waited, got)
		}
	})
}

func TestAMoverGoesBackToItsEdgeAsSoonAsTheTreeSaysThatItHasRestarted(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		w.edges[0].delay, w.edges[1].load.Viewers = paused, 5
		door, mover := w.door(), Offer{Avoid: "0", Moved: true}
		w.hintsOf(door, 0, "1")
		w.join(door, mover)
		time.Sleep(2 * giveUpAfter)
		if got, took := w.join(door, mover); got != "full" || took >= soonestHedge {
			t.Errorf("while its edge is dead: got %s after %v", got, took)
		}
		w.with("0", func(e *edge) { e.delay = time.Millisecond })
		w.hintsOf(door, 0, "0", "1")
		if got, _ := w.join(door, mover); got != "0" {
			t.Errorf("once it is back: got %s", got)
		}
	})
}

func TestADoorWithoutAFeedDoesNotSayFullOfEdgesBehindAFirewall(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		seatAll(w.edges[0])
		w.unfed = true
		door := w.door()
		w.hintsOf(door, 0)
		call := func(_ context.Context, node string) (signal.Load, error) {
			if node == "1" {
				return signal.Load{}, syscall.ECONNREFUSED
			}
			return w.edges[0].load, nil
		}
		door.config.Probe = call
		_, _, err := door.Place(t.Context(), Offer{Ask: func(ctx context.Context, node string) (Reply, error) {
			load, err := call(ctx, node)
			return Reply{Load: load}, cmp.Or[error](err, signal.Refuse(signal.Full, ""))
		}})
		if refusal, ok := errors.AsType[*OutOfReach](err); !ok || !slices.Equal(refusal.Nodes, []string{"1"}) {
			t.Errorf("got %v", err)
		}
	})
}

// sampledDoor returns a door that knows the fleet as the tree tells of it: its emptiest edges, as they were a while ago.
func (w *world) sampledDoor(t *testing.T, lag time.Duration) *Pool {
	var sample atomic.Pointer[[]Candidate]
	take := func() *[]Candidate {
		w.refreshHints()
		all := w.candidates()
		slices.SortStableFunc(all, func(a, b Candidate) int { return a.Load.Viewers - b.Load.Viewers })
		return new(all[:min(len(all), maxPolled)])
	}
	sample.Store(take())
	go func() {
		for t.Context().Err() == nil {
			next := take()
			time.AfterFunc(lag, func() { sample.Store(next) })
			time.Sleep(hintsEvery)
		}
	}()
	t.Cleanup(func() { time.Sleep(lag + hintsEvery) })
	door := w.door()
	door.config.Candidates = func() []Candidate { return slices.Clone(*sample.Load()) }
	return door
}

func TestTheLastSeatOfALargeFleetIsFoundAsSoonAsItIsFree(t *testing.T) {
	for _, edges := range []int{maxPolled, maxPolled + 1, 100} {
		for _, lag := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, time.Second} {
			simulate(t, edges, 4, func(t *testing.T, w *world) {
				for _, e := range w.edges {
					seatAll(e)
				}
				door, last := w.sampledDoor(t, lag), w.edges[edges-1].name
				time.Sleep(time.Second)
				w.with(last, func(e *edge) { e.load.Viewers-- })
				for _, want := range []string{last, "full"} {
					if got, took := w.join(door, Offer{}); got != want || took > max(lag, freshHint)+3*hintsEvery || edges <= maxPolled && took > hintsEvery {
						t.Errorf("%d edges, with hints %v old: got %s after %v, want %s", edges, lag, got, took, want)
					}
				}
			})
		}
	}
}

func TestADoorWithoutAFeedDoesNotSayFullOfALargeFleet(t *testing.T) {
	simulate(t, 100, 4, func(t *testing.T, w *world) {
		for _, e := range w.edges[:99] {
			seatAll(e)
		}
		w.unfed = true
		door := w.door()
		w.hintsOf(door, 0)
		all := door.config.Candidates
		door.config.Candidates = func() []Candidate { return all()[:8] }
		if got, _ := w.join(door, Offer{}); got != "unavailable" {
			t.Errorf("told %s", got)
		}
	})
}

func TestAnEdgeThatIsSlowToAnswerOneOfferIsNotTakenForFull(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		seatAll(w.edges[0])
		w.edges[1].delay = paused
		door := w.door()
		go func() {
			time.Sleep(10 * time.Millisecond)
			w.with("1", func(e *edge) { e.delay = time.Millisecond })
			w.join(door, Offer{Prefer: "1"})
		}()
		if got, _ := w.join(door, Offer{Prefer: "1"}); got != "busy" {
			t.Errorf("got %s", got)
		}
	})
}

// On a door that is short of processor time, a search can run out before its call has even left.
func TestAnEdgeThatHasMissedNoCallIsNotTakenForFull(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		s := search{pool: w.door(), waiting: map[string]mono.Time{"1": mono.Now()}, refusal: signal.RefuseFull(signal.Joins, "")}
		time.Sleep(time.Second)
		if err := s.reason(); signal.AsRefusal(err).Reason != signal.Busy {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnEdgeThatIsOnlySlowIsNotOutOfReach(t *testing.T) {
	for name, delay := range map[string]time.Duration{"near": 650 * time.Millisecond, "far": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, 4, func(t *testing.T, w *world) {
				seatAll(w.edges[0])
				w.edges[0].own, w.edges[1].delay, w.edges[1].far = true, delay, name == "far"
				door, answers := w.door(), make(chan string)
				w.hintsOf(door, 0, "1")
				for _, after := range []time.Duration{0, 260 * time.Millisecond} {
					time.AfterFunc(after, func() {
						got, _ := w.join(door, Offer{Prefer: "0"})
						answers <- got
					})
				}
				if first, second := <-answers, <-answers; first != "1" || second != "1" {
					t.Errorf("got %s and %s, want the slow edge for both", first, second)
				}
			})
		})
	}
}

func TestALoadThatHasLeftTheLedgerDoesNotChange(t *testing.T) {
	l, now := ledger{entries: map[string]*entry{}}, mono.Now()
	l.probed(now, "edge", now, signal.Load{Viewers: 1})
	l.missed(now, "edge", now)
	load := l.silentLoads(now, 0, []Candidate{{Name: "edge"}})["edge"]
	l.probed(now, "edge", now, signal.Load{Viewers: 2})
	if load == nil || load.Viewers != 1 {
		t.Errorf("the load is %+v, want the one with 1 viewer", load)
	}
}

func TestEdgesInAFarZoneAreNotTakenForSilent(t *testing.T) {
	for _, trip := range []time.Duration{300 * time.Millisecond, 620 * time.Millisecond, 900 * time.Millisecond} {
		simulate(t, 3, 100, func(t *testing.T, w *world) {
			for _, e := range w.edges {
				e.far, e.delay = true, trip
			}
			door := w.door()
			door.ledger.credited = true // as for edges, whose connections it keeps warm
			for range 20 {
				w.refreshHints()
				door.ledger.dueProbes(mono.Now(), w.candidates())
				<-door.probeAll([]string{"0", "1", "2"})
				if silent := door.ledger.silentLoads(mono.Now(), 0, w.candidates()); len(silent) > 0 {
					t.Fatalf("at a round trip of %v, %d edges count as silent", trip, len(silent))
				}
			}
		})
	}
}

// Origins have no hints, so only the call itself can show that a far one is alive.
func TestADrainingNodeWaitsForTheFirstCallToAFarOne(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		w.edges[0].refusal, w.edges[0].hint = signal.Draining, nil
		w.edges[1].far, w.edges[1].delay, w.edges[1].hint = true, 1400*time.Millisecond, nil
		if got, took := w.join(w.door(), Offer{}); got != "1" {
			t.Errorf("got %s after %v", got, took)
		}
	})
}
