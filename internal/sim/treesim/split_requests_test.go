package treesim

import (
	"testing"
	"time"
)

func TestASenderThatWasMuteBehindASplitIsAskedInTurnAgain(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.beforeSplit(browser)
		w.cutApart(primary, standby)
		w.run(8 * time.Second)
		w.askAlways()
		standby.silent = true
		w.run(4300*time.Millisecond + w.upTo(600*time.Millisecond))
		standby.silent = false
		w.run(15 * time.Second)
		w.requireStates(standby)
	})
}

func TestAnEncoderThatPausesInASplitIsAskedSoonAfterAndInTurn(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.beforeSplit(browser)
		w.cutApart(primary, standby)
		w.run(8 * time.Second)
		w.askAlways()
		w.run(5 * time.Second)
		primary.silent, standby.silent = true, true
		w.run(4*time.Second + w.upTo(time.Second))
		primary.silent, standby.silent = false, false
		before := primary.askedAt
		w.run(3 * time.Second)
		w.require(primary.askedAt != before, "neither side has asked")
		w.run(8 * time.Second)
	})
}

// The pause may put off the standby's first request, or come between a request and its answer.
func TestAnEncoderThatPausesAtAnyMomentOfASplitIsAskedInTurn(t *testing.T) {
	eachSeed(t, 150, func(w *world) {
		e := browser
		e.interval = pick(w, []time.Duration{e.interval, e.interval, 200 * time.Millisecond, 500 * time.Millisecond, time.Second, 1300 * time.Millisecond})
		e.slow = w.upTo(150 * time.Millisecond)
		w.delay = everywhere(pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}))
		primary, standby := w.beforeSplit(e)
		w.askAlways()
		w.run(3*time.Second + w.upTo(3*time.Second))
		w.cutApart(primary, standby)
		soundGoesOn := w.random.IntN(2) == 0
		pause := func(paused bool) {
			w.log("fault").Info("pause", "on", paused, "sound", soundGoesOn, "iv", e.interval, "slow", e.slow)
			for _, s := range []*sender{primary, standby} {
				s.paused, s.sounds = paused, soundGoesOn
			}
		}
		for range 3 {
			w.run(w.upTo(pick(w, []time.Duration{3 * time.Second, 10 * time.Second})))
			pause(true)
			w.run(w.upTo(6 * time.Second))
			pause(false)
		}
		before := primary.requests
		w.run(20 * time.Second)
		w.require(primary.requests > before, "it is never asked again")
		w.requireStates(primary)
		w.requireStates(standby)
	})
}

func TestASenderOfOneFrameASecondIsAskedInItsTurn(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		screen := browser
		screen.interval = time.Second
		primary, standby := w.beforeSplit(screen)
		w.askAlways()
		w.run(5 * time.Second)
		primary.stock, standby.stock, primary.feigns, standby.feigns = true, true, true, true
		w.awaitReceipt(primary)
		pick(w, []*sender{primary, standby}).prefer.paused = true
		w.run(15 * time.Second)
		before := primary.askedAt
		w.run(15 * time.Second)
		w.require(primary.askedAt != before, "it is never asked")
	})
}
