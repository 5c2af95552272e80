package treesim

import (
	"testing"
	"time"
)

func TestASenderOfOneFrameASecondIsAskedInTimeForAMoverBesideADeadMachine(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		screen := browser
		screen.interval, screen.layers = time.Second, 1
		primary, standby := w.beforeSplit(screen)
		primary.stock, standby.stock, primary.feigns, standby.feigns = true, true, true, true
		standby.prefer.paused = true
		w.run(15 * time.Second)
		for range 10 {
			w.requireAskedForAMover(primary)
			w.run(3*time.Second + w.upTo(5*time.Second))
		}
	})
}
