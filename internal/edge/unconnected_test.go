package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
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

func (r *rig) letNoShowsPrevail() {
	r.noShows.until = mono.Now().Add(time.Hour)
}

func TestNoShowsPrevailOnlyWhileTheyOutnumberViewersAndHaveKeptSomeOut(t *testing.T) {
	for name, c := range map[string]struct {
		misses, shows, playing int
		held, later            time.Duration
		refused, want          bool
	}{
		"a flood":                    {misses: 100, shows: 3, held: connectWithin, refused: true, want: true},
		"that deletes its sessions":  {misses: 100, held: 50 * ms, refused: true, want: true},
		"that is over":               {misses: 100, held: connectWithin, refused: true, later: noShowsLast},
		"and then a crowd":           {misses: 100, shows: showsInARow, held: connectWithin, refused: true},
		"with room to spare":         {misses: 100, held: connectWithin},
		"one viewer at a full edge":  {misses: 1, held: connectWithin, refused: true},
		"two at an empty one":        {misses: 2, held: connectWithin, refused: true},
		"a fifth of its audience":    {misses: 20, playing: 80, held: connectWithin, refused: true},
		"two spare offers of a join": {misses: 2, held: 450 * ms, refused: true},
	} {
		var n noShows
		now := mono.Start.Add(time.Minute)
		if c.refused {
			n.press(now, 10)
		}
		n.playing.Store(int64(c.playing))
		for range c.misses {
			n.miss(now, now.Add(-c.held), n.pressing(now))
		}
		for range c.shows {
			n.show()
		}
		if got := n.prevail(now.Add(c.later)); got != c.want {
			t.Errorf("%s: they prevail: %v", name, got)
		}
	}
}

func TestAnOfferThatEndsUnconnectedGivesBackItsShareOfThePath(t *testing.T) {
	r, offer := newStillRig(t, 10)
	r.joins.LimitPath(1, signal.Bitrate)
	time.Sleep(time.Second)
	for range 5 {
		v, err := offer()
		if err != nil {
			t.Fatal(err)
		}
		v.session.Close()
		testkit.Eventually(t, patience, "it has ended", func() bool { return r.roster.len() == 0 })
	}
}

func TestOffersWithoutASeatConnectOnlyAsFarAsTheEdgeCarriesThem(t *testing.T) {
	for _, c := range []struct{ seats, carried, want int }{{3, 10, 3}, {10, 2, 2}} {
		r, offer := newStillRig(t, c.seats)
		r.letNoShowsPrevail()
		var offered []*viewer
		for range 20 {
			offered = append(offered, testkit.Must(offer()))
		}
		d := overload.Idle()
		d.Movers = overload.Room{Viewers: c.carried, Limit: signal.Processor}
		r.control.decision.Store(&d)
		seated := 0
		for _, v := range offered {
			if v.arrive() {
				seated++
			}
		}
		if seated != c.want || r.roster.len() != c.want {
			t.Errorf("%+v: %d were let in, on %d seats", c, seated, r.roster.len())
		}
	}
}

func TestAHandshakeThatReservedNothingIsEndedIfThePathHasNoRoomInTime(t *testing.T) {
	r, offer := newStillRig(t, 10)
	r.letNoShowsPrevail()
	v := testkit.Must(offer())
	r.joins.LimitPath(1, signal.Bitrate)
	v.join.Load().Flight()()
	testkit.Eventually(t, patience, "it has ended", v.left.Load)
}

func TestOffersWithoutASeatAreBounded(t *testing.T) {
	r, offer := newStillRig(t, 1)
	r.letNoShowsPrevail()
	r.shards = r.shards[:0] // so that the bound is none at all
	v := testkit.Must(offer())
	r.sweepOffers(mono.Now())
	testkit.Eventually(t, time.Second*5, "it has ended", v.left.Load)
}

func TestAnEdgeKnowsWhichOffersNeverConnected(t *testing.T) {
	r, offer := newStillRig(t, 10)
	waiting, prompt, late, never := testkit.Must(offer()), testkit.Must(offer()), testkit.Must(offer()), testkit.Must(offer())
	prompt.arrive()
	for _, v := range []*viewer{prompt, late, never} {
		v.lapse(mono.Now())
	}
	late.arrive()
	for i, v := range []*viewer{waiting, prompt, late, never} {
		if got := r.NeverConnected(v.serial); got != (v == never) {
			t.Errorf("offer %d never connected: %v", i, got)
		}
	}
	for range 64 * (rememberedWords + 1) {
		r.serials.next()
	}
	if len(r.serials.lapsed) > 0 {
		t.Error("it never forgets")
	}
}

func TestNoShowsPrevailNoLongerThanTheyWouldHoldEveryFreeSeat(t *testing.T) {
	for each, want := range map[int]bool{3: false, 16: false, 30: true} {
		var n noShows
		now := mono.Start.Add(time.Minute)
		n.press(now, 30)
		for _, misses := range []int{30, each, each, each, each, each} {
			for range misses {
				n.miss(now, now.Add(-connectWithin), n.pressing(now.Add(connectWithin)))
			}
			now = now.Add(connectWithin)
		}
		if got := n.prevail(now); got != want {
			t.Errorf("%d keep coming, and they prevail: %v", each, got)
		}
	}
}

func TestDoorsSeeOffersThatReserveNothing(t *testing.T) {
	r, offer := newStillRig(t, 5)
	r.letNoShowsPrevail()
	var offered []*viewer
	for _, want := range []int{1, 2, 3, 4, 4, 4} {
		offered = append(offered, testkit.Must(offer()))
		if load := r.Load(); load.Viewers != want || !load.HasRoom(false) {
			t.Errorf("after %d offers: %+v", len(offered), load)
		}
	}
	offered[0].arrive()
	for _, v := range offered {
		v.lapse(mono.Now())
	}
	if load := r.Load(); load.Viewers != 1 {
		t.Errorf("one has connected, and the rest have lapsed: %+v", load)
	}
}

func TestEveryOfferThatIsGrantedInAFloodAndConnectsInTimeHasASeat(t *testing.T) {
	if testkit.ExpectFailure(t, "ended without a reason") {
		return
	}
	r, offer := newStillRig(t, 3)
	r.letNoShowsPrevail()
	var granted []*viewer
	for range 4 {
		if v, err := offer(); err == nil {
			granted = append(granted, v)
		}
	}
	for _, v := range granted {
		if !v.arrive() {
			t.Error("it is ended without a reason")
		}
	}
}

// Ended any sooner, it would hear nothing, and wait for its handshake to time out.
func TestAnOfferThatIsShedLosesItsSeatAndIsEndedOnceItConnects(t *testing.T) {
	r, offer := newStillRig(t, 3)
	v := testkit.Must(offer())
	r.sampleViewers(mono.Now())
	d := overload.Idle()
	d.Shed, d.Movers = 1, overload.Room{Limit: signal.Bitrate}
	r.carryOut(d)
	if time.Sleep(100 * ms); v.left.Load() || r.roster.len() != 0 || v.arrive() {
		t.Errorf("it has been ended: %v; %d seats are taken", v.left.Load(), r.roster.len())
	}
}
