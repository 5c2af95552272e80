package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestARequestThatThePrimarysPathHoldsIsAWindowFromTheStandbys(t *testing.T) {
	if testkit.ExpectFailure(t, `got two keyframe requests within`) {
		return
	}
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, standby.stock = 0, true, true
		w.run(5 * time.Second)
		w.askAlways()
		primary.loses = 1
		for waited := 0; waited < 500 && primary.loses > 0; waited++ {
			w.run(10 * time.Millisecond)
		}
		w.require(primary.loses == 0, "the primary is not asked")
		primary.silent = true
		w.run(3*time.Second + w.upTo(2*time.Second))
		primary.silent = false
		primary.ask() // its path lets the request go
		w.run(3 * time.Second)
	})
}
