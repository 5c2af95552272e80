package edge

import (
	"context"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
)

// quietPeer is a client in virtual time that sends no feedback.
type quietPeer struct {
	now, heard, answerAt mono.Time
	deaf, gone, answered bool // to checks; for now
}

func (p *quietPeer) Heard() mono.Time    { return p.heard }
func (p *quietPeer) AnswersChecks() bool { return p.answered }

func (p *quietPeer) Check() {
	if !p.deaf && !p.gone && p.answerAt == 0 {
		p.answerAt = p.now.Add(200 * ms)
	}
}

// stay lets time pass, in which the peer speaks unasked every so often. It returns for how long the viewer had a seat.
func (p *quietPeer) stay(v *viewer, d, speaks time.Duration) (seated time.Duration) {
	const tick = 10 * ms
	for end := p.now.Add(d); p.now < end; p.now = p.now.Add(tick) {
		if p.answerAt != 0 && p.now >= p.answerAt {
			p.heard, p.answered, p.answerAt = p.now, true, 0
		}
		if !p.gone && p.now.Sub(p.heard) >= speaks {
			p.heard = p.now
		}
		if v.keepSeat(p.now, p) && v.seating.seated.Load() {
			seated += tick
		}
	}
	return seated
}

func quietViewer(e *Edge) (*viewer, *quietPeer) {
	e.control.senders.Source = &e.Source
	e.control.init(1)
	return newViewer(e, request("", "game"), testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))), &quietPeer{now: mono.Start, heard: mono.Start}
}

func TestAViewerThatSendsNoFeedbackHoldsItsSeatExactlyWhileItIsThere(t *testing.T) {
	for _, speaks := range []time.Duration{250 * ms, time.Second, 5 * time.Second, 25 * time.Second} {
		v, p := quietViewer(&Edge{seats: 1})
		for range 2 { // the second time after an outage
			if p.gone = false; p.stay(v, 10*ms, 0) == 0 || p.stay(v, time.Minute, speaks) != time.Minute {
				t.Errorf("speaking every %v, it went without a seat", speaks)
			}
			p.gone = true
			if kept := p.stay(v, 4*time.Second, speaks); kept > 1900*ms || v.edge.roster.len() != 0 {
				t.Errorf("speaking every %v, it kept its seat for %v after it had gone", speaks, kept)
			}
		}
	}
}

func TestAViewerThatIgnoresChecksLosesItsSeatToThemOnlyOnce(t *testing.T) {
	v, p := quietViewer(&Edge{seats: 1})
	p.deaf = true
	if p.stay(v, 6*time.Second, 5*time.Second); p.stay(v, time.Minute, 5*time.Second) != time.Minute {
		t.Error("it went without a seat again")
	}
	p.gone = true
	if kept := p.stay(v, time.Minute, 0); kept > 8*time.Second {
		t.Errorf("it kept its seat for %v after it had gone", kept)
	}
}

func TestOnlyAViewerThatHasPlayedTakesAKeptSeatWhenItIsHeard(t *testing.T) {
	e := &Edge{seats: 8}
	known, p := quietViewer(e)
	p.stay(known, time.Second, 0)
	p.gone = true
	p.stay(known, 3*time.Second, 0)
	e.roster.taken.Add(8)
	if late, p := quietViewer(e); late.keepSeat(p.now, p) {
		t.Error("a newcomer that connected late passed the newcomers' limit")
	}
	if p.gone = false; p.stay(known, time.Second, 0) == 0 || e.roster.len() != 9 {
		t.Errorf("one that came back got no seat; %d are taken", e.roster.len())
	}
}

func TestAChecksAnswerKeepsTheSeatOfARealPeer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		local := dial.NewLocal(identity)
		answer := testkit.Must(dial.ParseAnswer(testkit.Must(r.Watch(request(local.Offer([]dial.Line{h264Line}), "game"))).Answer))
		g := new(testViewer)
		g.loop = dial.NewLoop(func(now mono.Time) mono.Time {
			if len(g.packets) > 0 {
				return mono.Never // it says nothing more unasked
			}
			return g.peer.Tick(now)
		})
		g.loop.Do(func(now mono.Time) { g.peer = dial.NewPeer(now, local, answer, dial.Options{}, g.loop.Wire(g), g) })
		g.await(t, 2)
		time.Sleep(liveness.CheckAfter + liveness.UnansweredSilence)
		for range 2 {
			time.Sleep(liveness.CheckAfter)
			testkit.Eventually(t, patience, "it holds its seat", func() bool { return r.roster.len() == 1 })
		}
		g.loop.Do(func(mono.Time) { g.peer.Abandon() })
		testkit.Eventually(t, patience, "its seat is free", func() bool { return r.roster.len() == 0 })

		if err := r.Drain(context.Background()); err != nil {
			t.Fatal(err)
		}
		testkit.Eventually(t, patience, "the drain has ended its session", func() bool { return len(r.roster.all()) == 0 })
	})
}

func TestAReplacementSharesASeatOnlyWithASessionThatHoldsOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		asked := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")
		replacing := func(old *viewer) signal.WatchRequest {
			again := asked
			again.Replaces = old.session.ID()
			return again
		}
		sit := func(request signal.WatchRequest) *viewer {
			v := r.roster.find(testkit.Must(r.Watch(request)).Session)
			r.markConnected()
			return v
		}
		lapsed := sit(asked)
		r.roster.release(lapsed)
		first := sit(asked)
		second := sit(replacing(first))
		if r.roster.len() != 1 {
			t.Fatalf("one viewer takes %d seats", r.roster.len())
		}
		sit(replacing(sit(asked)))
		if _, err := r.Watch(replacing(lapsed)); err == nil || signal.AsRefusal(err).Reason != signal.Full {
			t.Errorf("on a full edge, the replacement of a session without a seat got %v", err)
		}
		for i, v := range []*viewer{first, second} {
			if r.roster.remove(v); r.roster.len() != 2-i {
				t.Errorf("%d seats are taken once %d of two sessions have ended", r.roster.len(), i+1)
			}
		}
	})
}

func TestRefusedOffersTakeNothingOfThePath(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r, _ := newStillRig(t, 10)
		r.ledger.settle(overload.Spare{}) // room for one
		text := dial.NewLocal(identity).Offer([]dial.Line{h264Line})
		for range 50 {
			for want, asked := range map[signal.Reason]signal.WatchRequest{signal.NotLive: request(text, "cam1"), signal.BadOffer: request("hello", "game")} {
				if _, err := r.Watch(asked); err == nil || signal.AsRefusal(err).Reason != want {
					t.Fatalf("got %v, want %v", err, want)
				}
			}
		}
		if _, err := r.Watch(request(text, "game")); err != nil {
			t.Error(err)
		}
		if _, err := r.Watch(request(text, "game")); err == nil || err.Error() != errPathBooked.Error() {
			t.Errorf("once the path is booked, an offer gets %v", err)
		}
	})
}
