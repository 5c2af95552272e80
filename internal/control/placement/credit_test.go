package placement

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/signal"
)

// pacedEdge is a model of an edge with seats for all, and real credits.
type pacedEdge struct {
	admission.Credits
	refusal        error
	calls, granted atomic.Int64
}

type pacedFleet []pacedEdge

func paced(t *testing.T, edges int, joins float64, test func(*testing.T, pacedFleet)) {
	simulate(t, 0, 0, func(t *testing.T, _ *world) {
		f := make(pacedFleet, edges)
		for i := range f {
			f[i].NoDoor = true
		}
		go func() {
			for ticks := time.Tick(100 * time.Millisecond); ; {
				for i := range f {
					f[i].SetRate(mono.Now(), joins, false)
				}
				select {
				case <-t.Context().Done():
					return
				case <-ticks:
				}
			}
		}()
		test(t, f)
	})
}

var roomy = signal.Load{Seats: 100_000}

func (f pacedFleet) call(node string, do func(*pacedEdge)) signal.Load {
	e, load := &f[testkit.Must(strconv.Atoi(node))], roomy
	time.Sleep(time.Millisecond)
	e.calls.Add(1)
	do(e)
	load.Credit = e.Grant(mono.Now())
	time.Sleep(time.Millisecond)
	return load
}

// door returns a function that places an offer through a new door, which sees a sample of the edges.
func (f pacedFleet) door() func(Offer) *signal.Refusal {
	pool := NewPool(Config{
		Candidates: func() (sample []Candidate) {
			for i, first := 0, rand.N(len(f)); i < min(len(f), 16); i++ {
				sample = append(sample, Candidate{Name: strconv.Itoa((first + i) % len(f)), Near: true, Load: &roomy, At: mono.Now()})
			}
			return sample
		},
		Probe: func(_ context.Context, node string) (signal.Load, error) {
			return f.call(node, func(e *pacedEdge) { e.ChargePoll(mono.Now()) }), nil
		},
		Count: func() int { return len(f) }, Credited: true, Log: slog.New(slog.DiscardHandler),
	})
	return func(offer Offer) *signal.Refusal {
		offer.Undo = func(string, string) {}
		offer.Ask = func(_ context.Context, node string) (reply Reply, err error) {
			reply.Load = f.call(node, func(e *pacedEdge) {
				if err = e.refusal; err == nil {
					e.granted.Add(1)
				}
				e.ChargeOffer(mono.Now(), fmt.Sprintf("%p", pool), err == nil)
			})
			reply.Load.Credit = f[testkit.Must(strconv.Atoi(node))].GrantTo(mono.Now(), fmt.Sprintf("%p", pool))
			return reply, err
		}
		_, _, err := pool.Place(context.Background(), offer)
		return signal.AsRefusal(err)
	}
}

// flood runs do so many times a second, and returns when the last is done.
func flood(perSecond int, span time.Duration, do func()) {
	var all sync.WaitGroup
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		all.Go(do)
	}
	all.Wait()
}

func (f pacedFleet) sum() (calls, granted int64) {
	for i := range f {
		calls, granted = calls+f[i].calls.Swap(0), granted+f[i].granted.Swap(0)
	}
	return calls, granted
}

func TestAThousandEdgesAdmitAtTheirRateFromFiftyDoorsWithOneCallAJoin(t *testing.T) {
	testkit.Slow(t)
	const edges, joins, seconds, burst = 1000, 2, 5, 6
	paced(t, edges, joins, func(t *testing.T, f pacedFleet) {
		var doors sync.WaitGroup
		for i := range 50 {
			place := f.door()
			doors.Go(func() { flood(5000/(i+1), seconds*time.Second, func() { _ = place(Offer{}) }) }) // ten times too many, and most at a few doors
		}
		doors.Wait()
		for i := range f {
			if got := f[i].granted.Load(); got < joins*seconds || got > joins*(seconds+1)+burst+50+burst*4 {
				t.Fatalf("edge %d admitted %d", i, got)
			}
		}
		if calls, granted := f.sum(); calls != granted {
			t.Errorf("%d joins took %d calls", granted, calls)
		}
	})
}

func TestDoorsThatStopStrandNoCredit(t *testing.T) {
	const joins = 100
	paced(t, 1, joins, func(t *testing.T, f pacedFleet) {
		for i := range 5 {
			place, span := f.door(), 2*time.Second
			if i == 0 {
				span = 3500 * time.Millisecond
			}
			go flood(3*joins, span, func() { _ = place(Offer{}) })
		}
		time.Sleep(time.Second)
		f.sum()
		for i := range 10 {
			time.Sleep(time.Second / 4)
			if calls, granted := f.sum(); granted < joins/4-5 || calls > joins/4+5 {
				t.Errorf("quarter second %d had %d joins in %d calls", i, granted, calls)
			}
		}
	})
}

func TestAQueuedViewerIsAdmittedAtAboutTheTimeThatItWasTold(t *testing.T) {
	for name, saysSo := range map[string]bool{"our client": true, "a stock client": false} {
		t.Run(name, func(t *testing.T) { queueACrowd(t, saysSo) })
	}
}

func queueACrowd(t *testing.T, saysSo bool) {
	const edges, joins, crowd = 2, 50, 500
	paced(t, edges, joins, func(t *testing.T, f pacedFleet) {
		place := f.door()
		for range 4 { // doors that have next to no offers
			_ = f.door()(Offer{})
		}
		var queued, late atomic.Int64
		flood(10*crowd, time.Second/10, func() {
			if refusal := place(Offer{}); refusal != nil {
				if queued.Add(1); refusal.Reason != signal.Queued || refusal.Turn > crowd/edges/joins*time.Second {
					t.Errorf("got %v, with a wait of %v", refusal, refusal.Turn)
				}
				if time.Sleep(refusal.Turn + refusal.Turn/8); place(Offer{Returns: saysSo}) != nil {
					late.Add(1)
				}
			}
		})
		if queued.Load() < crowd*3/4 || late.Load() > crowd/100 {
			t.Errorf("%d were queued, and %d of those again at their turn", queued.Load(), late.Load())
		}
	})
}

func TestMoversAndOtherCallersPassAFlood(t *testing.T) {
	paced(t, 1, 20, func(t *testing.T, f pacedFleet) {
		place := f.door()
		go flood(500, 3*time.Second, func() { _ = place(Offer{Caller: "flood"}) })
		for range 10 {
			time.Sleep(200 * time.Millisecond)
			for _, offer := range []Offer{{Caller: "flood", Moved: true}, {Caller: "other"}} {
				if refusal := place(offer); refusal != nil {
					t.Errorf("%+v got %v", offer, refusal)
				}
			}
		}
	})
}

func TestAViewerWhoComesBackAtItsTurnPassesAFloodThatSharesItsAddress(t *testing.T) {
	paced(t, 1, 20, func(t *testing.T, f pacedFleet) {
		place := f.door()
		var all sync.WaitGroup
		defer all.Wait()
		all.Go(func() { flood(1000, 8*time.Second, func() { _ = place(Offer{}) }) })
		time.Sleep(3 * time.Second)
		flood(5, 2*time.Second, func() {
			if first := place(Offer{}); first != nil {
				time.Sleep(first.Turn)
				if second := place(Offer{Returns: true}); first.Turn > time.Second || second != nil {
					t.Errorf("after a wait of %v it got %v", first.Turn, second)
				}
			}
		})
	})
}

func TestADoorWithoutCreditRepeatsOnlyARefusalThatHoldsForTheOffer(t *testing.T) {
	for said, want := range map[signal.Reason][2]signal.Reason{
		signal.Full: {signal.Full, signal.Full}, signal.NotLive: {signal.NotLive, signal.Busy}, signal.BadOffer: {signal.Busy, signal.Busy},
	} {
		paced(t, 1, 1, func(t *testing.T, f pacedFleet) {
			f[0].refusal = signal.Refuse(said, "")
			place := f.door()
			for range 3 {
				time.Sleep(searchEvery + time.Millisecond) // or they would share an answer, and leave credit
				_ = place(Offer{Subject: "game"})
			}
			got := [2]signal.Reason{place(Offer{Subject: "game"}).Reason, place(Offer{Subject: "cam1"}).Reason}
			if calls, _ := f.sum(); got != want || calls != 3 {
				t.Errorf("after %s, the same stream and another got %v, in %d calls", said, got, calls)
			}
		})
	}
}

func TestAMoverGetsTheNextCreditOfASlowEdgeAheadOfACrowd(t *testing.T) {
	paced(t, 1, 1, func(t *testing.T, f pacedFleet) {
		place := f.door()
		var crowd sync.WaitGroup
		crowd.Go(func() { flood(50, 10*time.Second, func() { _ = place(Offer{}) }) })
		for range 4 {
			time.Sleep(1300 * time.Millisecond)
			if refusal := place(Offer{Moved: true}); refusal != nil {
				t.Errorf("the mover got %v", refusal)
			}
		}
		crowd.Wait()
	})
}

func TestMoversAtOneDoorGoBeforeTheCrowdsAtOthers(t *testing.T) {
	const joins, lasts = 3, 10 * time.Second
	paced(t, 1, joins, func(t *testing.T, f pacedFleet) {
		var all sync.WaitGroup
		var place func(Offer) *signal.Refusal
		for range 6 {
			door := f.door()
			all.Go(func() { flood(10, lasts, func() { _ = door(Offer{}) }) })
			place = door
		}
		time.Sleep(3 * time.Second)
		for range moverOverdraft {
			all.Go(func() {
				if refusal := place(Offer{Moved: true}); refusal != nil {
					t.Errorf("a mover got %v", refusal)
				}
			})
		}
		all.Wait()
		if granted := f[0].granted.Load(); granted > joins*int64(lasts.Seconds())+15 {
			t.Errorf("%d were admitted, so newcomers have not made up for the movers", granted)
		}
	})
}
