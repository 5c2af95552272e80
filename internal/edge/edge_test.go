package edge

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestRefusalsAreTrueAndCostNoSeat(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 4)
		offer := func(lines ...dial.Line) string { return dial.NewLocal(identity).Offer(lines) }
		expect := func(want signal.Reason, request signal.WatchRequest) {
			t.Helper()
			before := r.Load().Viewers
			_, err := r.Watch(request)
			if refusal, _ := errors.AsType[*signal.Refusal](err); refusal == nil || refusal.Reason != want || r.Load().Viewers != before {
				t.Errorf("got %v, want %v and no seat taken", err, want)
			}
		}
		good := request(offer(h264Line), "game")
		expect(signal.BadOffer, request("hello", "game"))
		expect(signal.BadOffer, request(offer(h264Line), "game", "cam1"))
		expect(signal.NotLive, request(offer(h264Line), "cam1"))
		expect(signal.UnsupportedCodec, request(offer(dial.Line{Formats: []dial.Format{{Name: "VP8", PayloadType: 96}}}), "game"))
		r.unfed.Store(true)
		expect(signal.Unfed, good)
		r.unfed.Store(false)

		if grant := testkit.Must(r.Watch(request(offer(h264Line, h264Line), "cam1", "game"))); !slices.Equal(grant.NotLive, []string{"cam1"}) {
			t.Errorf("not live: %v", grant.NotLive)
		}
		for range 3 {
			testkit.Must(r.Watch(good))
		}
		r.markConnected()
		expect(signal.Full, good)
		good.Moved = true
		testkit.Must(r.Watch(good))
		if _, err := r.Watch(good); err == nil || !signal.AsRefusal(err).Reserved {
			t.Errorf("while the last seat is only reserved, a moved viewer gets %v", err)
		}
		r.markConnected()
		expect(signal.Full, good)
	})
}

func TestAnEdgeWhoseLinkTakesNoMoverIsFullAndNotClosed(t *testing.T) {
	e := edgeWith(5, overload.Decision{Newcomers: overload.Room{Viewers: 4, Limit: signal.Bitrate}, Movers: overload.Room{Viewers: 5, Limit: signal.Bitrate}})
	if load := e.Load(); load.Closed || load.HasRoom(true) || load.Shortage != signal.Bitrate {
		t.Errorf("its load is %+v", load)
	}
}

// A door refuses in the edge's name a viewer who needs more than is left, and would say "full" if the edge named nothing.
func TestAnEdgeWithLittleRoomByAnEstimateSaysSoBeforeItIsClosed(t *testing.T) {
	room := overload.Room{Viewers: 6, Limit: signal.Estimate}
	e := edgeWith(5, overload.Decision{Measured: true, Newcomers: room, Movers: room})
	if load := e.Load(); !load.HasRoom(false) || load.Shortage != signal.Estimate {
		t.Errorf("its load is %+v", load)
	}
}

// edgeWith returns a fed edge that has so many viewers, and no control loop to change a decision.
func edgeWith(viewers int64, d overload.Decision) *Edge {
	e := &Edge{seats: 5000}
	e.Attach(new(rig))
	e.roster.taken.Store(viewers)
	e.roster.connected.Store(viewers)
	e.control.senders.Decide(&d)
	return e
}

func TestAnEdgeThatViewersFailToReachIsDoubtedUntilOneDoes(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 10)
		for range lostInARow {
			grant := testkit.Must(r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")))
			r.endpoint.Session(grant.Session).Close()
		}
		testkit.Eventually(t, patience, "it is doubted", func() bool { return r.Load().Doubted })
		if r.reach.Doubted(mono.Now().Add(doubtFor)) {
			t.Error("the doubt does not lapse")
		}
		if r.join(t); r.Load().Doubted {
			t.Error("it is doubted though a viewer has connected")
		}
	})
}

// An edge that is cut off downwards still hears its viewers, up to their goodbyes.
func TestAViewerThatLeavesWithoutHavingHeardCountsAsLost(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		g.say(acknowledge(1, 2), &rtcp.PictureLossIndication{MediaSSRC: g.source.SSRC})
		testkit.Eventually(t, patience, "the feedback has come", func() bool { return r.Stats().Requests == 1 })
		time.Sleep(liveness.UnheardFor)
		r.play(false)
		g.await(t, 4)
		r.roster.all()[0].session.Close()
		testkit.Eventually(t, patience, "it is counted", func() bool { return r.reach.Unconfirmed() })
		for lost := 1; lost <= lostInARow; lost++ {
			if r.reach.Doubted(mono.Now()) != (lost == lostInARow) {
				t.Fatal("it is not counted exactly once")
			}
			r.reach.Lose(mono.Now())
		}
	})
}

func TestHeartbeatsStopOnlyWhileTheEdgeIsUnfed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		testkit.Eventually(t, patience, "heartbeats come", func() bool { return g.seen().reports >= 3 })
		r.unfed.Store(true)
		time.Sleep(500 * time.Millisecond)
		r.play(false)
		before := g.seen()
		if time.Sleep(time.Second); g.seen().reports != before.reports || len(g.seen().packets) != 2 {
			t.Error("an unfed edge was not silent")
		}
		r.unfed.Store(false)
		g.await(t, 4)
	})
}

func TestAnEdgeGivesUpOnlyTheViewersOfAStreamThatItLacks(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		g := r.join(t)
		r.lacked.Store("other")
		before := g.seen().reports
		testkit.Eventually(t, patience, "heartbeats go on", func() bool { return g.seen().reports >= before+5 })
		r.join(t)

		r.lacked.Store("game")
		time.Sleep(500 * time.Millisecond)
		before = g.seen().reports
		if time.Sleep(time.Second); g.seen().reports != before {
			t.Error("its heartbeats kept the viewer from moving")
		}
		_, _, err := r.match(request("", "game"), &offer.Viewer{Video: make([]offer.Line, 1)})
		if err == nil || signal.AsRefusal(err).Reason != signal.Unavailable {
			t.Errorf("a newcomer is told %v", err)
		}
	})
}

func TestAStarvingEdgeSendsOnlyMediaAndTakesNoMover(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		g := r.join(t)
		r.hunger.Store(int64(source.StarvedAfter + 100*time.Millisecond))
		r.play(false)
		g.await(t, 4)
		before := g.seen().reports
		if time.Sleep(time.Second); g.seen().reports != before {
			t.Error("its heartbeats kept the viewer from moving")
		}
		if refusal := signal.AsRefusal(r.closedTo(true, average)); refusal == nil || refusal.Reason != signal.Unfed || r.closedTo(false, average) != nil {
			t.Errorf("a mover is told %v, and a newcomer %v", refusal, r.closedTo(false, average))
		}
	})
}

func TestAMoverWithNoPictureHearsNothingOnceTheFeedStops(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.seat(t, new(uint32(r.position)))
		testkit.Eventually(t, patience, "heartbeats come", func() bool { return g.seen().reports >= 5 })
		r.cutAt.Store(int64(mono.Now()))
		before := g.seen().reports
		// One may be on its way, and one more brings the last news.
		if time.Sleep(source.StarvedAfter); g.seen().reports > before+2 {
			t.Errorf("%d more heartbeats came", g.seen().reports-before)
		}
		r.cutAt.Store(0)
		testkit.Eventually(t, patience, "heartbeats come again", func() bool { return g.seen().reports >= before+5 })
	})
}

func TestAnEdgeThatHearsNobodyGoesSilentSooner(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, lostInARow)
		var viewers []*testViewer
		for range lostInARow {
			viewers = append(viewers, r.join(t))
		}
		for _, g := range viewers {
			g.say(acknowledge(1, 2), acknowledge(1, 2), acknowledge(1, 2), &rtcp.PictureLossIndication{MediaSSRC: g.source.SSRC})
		}
		testkit.Eventually(t, patience, "the feedback has come", func() bool { return r.Stats().Requests == lostInARow })
		for _, g := range viewers {
			g.loop.Do(func(mono.Time) { g.peer.Abandon() })
		}
		r.play(false)
		time.Sleep(liveness.UnansweredDoubt)
		testkit.Eventually(t, patience, "it doubts itself", func() bool { return r.Load().Doubted })
		for _, v := range r.roster.all() {
			silentAfter := make(chan time.Duration)
			v.session.Do(func(mono.Time) {
				_, reportedAt := v.sender.SentAt()
				silentAfter <- reportedAt.Sub(v.sender.Acks().Unanswered)
			})
			if d := <-silentAfter; d > (liveness.UnansweredDoubt+liveness.UnansweredSilence)/2 {
				t.Errorf("heartbeats went on for %v", d)
			}
		}
	})
}

func TestHeartbeatsOutnumberABurstOfLossWhileThereIsNoMedia(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		g := newRig(t, 1).join(t)
		began := time.Now()
		testkit.Eventually(t, patience, "heartbeats come", func() bool { return g.seen().reports >= 40 })
		if took := time.Since(began); took > 30*heartbeatAfter {
			t.Errorf("40 heartbeats took %v", took)
		}
	})
}

func TestRepairsDoNotStandInForHeartbeats(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		g := newRig(t, 1).join(t)
		nack := &rtcp.TransportLayerNack{MediaSSRC: g.source.SSRC, Nacks: []rtcp.NackPair{{PacketID: g.await(t, 2)[0].SequenceNumber}}}
		for range 30 {
			g.say(nack)
			time.Sleep(50 * time.Millisecond)
		}
		if reports := g.seen().reports; reports < 6 {
			t.Errorf("%d reports came in 1.5 s of nothing but repairs", reports)
		}
	})
}

func TestRepairsAreBoundedAndNeverGoUpstream(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		first := g.await(t, 2)[0]
		for range 300 {
			g.say(&rtcp.TransportLayerNack{MediaSSRC: g.source.SSRC, Nacks: []rtcp.NackPair{{PacketID: first.SequenceNumber, LostPackets: math.MaxUint16}}})
		}
		g.await(t, 2+firstRepairs)
		time.Sleep(300 * time.Millisecond)
		if packets := g.seen().packets; len(packets) > 70 || packets[2].SSRC != g.source.RTX || r.wanted.Load() > 1 {
			t.Errorf("%d packets came, and %d keyframes were asked for", len(packets), r.wanted.Load())
		}
	})
}

func TestTheStartIsRepairedOnlyIfItsFirstPacketWasLost(t *testing.T) {
	for name, c := range map[string]struct{ firstReceived, packets uint16 }{"lost": {2, 8}, "received": {1, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				r := newRig(t, 1)
				r.play(false)
				g := r.join(t)
				g.await(t, 4)
				g.say(acknowledge(c.firstReceived, 2), &rtcp.PictureLossIndication{MediaSSRC: g.source.SSRC})
				testkit.Eventually(t, patience, "the request is counted", func() bool { return r.Stats().Requests == 1 })
				g.await(t, int(c.packets))
				time.Sleep(300 * time.Millisecond)
				packets := g.seen().packets
				if len(packets) != int(c.packets) {
					t.Fatalf("%d packets came, want %d", len(packets), c.packets)
				}
				for i, p := range packets[4:] {
					if want := append(binary.BigEndian.AppendUint16(nil, packets[i].SequenceNumber), packets[i].Payload...); p.SSRC != g.source.RTX || !bytes.Equal(p.Payload, want) {
						t.Errorf("packet %d is no repair of packet %d", i+4, i)
					}
				}
			})
		})
	}
}

func TestAFirstPacketThatWasOnlyReadLateIsNotSentAgain(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.play(false)
		g := r.join(t)
		g.await(t, 4)
		g.say(acknowledge(2, 2), &rtcp.PictureLossIndication{MediaSSRC: g.source.SSRC}, acknowledge(1, 4))
		if time.Sleep(3 * secondOpinion); len(g.seen().packets) != 4 {
			t.Errorf("%d packets came, want 4", len(g.seen().packets))
		}
	})
}

func TestADrainNamesTheCursorAndEndsBeforeAKeyframe(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		g := r.join(t)
		drained := make(chan error)
		go func() { drained <- r.Drain(context.Background()) }()
		testkit.Eventually(t, patience, "the hint comes", func() bool {
			r.play(false)
			packets := g.await(t, 2*int(r.position/(media.Second/30)))
			return len(packets[len(packets)-1].CSRC) == 1
		})
		for range 20 {
			r.play(false)
		}
		last := uint32(r.position)
		r.play(true)
		if err := <-drained; err != nil || !r.Load().Closed {
			t.Fatalf("drain: %v, load %+v", err, r.Load())
		}
		testkit.Eventually(t, patience, "the edge says goodbye", func() bool { return errors.Is(g.seen().failure, dial.ErrClosedByServer) })
		packets := g.seen().packets
		if p := packets[len(packets)-1]; p.Timestamp != last || p.CSRC[0] > last {
			t.Errorf("the last packet is at %d with cursor %v, want it at %d", p.Timestamp, p.CSRC, last)
		}
	})
}

func FuzzNoFeedbackStopsThePicture(f *testing.F) {
	for _, packet := range []rtcp.Packet{
		acknowledge(1, 2), &rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{LastSenderReport: 1}}},
		&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{}}}, &rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{}}},
	} {
		f.Add(testkit.Must(packet.Marshal()))
	}
	f.Add([]byte("\x81\xcd\xff\xff12345678"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		r := newRig(t, 1)
		g := r.join(t)
		g.write(append(testkit.Must((&rtcp.ReceiverReport{}).Marshal()), packet[:min(len(packet), 1000)]...))
		r.play(false)
		g.await(t, 4)
	})
}

func TestALostLastPacketIsSentAgainUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		g.say(acknowledge(1, 1))
		packets := g.await(t, 3)
		if repair := packets[2]; repair.SSRC != g.source.RTX || binary.BigEndian.Uint16(repair.Payload) != packets[1].SequenceNumber {
			t.Fatalf("not the last packet again: %v", repair)
		}
		g.say(acknowledge(3, 2))
		if time.Sleep(4 * tailWait); len(g.seen().packets) > 4 {
			t.Errorf("%d packets came", len(g.seen().packets))
		}
	})
}

func TestShardsAndTheCascadeDoNotWaitBehindOffers(t *testing.T) {
	var r roster
	v := &viewer{session: new(transport.Session), seating: seating{seat: new(seat)}}
	if err := r.seat(v, 1, func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	r.mu.Lock() // as an offer that has lost its thread would hold it
	defer r.mu.Unlock()
	left := make(chan int)
	go func() {
		r.remove(v)
		left <- r.len()
	}()
	select {
	case viewers := <-left:
		if viewers != 0 {
			t.Errorf("%d seats are still taken", viewers)
		}
	case <-time.After(5 * time.Second):
		t.Error("a viewer could not leave, or the seats could not be counted")
	}
}

func TestAnEdgeThatRefusesOnlyNewcomersStillShowsRoomForMovers(t *testing.T) {
	e := edgeWith(1000, overload.Decision{Newcomers: overload.Room{Viewers: 900, Limit: signal.Processor}, Movers: overload.Room{Viewers: 1100}})
	if load := e.Load(); load.HasRoom(false) || !load.HasRoom(true) {
		t.Errorf("its load is %+v", load)
	}
}

func TestALullCostsAThinViewerNoMorePacketsThanItsMedia(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newRig(t, 1).join(t)
		g.await(t, 2)
		time.Sleep(lullAfter)
		began, before := time.Now(), g.seen().reports
		time.Sleep(2 * time.Second)
		if perSecond := float64(g.seen().reports-before) / time.Since(began).Seconds(); perSecond > 17 {
			t.Errorf("%.0f heartbeats came a second", perSecond)
		}
	})
}

func TestAnEdgeWithRoomToSpareAdvertisesItsSeats(t *testing.T) {
	estimate := new(overload.Controller).Idle(1)
	estimate.Newcomers.Viewers = 12
	if few, many := edgeWith(3, estimate), edgeWith(9, estimate); few.Load().Seats != few.seats || many.Load().Seats != 12 {
		t.Errorf("with 3 viewers its load is %+v, and with 9 %+v", few.Load(), many.Load())
	}
}
