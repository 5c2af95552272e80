package edge

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/sim/virtual"
)

// newStillRig returns a rig without a control loop, which would replace the limits that a test sets.
func newStillRig(t *testing.T, seats int) (r *rig, offer func() (*viewer, error)) {
	r = newRig(t, seats)
	r.Close()
	r.stop = make(chan struct{})
	asked := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")
	return r, func() (*viewer, error) {
		grant, err := r.Watch(asked)
		return r.roster.find(grant.Session), err
	}
}

func (r *rig) grantProvisionally() *viewer {
	asked := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")
	return r.roster.find(testkit.Must(r.admit(asked, provisional)).Session)
}

func TestAnOfferThatEndsUnconnectedGivesBackItsShareOfThePath(t *testing.T) {
	r, offer := newStillRig(t, 10)
	r.control.controller.Stated = overload.Stated{Bitrate: 100e3} // less than one handshake books
	sample := func() {
		time.Sleep(time.Millisecond)
		r.sampleShards(mono.Now())
		r.sampleViewers(mono.Now())
		r.ledger.settle(r.control.controller.Step(mono.Now(), &r.control.sample).Spare)
	}
	for range 5 {
		sample()
		v, err := offer()
		if sample(); err != nil || r.ledger.admits(false) {
			t.Fatalf("the offer got %v, or has booked nothing", err)
		}
		v.session.Close()
		testkit.Eventually(t, patience, "it has ended", func() bool { return r.roster.len() == 0 })
	}
}

func TestOffersWithoutASeatConnectOnlyAsFarAsTheEdgeCarriesThem(t *testing.T) {
	for _, c := range []struct{ seats, carried, want int }{{3, 10, 3}, {10, 2, 2}} {
		r, _ := newStillRig(t, c.seats)
		var offered []*viewer
		for range 20 {
			offered = append(offered, r.grantProvisionally())
		}
		d := r.control.controller.Idle(1)
		d.Movers = overload.Room{Viewers: c.carried, Limit: signal.Processor}
		r.control.senders.Decide(&d)
		seated := 0
		for _, v := range offered {
			if v.arrive(mono.Now()) {
				seated++
			}
		}
		if seated != c.want || r.roster.len() != c.want {
			t.Errorf("%+v: %d were let in, on %d seats", c, seated, r.roster.len())
		}
	}
}

func TestAMoverGetsAProvisionalGrantOnlyIfNoOtherEdgeHasRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r, offer := newStillRig(t, 1)
		testkit.Must(offer())
		r.reservations.stalledAt.Store(int64(mono.Now()))
		mover := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line})+"a="+sdp.AsksAgain+"\r\n", "game")
		mover.Moved = true
		for _, elsewhere := range []int{5, 0} {
			r.SetMoverRoomElsewhere(elsewhere)
			if _, err := r.Watch(mover); (err == nil) != (elsewhere == 0) {
				t.Errorf("with room for %d elsewhere, it gets %v", elsewhere, err)
			}
		}
	})
}

func TestOffersWithoutASeatAreBounded(t *testing.T) {
	r, _ := newStillRig(t, 1)
	r.shards = r.shards[:0] // so that the bound is none at all
	v := r.grantProvisionally()
	r.sweepOffers(mono.Now())
	testkit.Eventually(t, time.Second*5, "it has ended", v.entry.left.Load)
}

func TestAnEdgeKnowsWhichOffersNeverConnected(t *testing.T) {
	r, offer := newStillRig(t, 10)
	waiting, prompt, late, never := testkit.Must(offer()), testkit.Must(offer()), testkit.Must(offer()), testkit.Must(offer())
	prompt.arrive(mono.Now())
	for _, v := range []*viewer{prompt, late, never} {
		v.lapse()
	}
	late.arrive(mono.Now())
	for i, v := range []*viewer{waiting, prompt, late, never} {
		if got := r.NeverConnected(v.entry.serial); got != (v == never || v == waiting) {
			t.Errorf("offer %d never connected: %v", i, got)
		}
	}
	for range 64 * (rememberedWords + 1) {
		r.serials.next()
	}
	if r.NeverConnected(never.entry.serial) || len(r.serials.unconnected) > rememberedWords {
		t.Error("it never forgets")
	}
}

// Ended any sooner, it would hear nothing, and wait for its handshake to time out.
func TestAnOfferThatIsShedLosesItsSeatAndIsEndedOnceItConnects(t *testing.T) {
	r, offer := newStillRig(t, 3)
	v := testkit.Must(offer())
	r.sampleViewers(mono.Now())
	d := r.control.controller.Idle(1)
	d.Shed, d.Movers = 1, overload.Room{Limit: signal.Bitrate}
	r.control.sample.Viewers[0].Shed = true
	r.carryOut(d)
	if time.Sleep(100 * ms); v.entry.left.Load() || r.roster.len() != 0 || v.arrive(mono.Now()) {
		t.Errorf("it has been ended: %v; %d seats are taken", v.entry.left.Load(), r.roster.len())
	}
}

// Offers of both kinds come at random, and connect at once, late or never.
func TestReservationsAreKeptAndOnlyConnectedViewersFillAnEdge(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var provisionalGrants, claims, fulls int
		for seed := range uint64(12) {
			random := rand.New(rand.NewPCG(seed, 1))
			seats := 1 + random.IntN(12)
			r, _ := newStillRig(t, seats)
			asked := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")
			kinds := map[*viewer]grantKind{}
			for range 400 {
				time.Sleep(time.Duration(random.IntN(100)) * ms)
				now, connected := mono.Now(), 0
				r.sweepOffers(now)
				for _, v := range r.roster.all() {
					switch has := v.seating.connected.Load(); {
					case has && random.IntN(100) == 0:
						v.becomeClosed()
						r.roster.remove(v)
					case !has && random.IntN(60) == 0 && !v.arrive(now):
						if r.roster.remove(v); kinds[v] == reserving && now.Sub(v.sender.Arrival().At) <= connectWithin {
							t.Fatalf("seed %d: an offer that connects after %v is ended", seed, now.Sub(v.sender.Arrival().At))
						}
					}
				}
				for _, v := range r.roster.all() {
					if v.state == awaitingSeat {
						claims++
					}
					if v.state == awaitingSeat && !v.pursueClaim(now) {
						v.becomeClosed()
						r.roster.remove(v)
					} else if v.seating.connected.Load() {
						connected++
					}
				}
				kind := grantKind(random.IntN(2))
				grant, err := r.admit(asked, kind)
				if errors.Is(err, errFull) != (connected >= seats) || r.roster.len() > seats || kind == provisional && errors.Is(err, errReserved) {
					t.Fatalf("seed %d: %d have connected, %d of %d seats are taken, and an offer of kind %d gets %v", seed, connected, r.roster.len(), seats, kind, err)
				}
				if err == nil {
					kinds[r.roster.find(grant.Session)], provisionalGrants = kind, provisionalGrants+int(kind)
				} else if errors.Is(err, errFull) {
					fulls++
				}
			}
		}
		if min(provisionalGrants, claims, fulls) < 20 {
			t.Errorf("the runs had only %d provisional grants, %d claims and %d refusals", provisionalGrants, claims, fulls)
		}
	})
}

func TestAProvisionalViewerWaitsForAReservationToLapseOrBeUsed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		for _, used := range []bool{false, true} {
			r, stock, ours := newRig(t, 1), dial.NewLocal(identity), dial.NewLocal(identity)
			ours.Overlaps = true
			reservation := testkit.Must(r.Watch(request(stock.Offer([]dial.Line{h264Line}), "game")))
			time.Sleep(overdueAfter + 2*overload.Interval)
			waiting := connect(t, ours, testkit.Must(r.Watch(request(ours.Offer([]dial.Line{h264Line}), "game"))))
			time.Sleep(400 * ms)
			if seen := waiting.seen(); len(seen.packets) > 0 || seen.reports < 2 || seen.failure != nil {
				t.Fatalf("without a seat it has %d packets, %d heartbeats and the error %v", len(seen.packets), seen.reports, seen.failure)
			}
			seated := waiting
			if used {
				seated = connect(t, stock, reservation)
				testkit.Eventually(t, 300*ms, "the other is ended", func() bool { return waiting.seen().failure != nil })
			}
			r.play(true)
			if seated.await(t, 2); r.roster.len() != 1 || r.reservations.claims.Load() != 0 {
				t.Errorf("%d seats are taken, and %d claimed", r.roster.len(), r.reservations.claims.Load())
			}
		}
	})
}

func TestOffersWithoutASeatConnectOnlyAsFarAsThePathIsProven(t *testing.T) {
	r, _ := newStillRig(t, 100)
	var offered []*viewer
	for range 80 {
		offered = append(offered, r.grantProvisionally())
	}
	earlier := overload.Viewer{Since: mono.Start, Playing: true, Timed: true}
	for steps := range earlier.Demand {
		earlier.Demand[steps] = overload.Rate{Bits: 1e6, Packets: 100}
	}
	d := new(overload.Controller).Step(mono.Start.Add(time.Minute), &overload.Sample{Span: overload.Interval, Shards: make([]overload.Shard, 1), Viewers: []overload.Viewer{earlier}})
	r.control.senders.Decide(&d)
	for _, v := range offered {
		v.arrive(mono.Now())
	}
	if seated := r.roster.len(); seated != 50 {
		t.Errorf("%d were seated on a path of which nothing is known", seated)
	}
}
