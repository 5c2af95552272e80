package treesim

import (
	"testing"
	"time"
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
