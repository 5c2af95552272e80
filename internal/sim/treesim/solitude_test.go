package treesim

import (
	"slices"
	"testing"
	"time"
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

// The pause may put off the standby's first request, or come between a request and its answer.
// Where only the links are cut, each origin also tells the other that its sender is mute.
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
		if w.seed%2 == 0 {
			w.seekSenders(w.origins[0], w.origins[1])
			w.seekSenders(w.origins[1], w.origins[0])
		}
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

// seekSenders has an origin ask another about the senders that it has lost sight of, as its node does.
func (w *world) seekSenders(own, other *host) {
	w.every(500*time.Millisecond, func() {
		for _, stream := range own.node.LostSenders(w.now) {
			if has := other.node.Senders(w.now); !slices.Contains(has.Heard, stream) {
				own.node.RuleOutSenders(w.now, w.now, stream, slices.Contains(has.Mute, stream))
			}
		}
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
		pick(w, []*sender{primary, standby}).prefer.paused = true
		w.run(15 * time.Second)
		before := primary.askedAt
		w.run(15 * time.Second)
		w.require(primary.askedAt != before, "it is never asked")
	})
}
