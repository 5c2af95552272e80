package treesim

import (
	"testing"
	"time"
)

func TestARequestThatThePrimarysPathHoldsIsAWindowFromTheStandbys(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, standby.stock = 0, true, true
		w.run(5 * time.Second)
		w.askAlways()
		primary.trip = 20 * time.Millisecond
		w.awaitRequest(primary)
		primary.silent, primary.holds = true, true
		w.run(pick(w, []time.Duration{0, 3 * time.Second, 3 * time.Second, 27 * time.Second}) + w.upTo(2*time.Second))
		primary.silent = false
		before := primary.requests
		primary.release()
		w.require(primary.requests == before+1, "the path held %d requests", primary.requests-before)
		w.run(3 * time.Second)
		w.require(primary.requests == before+2, "it has not been asked since")
	})
}

// awaitRequest runs until a request is on its way to the sender.
func (w *world) awaitRequest(s *sender) {
	for _, open := range []bool{false, true} {
		for waited := 0; w.failure == nil && open != (s.session.asker.Busy() && s.session.down.checking); waited++ {
			w.require(waited < 5000, "the sender is not asked")
			w.run(time.Millisecond)
		}
	}
}
