package treesim

import (
	"errors"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

var (
	plain  = signal.Rank{}
	backup = signal.Rank{Priority: -1, StandsBy: true}
)

func (w *world) requireReplaced(s *sender) {
	refusal, _ := errors.AsType[*signal.Refusal](s.refusal)
	w.require(s.session == nil && refusal != nil && refusal.Reason == signal.Replaced, "it was told %v", s.refusal)
}

// inTurn starts a fleet in which the first of two connections is on air, and the second has yet to come.
func (w *world) inTurn(e encoding, first, second signal.Rank) (older, newer *sender) {
	w.build(small)
	w.run(time.Second)
	connections := w.connect(e, first, second)
	older, newer = connections[0], connections[1]
	newer.dialAt = mono.Never
	w.addViewers()
	w.run(4*time.Second + w.upTo(3*time.Second))
	w.requireStates(older)
	return older, newer
}

func TestASenderWithoutPriorityTakesOverFromItsOwnOtherConnection(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		older, newer := w.inTurn(pick(w, []encoding{stockEncoder, browser}), pick(w, []signal.Rank{plain, backup}), plain)
		w.askAlways()
		w.run(3 * time.Second)
		newer.lag, newer.delay, newer.dialAt = w.upTo(240*time.Millisecond), w.upTo(200*time.Millisecond), 0
		got := w.measure(6 * time.Second)
		w.require(got.stall < time.Second && got.lag < time.Second, "%+v", got)
		if w.requireStates(newer); older.rank == plain {
			w.requireReplaced(older)
		}
	})
}

// Its sound has started its gate's window long before its picture lets it take over.
func TestAConnectionWhosePictureIsLateAsksAWindowAfterTheOther(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		older, newer := w.inTurn(browser, backup, plain)
		w.askAlways()
		w.run(w.upTo(3 * time.Second))
		newer.dialAt, newer.silent = 0, true
		w.run(20 * time.Millisecond)
		newer.session.gate.Media(w.now, media.Audio)
		w.run(800 * time.Millisecond)
		newer.silent = false
		w.run(300 * time.Millisecond)
		clear(newer.keyAt[:])
		w.run(8 * time.Second)
		w.requireStates(newer, older)
	})
}

func TestNobodyIsMutedForAKeyframeThatHasNotCome(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		older, newer := w.inTurn(stockEncoder, signal.Rank{Priority: 1, StandsBy: true}, signal.Rank{Priority: 2, StandsBy: true})
		newer.encoder, newer.keyInterval, newer.feigns, newer.dialAt = new(encoder), 4*time.Second+w.upTo(12*time.Second), true, 0
		got := w.measure(steady + newer.keyInterval + 5*time.Second)
		w.require(got.stall < time.Second && got.lag < time.Second, "%+v with groups of %v", got, newer.keyInterval)
		w.requireStates(newer, older)
	})
}

const steady = 6 * time.Second // for which a higher priority sends before it takes over

func TestAFaultDoesNotLoseAMainSenderToItsBackup(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		main, second := w.inTurn(stockEncoder, plain, backup)
		main.stock, second.dialAt = true, 0
		w.run(3 * time.Second)
		mend := func() { main.silent = false }
		if main.silent = w.seed%2 == 0; !main.silent {
			mend = w.partition()
		}
		w.run(time.Second + w.upTo(3*time.Second))
		mend()
		w.run(steady + 6*time.Second)
		w.requireStates(main, second)
		w.require(main.published == 1, "the main sender was closed: %v", main.refusal)
		w.askAlways()
		w.run(3 * time.Second)
	})
}

// The older one has not been closed yet, and takes the air meanwhile.
func TestANewerSenderThatFallsSilentAtOnceIsNotReplacedByTheOlder(t *testing.T) {
	newerFallsSilent(t, false)
}

func TestANewerSenderThatMustPublishAgainAtOnceIsNotReplacedByTheOlder(t *testing.T) {
	newerFallsSilent(t, true)
}

func newerFallsSilent(t *testing.T, publishesAgain bool) {
	eachSeed(t, 20, func(w *world) {
		w.build(small)
		w.run(3 * time.Second)
		connections := w.connect(stockEncoder, plain, plain)
		older, newer := connections[0], connections[1]
		older.keyInterval = 500 * time.Millisecond
		newer.encoder, newer.dialAt = new(encoder), w.now.Add(400*time.Millisecond+w.upTo(time.Second))
		for waited := 0; waited < 100 && (newer.session == nil || newer.session.state != signal.OnAir); waited++ {
			w.run(50 * time.Millisecond)
		}
		newer.silent = true
		w.run(3 * time.Second)
		w.requireStates(older)
		if newer.silent = false; publishesAgain {
			newer.leave(true)
		}
		w.run(6 * time.Second)
		w.requireStates(newer)
		w.require(newer.refusal == nil, "it was told %v", newer.refusal)
		w.requireReplaced(older)
	})
}

func TestANewSenderOfOneFrameASecondKeepsTheStream(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		older, newer := w.inTurn(stockEncoder, plain, plain)
		newer.encoder, newer.every, newer.dialAt = new(encoder), 25, 0
		w.run(10 * time.Second)
		w.requireStates(newer)
		w.requireReplaced(older)
	})
}

func TestAReconnectDisplacesOnlyAnOlderSender(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		older, newer := w.inTurn(stockEncoder, plain, plain)
		newer.encoder, newer.dialAt = new(encoder), 0
		if w.seed%2 == 0 { // the older is away, and never hears that it was replaced
			older.leave(false)
			older.dialAt = w.now.Add(2*time.Second + w.upTo(5*time.Second))
		} else { // the newer loses its session before it has had its turn
			w.after(500*time.Millisecond, func() { newer.leave(false) })
		}
		w.every(10*time.Millisecond, func() {
			if older.refusal != nil {
				older.dialAt = mono.Never // as our publishers do
			}
		})
		w.run(10 * time.Second)
		w.requireStates(newer)
		w.requireReplaced(older)
	})
}

func TestTheKeyframeWithWhichASenderIsBackIsUsed(t *testing.T) {
	e := stockEncoder
	e.keyInterval = 10 * time.Second
	for name, comeBack := range map[string]func(w *world, s *sender){
		"at once, with a priority": func(w *world, s *sender) {
			s.stock = w.seed%2 == 0
			s.leave(true)
			s.dialAt = w.now.Add(30 * time.Millisecond)
		},
		"within milliseconds, as a new sender": func(w *world, s *sender) {
			s.stock, s.rank, s.prefer = true, plain, pick(w, w.origins)
			for number := w.senders[0].number; w.senders[0].number == number && w.failure == nil; {
				w.run(time.Millisecond)
			}
			s.leave(true)
			s.dialAt = 0
			s.publish()
		},
		"before a restarted origin's children": func(w *world, s *sender) {
			s.rank = plain
			for range 4 {
				s.leave(true)
				w.run(time.Second)
			}
			s.prefer.start()
			s.leave(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 10, func(w *world) {
				s, _ := w.inTurn(e, signal.Rank{Priority: 1, StandsBy: true}, plain)
				comeBack(w, s)
				got := w.measure(5 * time.Second)
				w.require(got.stall < 2*time.Second, "%+v", got)
			})
		})
	}
}

func TestAShortPauseOfTheOriginCostsNoWindow(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		s, _ := w.inTurn(browser, plain, plain)
		s.stock, s.prefer.paused = true, true
		w.run(1100*time.Millisecond + w.upTo(900*time.Millisecond))
		s.prefer.wake()
		w.run(500 * time.Millisecond)
		w.require(s.session.poll(s).MayAsk, "it may not ask")
	})
}

func TestAnOriginKeepsASenderWhileItsChildrenAreAway(t *testing.T) {
	for name, fault := range map[string]func(w *world){
		"the only relay dies, and the edges are far": func(w *world) {
			w.delay = everywhere(280*time.Millisecond + w.upTo(200*time.Millisecond))
			w.playing(shape{origins: 2, relays: 1, edges: 2}, stockEncoder)
			w.run(5 * time.Second)
			w.relays[0].kill()
		},
		"every edge restarts": func(w *world) {
			w.playing(shape{origins: 2, edges: 2}, stockEncoder)
			for _, edge := range w.edges {
				edge.kill()
				w.after(2*time.Second+w.upTo(3*time.Second), edge.start)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(w *world) {
				fault(w)
				s := w.senders[0]
				s.stock, s.prefer = true, s.session.origin
				w.run(8 * time.Second)
				w.requireFlow(time.Second, 300*time.Millisecond)
				w.require(s.published == 1, "it was closed: %v", s.refusal)
			})
		})
	}
}

func TestASenderLeavesAnOriginThatHasLostItsOnlyEdge(t *testing.T) {
	eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 2, edges: 1}, thin)
		w.impairAll(w.senders[0].session.origin, link.Settings{Cut: link.Both})
		got := w.measure(6 * time.Second)
		w.require(got.stall < 2500*time.Millisecond, "%+v", got)
	})
}

// The standby goes on air behind the cut. The viewers there then move, or the cut heals.
func TestTwoTimelinesOfOneEncoderShowNoPictureTwice(t *testing.T) {
	eachSeed(t, 120, func(w *world) {
		w.build(shape{origins: 3, edges: 3})
		w.combine()
		lone := w.origins[1]
		set := func(side link.Settings) {
			for _, role := range lone.process() {
				w.impairAll(role, side)
			}
		}
		cut := func() (mend func()) {
			set(severed)
			return func() { set(link.Settings{}) }
		}
		if w.seed%2 == 0 { // each side starts a timeline by its own clock
			lone.skew = w.upTo(8*time.Second) - 4*time.Second
			cut()
		}
		w.run(time.Second)
		for _, s := range w.connect(stockEncoder, pairings[0][:]...) {
			s.stock = true
		}
		w.addViewers()
		w.run(4*time.Second + w.upTo(2*time.Second))
		mend := cut()
		w.run(w.upTo(4 * time.Second))
		for _, v := range w.viewers {
			if w.random.IntN(2) == 0 {
				v.absent, v.sink = true, nil
				w.after(viewerPatience, func() { v.absent = false })
			}
		}
		w.run(w.upTo(2 * time.Second))
		mend()
		w.run(steady + recovery)
		w.requireFlow(time.Second, time.Second)
		w.askAlways() // the healed fleet has one gate again
		w.run(3 * time.Second)
	})
}

// Half a round trip then says too little of how far behind the edge is.
func TestHandOverToAnEdgeBehindAQueueOnTheWayDown(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(shape{origins: 1, edges: 2})
		w.path(w.edges[1], w.origins[0]).down.Set(link.Settings{Delay: 450*time.Millisecond + w.upTo(120*time.Millisecond)})
		w.run(3 * time.Second)
		w.addSender(lively).keyInterval = 300 * time.Millisecond
		w.addViewers()
		w.run(2 * time.Second)
		w.require(w.edges[1].sink.Publication(w.senders[0].stream) != nil, "the far edge lacks the stream")
		w.every(100*time.Millisecond, func() { w.tryHandOver(w.viewers[0], w.edges[1]) })
		w.run(4 * time.Second)
	})
}

func TestAConnectionThatTrailsUnseenIsFoundOutByItsKeyframes(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := stockEncoder
		e.keyInterval = pick(w, []time.Duration{500 * time.Millisecond, 2 * time.Second})
		primary, standby := w.inTurn(e, pairings[0][0], pairings[0][1])
		trail := 300*time.Millisecond + w.upTo(4*time.Second)
		standby.lag, standby.dialAt, primary.stock, standby.stock = trail, 0, true, true
		w.run(trail + 3*time.Second + w.upTo(2*time.Second))
		w.breakSender(primary, int(w.seed))
		gap := w.measure(9 * time.Second).stall
		w.require(gap < trail+e.keyInterval+time.Second, "the standby, which trails by %v, took %v", trail, gap)
		w.requireStates(standby)
	})
}

func TestAStreamStaysLiveUntilItsStandbyHasTakenOver(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.encoder, standby.dialAt = new(encoder), 0
		w.run(2 * time.Second)
		w.breakSender(primary, 1)
		for range 500 {
			w.run(10 * time.Millisecond)
			for _, edge := range w.edges {
				w.require(edge.sink.Publication(primary.stream) != nil && len(edge.node.Streams()) == 1, "%s has ended the stream", edge.Name)
			}
		}
		w.requireStates(standby)
		w.breakSender(standby, 1)
		w.run(100 * time.Millisecond)
		w.require(w.edges[0].sink.Publication(primary.stream) == nil, "the stream outlasts its last sender")
	})
}

func TestAStandbyTakesOverFromAnOriginWhoseMediaDoesNotGetOut(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		e := stockEncoder
		e.chunkSize = media.MaxPayload
		ranks := pick(w, pairings[:2])
		primary, standby := w.inTurn(e, ranks[0], ranks[1])
		standby.dialAt, primary.stock, standby.stock = 0, true, true
		w.run(8 * time.Second)
		w.impairAll(primary.prefer, pick(w, []link.Settings{{MTU: 1000}, {Rate: 300_000}}))
		w.run(10 * time.Second) // a standby that comes on before the cause is known is displaced once
		w.requireStates(standby, primary)
		w.requireFlow(15*time.Second, 200*time.Millisecond)
		w.impairAll(primary.prefer, link.Settings{})
		w.run(20 * time.Second)
		w.requireStates(primary, standby)
	})
}

func (w *world) beforeSplit(e encoding) (primary, standby *sender) {
	w.build(shape{origins: 2, edges: 2})
	w.run(time.Second)
	ranks := pick(w, pairings[:2])
	connections := w.connect(e, ranks[:]...)
	w.run(8 * time.Second)
	return connections[0], connections[1]
}

func (w *world) cutApart(connections ...*sender) {
	for i, s := range connections {
		w.impair(w.edges[i], w.origins[1-i], link.Settings{Cut: link.Both})
		s.stock, s.feigns = true, true
	}
}

// split cuts a fleet between one encoder's connections, and has viewers on both sides want keyframes now and then.
func (w *world) split(e encoding) {
	primary, standby := w.beforeSplit(e)
	connections := []*sender{primary, standby}
	w.cutApart(connections...)
	for i, edge := range w.edges {
		w.every(100*time.Millisecond, func() {
			if w.random.IntN(10) == 0 {
				edge.do(func() { edge.asEdge().RequestKeyframe(w.now, connections[i].stream, 0) })
			}
		})
	}
	w.run(40 * time.Second)
	w.requireStates(connections[0])
	w.requireStates(connections[1])
	w.require(connections[0].requests > 5, "the encoder was asked %d times", connections[0].requests)
}

func TestASplitFleetAsksOneEncoderInTurn(t *testing.T) {
	eachSeed(t, 40, func(w *world) { w.split(browser) })
}

func TestASplitFleetAsksAnEncoderThatDoesNotAnswerInTurn(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		e := stockEncoder
		e.keyInterval = 8 * time.Second
		w.split(e)
	})
}

func TestASplitFleetAsksASlowEncoderInTurn(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := browser
		e.slow = w.upTo(2 * time.Second)
		w.split(e)
	})
}

func TestASplitFleetKeepsClearOfTheRequestThatPutsAStandbyOnAir(t *testing.T) {
	eachSeed(t, 100, func(w *world) {
		e := browser
		e.slow = w.upTo(pick(w, []time.Duration{300 * time.Millisecond, 2 * time.Second}))
		primary, standby := w.beforeSplit(e)
		ask := func() { w.edges[0].do(func() { w.edges[0].asEdge().RequestKeyframe(w.now, primary.stream, 0) }) }
		ask()
		w.run(3*time.Second + w.upTo(time.Second))
		w.cutApart(primary, standby)
		w.run(time.Second + w.upTo(3*time.Second))
		w.every(50*time.Millisecond, ask)
		w.run(8 * time.Second)
		w.requireStates(standby)
	})
}
