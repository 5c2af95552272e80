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
			if standby.silent && slices.Contains(other.node.Senders().Mute, primary.stream) {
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
