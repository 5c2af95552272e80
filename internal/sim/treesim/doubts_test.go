package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

func TestASenderWhoseRequestsWereLostIsAskedAgain(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		ranks := pick(w, [][2]signal.Rank{{plain, plain}, {pairings[0][1], pairings[0][0]}})
		_, newer := w.inTurn(browser, ranks[0], ranks[1])
		lost := 1 + w.random.IntN(3)
		newer.loses, newer.dialAt = lost, 0
		if w.random.IntN(2) == 0 {
			newer.encoder = new(encoder)
		}
		w.askAlways()
		got := w.measure(steady + 4*time.Second + time.Duration(lost)*8*time.Second)
		w.require(got.stall < time.Second, "%+v", got)
		w.requireStates(newer)
	})
}

// withDeafBidder has a browser on air, and a higher sender connect that ignores requests and makes no second keyframe.
func (w *world) withDeafBidder() (onAir, bidder *sender) {
	e := browser
	e.layers = 1 // or viewers would ask all the time, to change layers
	onAir, bidder = w.inTurn(e, pairings[0][1], pairings[0][0])
	bidder.encoder, bidder.deaf, bidder.feigns, bidder.dialAt = new(encoder), true, true, 0
	return onAir, bidder
}

// requireAskedForAMover asks for a keyframe as a mover's edge does. Of its 5 s, a mover has spent one by then.
func (w *world) requireAskedForAMover(s *sender) {
	began, edge := w.now, pick(w, w.edges)
	edge.do(func() { edge.asEdge().RequestKeyframe(w.now, s.stream, 0) })
	for waited := 0; waited < 80 && s.askedAt < began; waited++ {
		w.run(50 * time.Millisecond)
	}
	w.require(s.askedAt >= began, "the sender on air has not been asked")
}

func TestASenderThatWaitsToGoOnAirLetsMoversAskFirst(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		onAir, bidder := w.withDeafBidder()
		w.run(steady - time.Second + w.upTo(6*time.Second))
		for range 4 {
			w.requireAskedForAMover(onAir)
			w.run(6*time.Second + w.upTo(4*time.Second))
		}
		w.require(bidder.requests >= 3, "the bidder was asked %d times", bidder.requests)
	})
}

func TestASenderThatWaitsToGoOnAirAndIgnoresRequestsIsAskedEverMoreRarely(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		_, bidder := w.withDeafBidder()
		w.run(2 * time.Minute)
		w.require(bidder.requests >= 5 && bidder.requests <= 8, "it was asked %d times", bidder.requests)
	})
}

func TestRequestsOfViewersKeepNoSenderOffTheAir(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		older, newer := w.inTurn(browser, pairings[0][1], pairings[0][0])
		newer.encoder, newer.dialAt = new(encoder), 0
		w.every(500*time.Millisecond+w.upTo(5*time.Second), func() {
			w.edges[0].do(func() { w.edges[0].asEdge().RequestKeyframe(w.now, older.stream, 0) })
		})
		w.run(steady + 14*time.Second) // a turn that it gives up, 8 s of waiting at most, and a whole turn
		w.requireStates(newer)
	})
}

// The bidder must get its turn some time, and the two may be one encoder.
func TestAMoverAmongConstantRequestsIsNotKeptWaitingByABidder(t *testing.T) {
	if testkit.ExpectFailure(t, "the sender on air has not been asked") {
		return
	}
	eachSeed(t, 1, func(w *world) {
		onAir, _ := w.withDeafBidder()
		w.askAlways()
		for range 10 {
			w.requireAskedForAMover(onAir)
			w.run(100 * time.Millisecond)
		}
	})
}

func TestAPrimaryThatLostARequestInAnOutageComesBack(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.encoder, standby.keyInterval, standby.dialAt = new(encoder), 500*time.Millisecond, 0
		w.run(4 * time.Second)
		primary.silent, primary.loses = true, 1
		w.run(800*time.Millisecond + w.upTo(600*time.Millisecond))
		primary.silent = false
		w.run(2*steady + 12*time.Second) // the request that is lost may be the one for its return
		w.require(primary.loses == 0, "no request was lost")
		w.requireStates(primary, standby)
	})
}

func TestAStillPictureLeavesAConnectionsTrailAsItIs(t *testing.T) {
	eachSeed(t, 60, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		var trail time.Duration
		if w.seed%2 == 0 {
			trail = 300*time.Millisecond + w.upTo(4*time.Second)
		}
		standby.lag, standby.dialAt, primary.stock, standby.stock = trail, 0, true, true
		w.run(trail + 5*time.Second)
		primary.still = true
		w.run(5*time.Second + w.upTo(12*time.Second))
		primary.still = false
		w.run(w.upTo(pick(w, []time.Duration{2 * time.Second, 20 * time.Second})))
		w.breakSender(primary, 0)
		gap := w.measure(9 * time.Second).stall
		w.require(gap < trail+stockEncoder.keyInterval+time.Second, "the standby, which trails by %v, took %v", trail, gap)
		w.requireStates(standby)
	})
}

// A keyframe of any layer may be the first that it brings late.
func TestAConnectionThatHasJustBegunToTrailIsFoundOutOnEveryLayer(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := stockEncoder
		e.layers = media.MaxLayers
		primary, standby := w.inTurn(e, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, standby.stock = 0, true, true
		w.run(3*time.Second + w.upTo(2*time.Second))
		standby.lag = 2500 * time.Millisecond
		w.run(time.Second + w.upTo(2*time.Second))
		w.breakSender(primary, 0)
		w.run(8 * time.Second)
		w.requireStates(standby)
	})
}

// It makes no second keyframe when asked, so its first must follow the other's last picture.
func TestStoppingASenderJustAfterItsSuccessorBeganLeavesAShortGap(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.delay = everywhere(pick(w, []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond}))
		older, newer := w.inTurn(stockEncoder, plain, plain)
		newer.encoder, newer.keyInterval, newer.delay, newer.dialAt = new(encoder), 8*time.Second, w.upTo(100*time.Millisecond), 0
		w.after(w.upTo(2*time.Second), func() { w.breakSender(older, int(w.seed%2)) })
		gap := w.measure(10 * time.Second).stall
		w.require(gap < 1500*time.Millisecond, "the picture stood for %v", gap)
	})
}

// Its first keyframe was captured before its offer, and only its catching up shows that.
func TestASuccessorThatBeginsWithABacklogShowsNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		_, newer := w.inTurn(stockEncoder, plain, plain)
		backlog := 300*time.Millisecond + w.upTo(time.Second)
		newer.keyInterval = 4 * time.Second
		newer.encoder, newer.backlog, newer.dialAt = new(encoder), backlog, w.now.Add(backlog)
		w.run(2*backlog + 5*time.Second)
		w.requireStates(newer)
	})
}

func TestASuccessorThatNeverSendsCostsNoFrame(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		older, newer := w.inTurn(stockEncoder, plain, plain)
		newer.encoder, newer.silent, newer.dialAt = new(encoder), true, 0
		got := w.measure(5 * time.Second)
		w.require(got.missed == 0 && got.stall < time.Second && got.lag < time.Second, "%+v", got)
		w.requireFlow(time.Second, 200*time.Millisecond)
		w.requireStates(older)
	})
}

// Each side then sees just what it would of a sender that has no other connection.
func TestSidesThatHaveNeverMetAskOneEncoderInTurn(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		for i, edge := range w.edges {
			w.impair(edge, w.origins[1-i], link.Settings{Cut: link.Both})
		}
		w.run(4 * time.Second)
		w.cutApart(w.connect(browser, pairings[0][:]...)...)
		w.askAlways()
		w.run(10 * time.Second)
	})
}

// The old sender has shown the pictures of its first group, and it makes no second keyframe when asked.
func TestStoppingASenderWhoseSuccessorBeganWithABacklogLeavesAShortGap(t *testing.T) {
	if testkit.ExpectFailure(t, "the picture stood") {
		return
	}
	eachSeed(t, 3, func(w *world) {
		older, newer := w.inTurn(stockEncoder, plain, plain)
		newer.encoder, newer.keyInterval, newer.backlog, newer.dialAt = new(encoder), 8*time.Second, time.Second, w.now.Add(time.Second)
		w.run(3 * time.Second)
		w.breakSender(older, 1)
		gap := w.measure(10 * time.Second).stall
		w.require(gap < 3*time.Second, "the picture stood for %v", gap)
	})
}

// Its short backlog would reach back past the old session's last frame, but for the time of its offer.
func TestASenderThatIsKilledAndBackAtOnceStartsAtItsFirstKeyframe(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		older, newer := w.inTurn(stockEncoder, plain, plain)
		w.breakSender(older, 0)
		newer.encoder, newer.keyInterval, newer.backlog = new(encoder), 8*time.Second, 80*time.Millisecond
		newer.dialAt = w.now.Add(100*time.Millisecond + w.upTo(300*time.Millisecond))
		gap := w.measure(4 * time.Second).stall
		w.require(gap < 1500*time.Millisecond, "the picture stood for %v", gap)
	})
}
