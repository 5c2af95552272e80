package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

func TestAPrimaryThatIsBackOverAFarSlowerPathWaitsUntilItsStandbyFails(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.inTurn(pick(w, []encoding{stockEncoder, browser}), pairings[0][0], pairings[0][1])
		standby.encoder, standby.chunks, standby.dialAt = new(encoder), 2, 0
		w.run(3 * time.Second)
		mend := w.breakSender(primary, 0)
		w.run(6 * time.Second)
		primary.delay = 2600*time.Millisecond + w.upTo(2*time.Second)
		mend()
		got := w.measure(steady + 10*time.Second)
		w.require(got.stall < 300*time.Millisecond && got.lag < 300*time.Millisecond, "it disturbed the standby's viewers: %+v", got)
		w.breakSender(standby, int(w.seed%2))
		w.run(2*primary.delay + 4*time.Second)
		w.requireStates(primary)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
	})
}

// A browser stands still for as long as the timestamps leap beyond the gap.
func TestATakeoverFromASlowEncoderLeapsNoFurtherThanItsGap(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(small)
		w.run(time.Second)
		ranks := pick(w, [][2]signal.Rank{pairings[0], {plain, plain}})
		connections := w.connect(stockEncoder, ranks[:]...)
		slow, next := connections[0], connections[1]
		slow.slowBy, next.dialAt = 10+w.random.IntN(30), mono.Never
		w.addViewers()
		w.run(25 * time.Second)
		if next.dialAt = 0; ranks[0] != plain || w.seed%2 == 0 {
			w.breakSender(slow, w.random.IntN(4))
			slow.stock = true
		}
		got := &w.edges[0].sink.tracks(slow.stream)[0]
		for range 500 {
			before := *got
			w.run(10 * time.Millisecond)
			leap := (got.at - before.at).Duration() - got.arrivedAt.Sub(before.arrivedAt)
			w.require(leap < time.Second, "the timestamps leapt %v beyond the gap", leap)
		}
		w.requireStates(next)
		for _, v := range w.viewers {
			w.require(w.now.Sub(v.arrivedAt) < time.Second, "a viewer on %s has no picture", v.edge.Name)
		}
	})
}

func TestAPrimaryOnAFarSlowerPathTakesItsStreamBackFromAStandbysSound(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, sound := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		w.run(3 * time.Second)
		primary.silent = true
		w.run(8 * time.Second)
		primary.delay, primary.silent = 3*time.Second+w.upTo(2*time.Second), false
		w.run(2*primary.delay + 4*time.Second)
		w.requireStates(primary)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
	})
}
