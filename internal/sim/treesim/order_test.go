package treesim

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

var noTrail = signal.Trail{Stated: true}

// standbyTrail returns what two encoders state in order to stand by for each other: the given trail, or else as much as the default.
func standbyTrail(trail signal.Trail) signal.Trail {
	return signal.Trail{Stated: true, Length: trail.OrDefault()}
}

func TestALaterEncoderThatFollowsAnotherOfItsRankRepeatsNothing(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		rank := pick(w, []signal.Rank{plain, backup})
		first, second := w.twoEncoders(pick(w, []encoding{stockEncoder, browser}), [2]signal.Rank{rank, rank}, signal.Trail{})
		first.leave(w.seed%2 == 0)
		first.dialAt, second.dialAt = mono.Never, w.now.Add(w.upTo(2*time.Second))
		w.run(10 * time.Second)
		w.requireStates(second)
	})
}

// overtakable connects one encoder twice. The connection on air is seconds later than its standby.
func (w *world) overtakable() (late, early *sender) {
	w.build(small)
	w.run(time.Second)
	both := w.connect(stockEncoder, pairings[0][:]...)
	for _, s := range both {
		s.rank.Trail, s.stock = noTrail, true
	}
	late, early = both[0], both[1]
	late.lag, early.dialAt = 2*time.Second+w.upTo(8*time.Second), mono.Never
	w.addViewers()
	w.run(late.lag + 3*time.Second)
	early.dialAt = 0
	w.run(late.lag + steady + w.upTo(2*time.Second))
	return late, early
}

func TestAConnectionThatWasOvertakenRepeatsNothingWhenItReturns(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		late, early := w.overtakable()
		w.impairAll(late.prefer, link.Settings{Cut: link.Both})
		for end := w.now.Add(recovery); early.session.state != signal.OnAir && w.now < end && w.failure == nil; {
			w.run(100 * time.Millisecond)
		}
		w.requireStates(early)
		w.impairAll(late.prefer, link.Settings{})
		w.run(time.Second + w.upTo(time.Second))
		early.silent = true
		w.run(late.lag + 6*time.Second)
		w.requireStates(late)
	})
}

func TestANewSenderDoesNotInheritTheTrailOfOneThatWasOvertaken(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		late, early := w.overtakable()
		late.leave(true)
		late.dialAt = mono.Never
		w.run(3 * time.Second)
		w.requireStates(early)
		late.encoder, late.chunks, late.lag, late.dialAt = new(encoder), 2, 0, 0
		w.run(time.Second)
		early.silent = true
		gap := w.measure(5 * time.Second).stall
		w.require(gap <= stockEncoder.keyInterval+time.Second, "the video froze for %v", gap)
	})
}

// A dead machine with an origin and an edge looks like a split.
func TestAStandbyWithoutAPositivePriorityIsAskedAfterAMachineIsLost(t *testing.T) {
	eachSeed(t, 12, func(w *world) {
		w.build(shape{origins: 3, edges: 3})
		w.combine()
		w.run(time.Second)
		both := w.connect(browser, plain, backup)
		camera, standby := both[0], both[1]
		camera.stock, standby.stock, standby.dialAt = true, true, w.now.Add(3*time.Second)
		w.run(12 * time.Second)
		lost := 2 * int(w.seed%2)
		w.origins[lost].kill()
		w.edges[lost].kill()
		w.run(5*time.Second + w.upTo(20*time.Second))
		camera.silent = true
		w.run(3 * time.Second)
		w.requireStates(standby)
	})
}

func TestAnEncoderThatRestartsInALoopIsBackAtOnce(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		s, _ := w.twoEncoders(stockEncoder, [2]signal.Rank{pick(w, []signal.Rank{plain, backup})}, noTrail)
		s.loop = 6 + w.random.IntN(20)
		round := time.Duration(s.loop) * s.keyInterval
		w.run(round + 2*s.keyInterval + w.upTo(round))
		for range 3 {
			away := s.keyInterval + w.upTo(3*time.Second)
			s.leave(true)
			s.dialAt = w.now.Add(away)
			gap := w.measure(away + 6*time.Second).stall
			w.require(gap < away+time.Second, "after %v away in a loop of %v, the video froze for %v", away, round, gap)
			w.run(round - 6*time.Second - w.upTo(2*s.keyInterval)) // so that this session does not show a whole round
		}
	})
}

func TestAnEncoderThatIsAwayAsItsLoopFirstEndsIsBackAtOnce(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		s, _ := w.twoEncoders(stockEncoder, [2]signal.Rank{plain}, noTrail)
		s.loop = 9 + int(w.seed)
		w.run(time.Duration(s.loop)*s.keyInterval - 3*time.Second)
		s.leave(true)
		s.dialAt = w.now.Add(6 * time.Second)
		gap := w.measure(20 * time.Second).stall
		w.require(gap < 7*time.Second, "the video froze for a round: %v", gap)
	})
}

// Its origin gets just what it would from a loop whose first round has ended.
func TestADelayedCopyThatStatesNothingAndConnectsAfterTheOtherHasLeftRepeatsNothing(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		first, delayed := w.inTurn(stockEncoder, plain, plain)
		first.copies = true
		delayed.encoder, delayed.unstated, delayed.behind = &encoder{copies: true}, true, 12*time.Second+w.upTo(10*time.Second)
		w.run(delayed.behind + 5*time.Second)
		first.leave(true)
		first.dialAt, delayed.prefer, delayed.dialAt = mono.Never, first.prefer, w.now.Add(w.upTo(time.Second))
		w.run(delayed.behind + 6*time.Second)
		w.requireStates(delayed)
	})
}

func TestARestartCostsAnEncoderThatCanBeAskedOnlyTheDefaultTrail(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		s, _ := w.twoEncoders(browser, [2]signal.Rank{plain}, signal.Trail{})
		w.run(3 * time.Second)
		if s.leave(w.seed%3 == 0); w.seed%3 == 1 {
			s.prefer.kill()
			s.prefer = w.origins[1]
		}
		gap := w.measure(8 * time.Second).stall
		w.require(gap < signal.DefaultTrail+600*time.Millisecond, "the video froze for %v", gap)
	})
}

func TestASlowFirstKeyframeDoesNotLengthenARestart(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		s, _ := w.twoEncoders(browser, [2]signal.Rank{plain}, signal.Trail{})
		w.run(3 * time.Second)
		s.leave(true)
		w.after(time.Second, func() {
			c, first := s.session, s.frame(0, instant{captured: w.now.Add(-700 * time.Millisecond)}, true)
			c.origin.do(func() {
				c.publication.Deliver(w.now, c.origin.wallClock(), first, truthOf(first.Payloads[0]).capturedAt)
			})
		})
		gap := w.measure(8 * time.Second).stall
		w.require(gap < signal.DefaultTrail+600*time.Millisecond, "the video froze for %v", gap)
	})
}

func TestRandomFaultsOfLoopsAndSendersThatStateNothing(t *testing.T) {
	eachSeed(t, *schedules/40, func(w *world) {
		ranks := pick(w, [][2]signal.Rank{pairings[0], {backup, backup}, {plain, backup}})
		first, second := w.twoEncoders(stockEncoder, ranks, signal.Trail{})
		both := []*sender{first, second}
		if w.seed%3 != 0 { // both pass on one clip
			first.loop = 2 + w.random.IntN(12)
			second.loop, first.copies, second.copies = first.loop, true, true
		}
		w.run(w.upTo(30 * time.Second))
		second.dialAt = 0
		for range 1 + w.random.IntN(6) {
			length := w.upTo(pick(w, []time.Duration{time.Second, 4 * time.Second, 8 * time.Second}))
			w.after(w.upTo(3*faultsFor), func() { w.after(length, w.connectionFault(both, length)) })
		}
		w.run(3*faultsFor + 7*recovery)
		w.requireFlow(2*time.Second, 400*time.Millisecond)
	})
}

func TestTwinsSkipNoTrailBetweenThem(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		rank := signal.Rank{Priority: 1, StandsBy: true, Twins: "gateway", Trail: signal.Trail{Stated: true, Length: 4 * time.Second}}
		first, second := w.inTurn(stockEncoder, rank, rank)
		first.stock, second.stock, second.dialAt, first.still = true, true, 0, w.seed%2 == 0
		w.run(3*time.Second + w.upTo(10*time.Second))
		w.breakSender(first, int(w.seed))
		gap := w.measure(8 * time.Second).stall
		w.require(gap <= stockEncoder.keyInterval+time.Second, "the twin took %v", gap)
	})
}

// acquaint builds an origin and an edge for each side of a split that is to come.
func (w *world) acquaint() {
	w.build(shape{origins: 2, edges: 2})
	w.run(time.Second)
}

func TestAViewerWhoCrossesASplitWithATimestampAloneSeesNothingTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.acquaint()
		w.crossWithATimestampAlone()
	})
}

func TestAViewerWithATimestampAloneSeesNothingTwiceBetweenSidesThatNeverMet(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.estrange()
		w.crossWithATimestampAlone()
	})
}

func TestATimestampThatFallsOnNoFrameIsTakenForAnotherSides(t *testing.T) {
	eachSeed(t, 20, func(w *world) { w.crossUnnoticed(w.upTo(10 * time.Millisecond)) })
}

func TestATimestampFromAnUnknownSideWithAnotherClockRepeatsNothing(t *testing.T) {
	eachSeed(t, 20, func(w *world) { w.crossUnnoticed(time.Minute) })
}

// The second encoder is 62.5 pictures late, so this skew puts both sides on the same ticks.
func TestATimestampFromAnUnknownSideThatFallsOnAFrameRepeatsNothing(t *testing.T) {
	if !testkit.ExpectFailure(t, "a viewer on edge-1 got a frame again") {
		eachSeed(t, 20, func(w *world) { w.crossUnnoticed(-stockEncoder.interval / 2) })
	}
}

// crossUnnoticed gives neither edge any sign of the other side. The second origin's clock is ahead by skew.
func (w *world) crossUnnoticed(skew time.Duration) {
	w.build(shape{origins: 2, edges: 2})
	w.separate()
	for i, edge := range w.edges {
		edge.doubts, w.origins[i].skew = []*host{w.origins[1-i]}, time.Duration(i)*skew
	}
	w.run(4 * time.Second)
	w.connectAndWatchTwoSides()
	w.moveWithATimestampAlone()
}

func (w *world) crossWithATimestampAlone() {
	w.connectAndWatchTwoSides()
	w.separate()
	w.moveWithATimestampAlone()
}

func (w *world) connectAndWatchTwoSides() {
	both := w.connect(stockEncoder, pairings[0][:]...)
	for i, s := range both {
		s.rank.Trail, s.stock, s.encoder, s.chunks = standbyTrail(signal.Trail{}), true, new(encoder), 1+i
	}
	both[1].behind, both[1].dialAt = signal.DefaultTrail, w.now.Add(3*time.Second)
	w.addViewers()
	w.run(8*time.Second + w.upTo(2*time.Second))
}

func (w *world) moveWithATimestampAlone() {
	w.run(w.upTo(12 * time.Second))
	v := w.viewers[0]
	v.stock = true
	v.join(w.edges[1])
	w.run(8 * time.Second)
	w.require(w.now.Sub(v.arrivedAt) < time.Second, "the viewer has no picture")
}

func TestAnEncoderThatStartsInASplitWithOneUnrankedConnectionIsAskedInTurn(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.acquaint()
		w.askAcrossASplit(backup)
	})
}

func TestAnUnrankedConnectionIsAskedInTurnWithAHigherOneBeyondASplit(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.acquaint()
		w.askAcrossASplit(pairings[0][0])
	})
}

func (w *world) askAcrossASplit(ranked signal.Rank) []*sender {
	e := stockEncoder
	e.deaf = false
	ranks := [][]signal.Rank{{plain, ranked}, {ranked, plain}}[w.seed%2]
	both := w.connect(e, ranks...)
	const splitIn = 8 * time.Second
	for _, s := range both {
		s.stock, s.dialAt = true, w.now.Add(splitIn+w.upTo(3*time.Second))
		if s.rank == ranked && w.seed%3 == 0 {
			s.dialAt = 0
		}
	}
	w.askAlways()
	w.run(splitIn)
	w.separate()
	before := both[0].requests
	w.run(20 * time.Second)
	w.require(both[0].requests > before+3, "it was asked %d times", both[0].requests-before)
	return both
}

func TestARestartedOriginAsksWhetherASenderWasReplaced(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.build(small)
		w.run(time.Second)
		both := w.connect(stockEncoder, plain, plain)
		older, newer := both[0], both[1]
		newer.dialAt = mono.Never
		w.run(4 * time.Second)
		older.leave(false)
		older.dialAt, newer.encoder, newer.dialAt = mono.Never, new(encoder), 0
		w.run(8 * time.Second)
		newer.leave(true)
		newer.dialAt = mono.Never
		w.airPastStreams(w.origins[0], 20)
		w.run(pick(w, []time.Duration{20 * time.Second, time.Minute}) + w.upTo(5*time.Second))
		older.prefer.kill()
		older.prefer.start()
		for !older.prefer.node.Ready(w.now) && w.failure == nil {
			w.run(10 * time.Millisecond)
		}
		older.dialAt = 0
		w.stopWhenReplaced(older)
		w.every(10*time.Millisecond, func() {
			w.require(older.session == nil || older.session.state != signal.OnAir, "the replaced sender is on air")
		})
		w.run(5 * time.Second)
		w.requireReplaced(older)
	})
}

// airPastStreams has batches of 20 streams come and go, which makes each record's turn in the reports rare.
func (w *world) airPastStreams(origin *host, batches int) {
	for batch := range batches {
		for i := range 20 {
			w.airBriefly(origin, media.StreamID{Broadcast: "past", Stream: fmt.Sprint(batch, "-", i)})
		}
		w.run(600 * time.Millisecond)
	}
}

// airBriefly publishes one keyframe of a stream.
func (w *world) airBriefly(origin *host, stream media.StreamID) {
	p, err := origin.asOrigin().Publish(w.now, origin.wallClock(), stream, plain, signal.Past{})
	if w.require(err == nil, "%v was refused: %v", stream, err); err != nil {
		return
	}
	frame := &media.Frame{Codec: media.H264, Key: true, Layers: 1, Payloads: [][]byte{truth{w.now, 1, 0, 1}.payload(truthSize)}}
	origin.do(func() { p.Deliver(w.now, origin.wallClock(), frame, w.now) })
	w.after(300*time.Millisecond, func() { origin.do(func() { p.End(w.now) }) })
}

func TestAnOriginThatRestartsInASplitDoesNotAskBesideTheStandby(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.acquaint()
		for _, s := range w.askAcrossASplit(backup) {
			if s.rank == plain {
				s.prefer.kill()
				s.session, s.dialAt = nil, w.now.Add(6*time.Second)
				w.run(time.Second)
				s.prefer.start()
			}
		}
		w.run(60 * time.Second)
	})
}

func TestAnUnrankedConnectionIsAskedInTurnBetweenSidesThatNeverMet(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.estrange()
		w.awaitLapses()
		w.askAcrossASplit(pick(w, []signal.Rank{backup, pairings[0][0]}))
	})
}
