package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

// twoEncoders starts a fleet with two encoders of one source. Both give the same trail=, and one is later by up to that much.
// The second has yet to connect.
func (w *world) twoEncoders(e encoding, ranks [2]signal.Rank, trail signal.Trail) (first, second *sender) {
	w.build(small)
	w.run(time.Second)
	both := w.connect(e, ranks[:]...)
	for _, s := range both {
		s.rank.Trail, s.unstated, s.stock, s.encoder = trail, true, true, new(encoder)
	}
	first, second = both[0], both[1]
	second.chunks, second.dialAt = 2, mono.Never
	pick(w, both).behind = pick(w, []time.Duration{trail.OrDefault(), w.upTo(trail.OrDefault() + 1)})
	w.addViewers()
	w.run(trail.OrDefault() + 2*time.Second + w.upTo(2*time.Second))
	return first, second
}

func (w *world) anyTrail() signal.Trail {
	return pick(w, []signal.Trail{{}, {}, {Stated: true, Length: w.upTo(time.Second)}, {Stated: true, Length: w.upTo(15 * time.Second)}})
}

func TestTwoEncodersRepeatNothingAndCostOnlyTheTrail(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e, limit := stockEncoder, stockEncoder.keyInterval+time.Second
		if w.seed%3 == 0 {
			e, limit = browser, 3700*time.Millisecond
		}
		trail := w.anyTrail()
		skip := trail.OrDefault()
		primary, standby := w.twoEncoders(e, pairings[0], standbyTrail(trail))
		standby.dialAt = 0
		w.requireFlow(skip+3*time.Second+w.upTo(2*time.Second), 200*time.Millisecond)

		mend := w.breakSender(primary, int(w.seed))
		gap := w.measure(2*skip + 5*time.Second).stall
		w.require(gap <= limit+skip, "with %+v the standby took %v", trail, gap)
		w.requireStates(standby)

		mend()
		got := w.measure(3*skip + 14*time.Second)
		w.require(got.stall <= time.Second+skip, "with %+v the way back took %v", trail, got.stall)
		w.requireStates(primary, standby)
	})
}

func TestALaterEncoderThatReplacesAnotherRepeatsNothing(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		trail := w.anyTrail()
		older, newer := w.twoEncoders(pick(w, []encoding{stockEncoder, browser}), [2]signal.Rank{pick(w, []signal.Rank{plain, backup}), plain}, trail)
		limit := time.Second + trail.OrDefault()
		if w.seed%3 == 0 { // a still screen, between two of whose frames the other connects
			older.every, limit = 25, limit+time.Second
			w.run(trail.OrDefault() + 4*time.Second + w.upTo(time.Second))
		}
		newer.dialAt = 0
		w.every(10*time.Millisecond, func() { older.dialAt = mono.Never })
		gap := w.measure(2*trail.OrDefault() + 6*time.Second).stall
		w.require(gap <= limit, "with %+v the video froze for %v", trail, gap)
		w.requireStates(newer)
	})
}

func TestALaterStandbyThatConnectsJustAfterItsPrimaryHasGoneRepeatsNothing(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.twoEncoders(stockEncoder, pick(w, [][2]signal.Rank{pairings[0], {backup, plain}}), signal.Trail{})
		w.breakSender(primary, 1+int(w.seed%2))
		standby.dialAt = w.now.Add(w.upTo(time.Second))
		w.run(9 * time.Second)
		w.requireStates(standby)
	})
}

func TestARestartedEncoderWaitsOnlyForItsTrail(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.delay = everywhere(40 * time.Millisecond)
		trail, limit := noTrail, 1500*time.Millisecond
		if w.seed%8 > 3 { // it goes on at its first keyframe past the trail, and two round trips tell its origin where that ends
			trail, limit = signal.Trail{}, signal.DefaultTrail+splice.UnknownLag+stockEncoder.keyInterval+stockEncoder.interval+80*time.Millisecond
		}
		s, _ := w.twoEncoders(stockEncoder, [2]signal.Rank{pick(w, []signal.Rank{plain, backup})}, trail)
		// If it is back at once, its offer overtakes its last frames.
		away := 400 * time.Millisecond
		if w.seed%4 < 2 {
			s.lag, away = 80*time.Millisecond, 0
			w.run(time.Second)
		}
		s.leave(w.seed%2 == 0)
		s.dialAt = w.now.Add(away)
		gap := w.measure(10 * time.Second).stall
		w.require(gap < limit, "the video froze for %v", gap)
	})
}

// It gives no resume= and states no trail, but its sessions share a name, as the gateway's do, and those of OBS.
func TestARestartOfTheSameSourceWaitsForNoTrail(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.delay = everywhere(40 * time.Millisecond)
		rank := pick(w, []signal.Rank{plain, backup})
		rank.Twins = "one track"
		s, _ := w.twoEncoders(pick(w, []encoding{stockEncoder, browser}), [2]signal.Rank{rank}, signal.Trail{})
		away := w.upTo(400 * time.Millisecond)
		if w.seed%4 < 2 { // its offer overtakes its last frames
			s.lag, away = 80*time.Millisecond, 0
			w.run(time.Second)
		}
		s.leave(w.seed%2 == 0)
		s.prefer, s.dialAt = pick(w, w.origins), w.now.Add(away)
		gap := w.measure(10 * time.Second).stall
		w.require(gap < 1500*time.Millisecond, "the video froze for %v", gap)
	})
}

func TestOneEncodersStandbyWaitsForNoDefaultTrail(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		standby.unstated, standby.dialAt, primary.unstated, primary.stock, standby.stock = true, 0, true, true, true
		w.run(time.Second + w.upTo(10*time.Second))
		mend := w.breakSender(primary, int(w.seed))
		gap := w.measure(6 * time.Second).stall
		w.require(gap <= stockEncoder.keyInterval+time.Second, "the standby took %v", gap)
		mend()
		gap = w.measure(14 * time.Second).stall
		w.require(gap <= time.Second, "the way back took %v", gap)
		w.requireStates(primary, standby)
	})
}

func TestAConnectionThatTrailsByOverFiveSecondsRepeatsNothing(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		trail := 5*time.Second + w.upTo(25*time.Second)
		standby.lag, standby.dialAt, primary.stock, standby.stock = trail, 0, true, true
		w.run(trail + 3*time.Second + w.upTo(8*time.Second))
		foretold := standby.session.poll(standby).Trail
		w.require((foretold-trail).Abs() < 300*time.Millisecond, "a trail of %v is reported as %v", trail, foretold)
		w.breakSender(primary, int(w.seed))
		gap := w.measure(trail + 5*time.Second).stall
		w.require(gap < trail+stockEncoder.keyInterval+time.Second, "the standby, which trails by %v, took %v", trail, gap)
		w.requireStates(standby)
	})
}

func TestAPrimaryThatTrailsByOverFiveSecondsLeavesAWorkingStandbyOnAir(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		standby, primary := w.inTurn(stockEncoder, pairings[0][1], pairings[0][0])
		primary.lag, primary.dialAt = 6*time.Second+w.upTo(6*time.Second), 0
		w.requireFlow(primary.lag+steady+6*time.Second, 200*time.Millisecond)
		w.requireStates(standby, primary)
	})
}

// The sides have parted, or have never met. Viewers go back and forth, and then the cut heals.
func TestMovesAndAHealBetweenSidesWithTwoEncodersRepeatNothing(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		if w.seed%2 == 0 {
			w.separate()
		}
		w.run(4 * time.Second)
		trail, ranks := pick(w, []signal.Trail{{}, {Stated: true, Length: w.upTo(4 * time.Second)}}), pick(w, pairings[:2])
		both := w.connect(stockEncoder, ranks[:]...)
		for i, s := range both {
			s.rank.Trail, s.unstated, s.stock, s.encoder, s.chunks = standbyTrail(trail), true, true, new(encoder), 1+i
		}
		pick(w, both).behind = trail.OrDefault() - w.upTo(trail.OrDefault()/2+1)
		w.run(steady + 10*time.Second)
		w.addViewers()
		if w.seed%2 != 0 {
			w.separate()
		}
		for range 4 {
			w.run(time.Second + w.upTo(8*time.Second))
			v := pick(w, w.viewers)
			v.join(w.edges[1-slices.Index(w.edges, v.edge)])
		}
		w.run(w.upTo(8 * time.Second))
		for _, edge := range w.edges {
			w.impairAll(edge, link.Settings{})
		}
		w.run(steady + 4*recovery)
		w.requireStates(both[0], both[1])
		for _, v := range w.viewers {
			w.require(w.now.Sub(v.arrivedAt) < time.Second, "a viewer on %s has no picture", v.edge.Name)
		}
	})
}

func TestRandomFaultsOfTwoEncoders(t *testing.T) {
	eachSeed(t, *schedules/40, func(w *world) {
		first, second := w.twoEncoders(pick(w, []encoding{stockEncoder, thin}), pairings[0], standbyTrail(pick(w, []signal.Trail{{}, {Stated: true, Length: w.upTo(4 * time.Second)}})))
		both := []*sender{first, second}
		first.stock, second.stock, second.dialAt = w.random.IntN(2) == 0, w.random.IntN(2) == 0, 0
		for range 1 + w.random.IntN(6) {
			length := w.upTo(pick(w, []time.Duration{time.Second, 4 * time.Second, 8 * time.Second}))
			w.after(w.upTo(3*faultsFor), func() { w.after(length, w.connectionFault(both, length)) })
		}
		w.run(3*faultsFor + 7*recovery)
		w.requireFlow(2*time.Second, 400*time.Millisecond)
		w.requireStates(first, second)
	})
}

// The standby's publication has the later epoch, so it goes on air everywhere until the primary has taken the stream back.
func TestAHealCostsNoMoreThanATakeover(t *testing.T) {
	healWithin(t, stockEncoder.keyInterval+time.Second+signal.DefaultTrail)
}

func TestAHealCostsThePrimarysOwnViewersNoTrail(t *testing.T) {
	if !testkit.ExpectFailure(t, "the heal froze") {
		healWithin(t, 3*time.Second+100*time.Millisecond) // what the other side's viewers need
	}
}

func healWithin(t *testing.T, limit time.Duration) {
	eachSeed(t, 20, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		w.run(time.Second)
		both := w.connect(stockEncoder, pairings[0][:]...)
		for i, s := range both {
			s.rank.Trail, s.stock, s.encoder, s.chunks = standbyTrail(signal.Trail{}), true, new(encoder), 1+i
		}
		both[1].dialAt = w.now.Add(4*time.Second + w.upTo(2*time.Second))
		pick(w, both).behind = w.upTo(signal.DefaultTrail)
		w.run(10 * time.Second)
		w.separate()
		w.run(6*time.Second + w.upTo(4*time.Second))
		for _, edge := range w.edges {
			w.impairAll(edge, link.Settings{})
		}
		gap := w.measure(15 * time.Second).stall
		w.require(gap <= limit, "the heal froze the video for %v", gap)
		w.requireStates(both[0], both[1])
	})
}

// The newer sender's origin has lost the older one, and cannot tell that it is still on air. Viewers come to the newer by a move or by the heal.
func TestAnEncoderThatStartsBeyondACutIsNoRestartForThoseWhoHadTheOther(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		w.run(time.Second)
		rank := pick(w, []signal.Rank{plain, backup})
		both := w.connect(stockEncoder, rank, rank)
		for i, s := range both {
			s.unstated, s.stock, s.encoder, s.chunks = true, true, new(encoder), 1+i
		}
		older, newer := both[0], both[1]
		newer.dialAt, newer.behind = mono.Never, signal.DefaultTrail-w.upTo(signal.DefaultTrail/2)
		w.addViewers()
		w.run(5 * time.Second)
		w.separate()
		newer.dialAt = w.now.Add(newer.behind + w.upTo(10*time.Second))
		w.every(10*time.Millisecond, func() { older.dialAt = mono.Never })
		w.run(newer.dialAt.Sub(w.now) + 4*time.Second + w.upTo(6*time.Second))
		if w.seed%2 == 0 {
			for _, v := range w.viewers {
				v.join(w.edges[1-slices.Index(w.edges, v.edge)])
			}
			w.run(6 * time.Second)
		}
		for _, edge := range w.edges {
			w.impairAll(edge, link.Settings{})
		}
		w.run(8 * time.Second)
		w.requireFlow(2*time.Second, 200*time.Millisecond)
	})
}
