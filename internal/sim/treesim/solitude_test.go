package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The origins still reach each other, until the standby is back.
func TestASenderThatWasMuteBehindASplitIsAskedInTurnAgain(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.beforeSplit(browser)
		w.cutApart(primary, standby)
		w.run(8 * time.Second)
		w.askAlways()
		own, other, told := w.origins[0], w.origins[1], 0
		standby.silent = true
		w.every(500*time.Millisecond, func() {
			if standby.silent && slices.Contains(other.node.Senders(w.now).Mute, primary.stream) {
				own.node.RuleOutSenders(w.now, w.now, primary.stream, true)
				told++
			}
		})
		w.run(4300*time.Millisecond + w.upTo(600*time.Millisecond))
		standby.silent = false
		w.run(15 * time.Second)
		w.require(told > 0, "the standby was never mute")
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
		_, took := primary.session.gate.Asked()
		quick := took > 0 && took <= 400*time.Millisecond // or its turns are 5 s apart
		w.run(3 * time.Second)
		w.require(primary.askedAt != before || !quick, "neither side has asked")
		w.run(8 * time.Second)
	})
}

func TestASenderOfOneFrameASecondIsAskedInItsTurn(t *testing.T) {
	if testkit.ExpectFailure(t, `it is never asked`) {
		return
	}
	eachSeed(t, 40, func(w *world) {
		screen := browser
		screen.interval = time.Second
		primary, standby := w.beforeSplit(screen)
		w.askAlways()
		w.run(5 * time.Second)
		primary.stock, standby.stock, primary.feigns, standby.feigns = true, true, true, true
		pick(w, []*sender{primary, standby}).prefer.paused = true
		w.run(15 * time.Second)
		before := primary.askedAt
		w.run(15 * time.Second)
		w.require(primary.askedAt != before, "it is never asked")
	})
}
