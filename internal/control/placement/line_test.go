package placement

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestMain(m *testing.M) { virtual.Main(m) }

// holdingEdge is a model of an edge whose seats are reserved, but for those that the test frees.
type holdingEdge struct {
	mu          sync.Mutex
	free, calls int
	places      int
	seated      []string // the subjects of the offers
}

func (e *holdingEdge) release(seats int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.free += seats
}

// join places an offer in a fleet where this is edge 0, and any other has room. It returns the edge or the reason.
func (e *holdingEdge) join(door *Pool, offer Offer) string {
	offer.Undo = func(string, string) {}
	offer.Ask = func(_ context.Context, node string) (Reply, error) {
		time.Sleep(2 * time.Millisecond)
		if node != "0" {
			return Reply{Load: roomy}, nil
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		reply := Reply{Load: signal.Load{Seats: 100, Viewers: 99, Queued: true, Credit: signal.Credit{Offers: 64}}}
		if e.calls++; offer.kind() != newcomer {
			return reply, nil
		}
		if e.free == 0 {
			return reply, &signal.Refusal{Reason: signal.Busy, Hold: signal.Hold{Places: e.places, Pause: 100 * time.Millisecond}}
		}
		e.free, e.seated = e.free-1, append(e.seated, offer.Subject)
		return reply, nil
	}
	node, _, err := door.Place(context.Background(), offer)
	if err != nil {
		return string(signal.AsRefusal(err).Reason)
	}
	return node
}

func TestHeldOffersAreSeatedInOrderAndCostTheEdgeFewCalls(t *testing.T) {
	simulate(t, 1, 100, func(t *testing.T, w *world) {
		e, door := &holdingEdge{places: 256}, w.door()
		var crowd sync.WaitGroup
		for i := range 100 {
			crowd.Go(func() { e.join(door, Offer{Subject: string(rune('a' + i)), Caller: "crowd"}) })
			time.Sleep(5 * time.Millisecond)
		}
		crowd.Go(func() { e.join(door, Offer{Subject: "other", Caller: "other"}) })
		time.Sleep(150 * time.Millisecond)
		for range 4 {
			e.release(1)
			time.Sleep(200 * time.Millisecond)
		}
		crowd.Wait()
		// The crowd's oldest offer may be a caller's first too.
		if slices.Sort(e.seated[:2]); !slices.Equal(e.seated, []string{"a", "other", "b", "c"}) || e.calls > 40 {
			t.Errorf("%q were seated, in %d calls", e.seated, e.calls)
		}
	})
}

func TestHowLongAnOfferIsHeld(t *testing.T) {
	const prompt = 10 * time.Millisecond
	for name, c := range map[string]struct {
		edges, ahead int
		offer        Offer
		age          time.Duration
		want         string
		after        time.Duration
	}{
		"until its deadline":                  {edges: 1, want: "busy", after: signal.LongestInLine},
		"which counts from its arrival":       {edges: 1, age: time.Second, want: "busy", after: signal.LongestInLine - time.Second},
		"for one try, if no place is left":    {edges: 1, ahead: 3, want: "busy", after: 70 * time.Millisecond},
		"briefly, after a failed session":     {edges: 1, offer: Offer{Stumbled: true}, want: "busy", after: secondWait},
		"not if another edge has room":        {edges: 2, want: "1"},
		"a mover does not wait behind others": {edges: 1, ahead: 2, offer: Offer{Moved: true}, want: "0"},
		"nor one that keeps its seat":         {edges: 1, ahead: 2, offer: Offer{Replaces: true, Prefer: "0"}, want: "0"},
		"nor one that needs no reservation":   {edges: 1, ahead: 2, offer: Offer{AsksAgain: true}, want: "0"},
	} {
		simulate(t, c.edges, 100, func(t *testing.T, w *world) {
			e, door := &holdingEdge{places: 3}, w.door()
			w.edges[c.edges-1].hint.Viewers = 50
			for range c.ahead {
				go e.join(door, Offer{})
				time.Sleep(prompt)
			}
			began := mono.Now()
			c.offer.Came = began.Add(-c.age)
			if got, took := e.join(door, c.offer), mono.Now().Sub(began); got != c.want || took < c.after || took > c.after+prompt {
				t.Errorf("%s: got %s after %v", name, got, took)
			}
		})
	}
}

type oneCore struct{ host.Machine }

func (oneCore) Cores() int { return 1 }
func (oneCore) Yield()     {}

// The edge has done no join before, so nothing could have forecast its pace.
func TestInARushEveryViewerHasAHandshakeOrAReasonInTimeHoweverSlowTheEdge(t *testing.T) {
	for _, offerTakes := range []time.Duration{time.Millisecond / 2, 2 * time.Millisecond, 8 * time.Millisecond} {
		for _, doors := range []int{1, 5} {
			t.Run(fmt.Sprint(offerTakes.Microseconds(), "us-", doors), func(t *testing.T) {
				virtual.Test(t, func(t *testing.T) { rush(t, offerTakes, doors) })
			})
		}
	}
}

// Plain synctest orders simultaneous events at random, so each round is another order.
func TestAViewerWhoFailsOverJoinsAVerySlowEdgeInTimeInEveryOrderOfEvents(t *testing.T) {
	testkit.Slow(t)
	for round := 0; round < 1000 && !t.Failed(); round++ {
		synctest.Test(t, func(t *testing.T) { rush(t, 8*time.Millisecond, 5) })
	}
}

// rush sends ten times the newcomers that an edge can admit through some doors, and a few viewers who are failing over.
func rush(t *testing.T, offerTakes time.Duration, doors int) {
	const turns, roundTrip, span = 7, 40 * time.Millisecond, 3 * time.Second
	inWorld(t, 1, roomy.Seats, func(t *testing.T, w *world) {
		q, capacity := admission.NewQueue(host.Host{Simulated: oneCore{}}, func() bool { return false }), int(time.Second/(turns*offerTakes))
		var mu sync.Mutex
		var joined, calls int
		var longest time.Duration
		visit := func(door *Pool, name string, moved bool) {
			var join *admission.Join
			began := time.Now()
			offer := Offer{Moved: moved, Undo: func(string, string) {}, Ask: func(context.Context, string) (Reply, error) {
				j, done, err := q.Offer(moved)
				if join = j; err == nil {
					time.Sleep(offerTakes)
					done()
				}
				q.Credits.ChargeOffer(mono.Now(), name, err == nil)
				mu.Lock()
				defer mu.Unlock()
				calls++
				return Reply{Load: signal.Load{Seats: roomy.Seats, Credit: q.Credits.GrantTo(mono.Now(), name)}}, err
			}}
			_, _, err := door.Place(context.Background(), offer)
			for offer.Returns = true; moved && err != nil && time.Since(began) < 2*time.Second; {
				time.Sleep(signal.AsRefusal(err).Turn + roundTrip)
				_, _, err = door.Place(context.Background(), offer)
			}
			for flight := 0; err == nil && flight < 2; flight++ {
				time.Sleep(roundTrip)
				done := join.Flight()
				time.Sleep(3 * offerTakes)
				done()
			}
			mu.Lock()
			defer mu.Unlock()
			if longest = max(longest, time.Since(began)); err == nil {
				joined++
			} else if moved {
				t.Errorf("with offers of %v at %d doors, a viewer who is failing over got %v", offerTakes, doors, err)
			}
		}
		var crowds sync.WaitGroup
		for i := range doors {
			door := w.door()
			door.ledger.credited = true
			crowds.Go(func() { flood(10*capacity/doors, span, func() { visit(door, string(rune('a'+i)), false) }) })
			crowds.Go(func() { flood(1, span, func() { visit(door, string(rune('a'+i)), true) }) })
		}
		crowds.Wait()
		if longest > 2500*time.Millisecond || joined < capacity*int(span/time.Second) || calls > joined*5/4+100 {
			t.Errorf("with offers of %v at %d doors, %d joined in %d calls, and one waited %v", offerTakes, doors, joined, calls, longest)
		}
	})
}

func TestAFloodedDoorGetsRoundAPausedEdge(t *testing.T) {
	simulate(t, 2, 10_000, func(t *testing.T, w *world) {
		door := w.door()
		door.ledger.credited, w.edges[0].delay = true, paused
		var all sync.WaitGroup
		defer all.Wait()
		all.Go(func() { flood(2000, time.Second, func() { w.join(door, Offer{}) }) })
		flood(50, time.Second, func() {
			if got, took := w.join(door, Offer{Prefer: "0"}); got != "1" || took > time.Second/2 {
				t.Errorf("with the first choice paused, the outcome is %s after %v", got, took)
			}
		})
	})
}

func TestALineThatEndsIsNotAnsweredAllAtOnce(t *testing.T) {
	simulate(t, 1, 100, func(t *testing.T, w *world) {
		e, door := &holdingEdge{places: 256}, w.door()
		var crowd sync.WaitGroup
		for range 250 {
			crowd.Go(func() { e.join(door, Offer{}) })
			time.Sleep(3 * time.Millisecond)
		}
		began := time.Now()
		e.release(250)
		if crowd.Wait(); len(e.seated) != 250 || time.Since(began) < 200*time.Millisecond {
			t.Errorf("%d were seated in %v", len(e.seated), time.Since(began))
		}
	})
}

func TestAnEdgeThatEndsAWaitForAStreamIsNotTakenForOneThatAdmitsTooSlowly(t *testing.T) {
	for refusal, holds := range map[*signal.Refusal]bool{nil: false, {Reason: signal.Full}: false, {Reason: signal.Unavailable}: true} {
		a := account{underWay: 1}
		if a.last[mover] = (lastAnswer{Refusal: refusal, at: mono.Start.Add(time.Second)}); a.holdsOffersSince(mono.Start) != holds {
			t.Errorf("after the answer %v, that it holds offers is %v", refusal, !holds)
		}
	}
}
