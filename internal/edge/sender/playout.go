package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/playout"
)

// planPlayout tells the viewer's browser how long to buffer. All its streams get the same delay, and so stay in step.
func (tx *Sender) planPlayout(now mono.Time, main *stream) {
	lateness, live := time.Duration(0), main.served != 0
	transit := tx.link.TakeLongestTransit()
	if now.Sub(tx.health.senderSilentAt) < frozenAfter {
		tx.quality.lag = 0 // what a silent sender delivers late, or never, is no freeze of this viewer's
	}
	if main.served >= max(tx.progress.planned, 1) && main.frames.CatchUpRate() == 0 {
		// The latest frame need not have been in the slowest train, so the sum of the two would report freezes that never were.
		tx.quality.notePlayback(max(main.lateness, transit, tx.quality.repairLateness), main.takeUnshown(), tx.playout.Delay().Least)
	}
	for i := range tx.streams {
		s := &tx.streams[i]
		lateness, s.lateness = max(lateness, s.lateness), 0
		live = live && s.frames.CatchUpRate() == 0
	}
	delay, changed := tx.playout.Update(now, playout.Conditions{
		Live: live, Lateness: lateness + transit,
		RepairLateness: tx.repairs.lateness, RoundTrip: tx.link.RoundTrip(), Loss: tx.link.Loss(now), Tick: tx.shared.Decided().Tick,
	})
	if tx.repairs.lateness, tx.quality.repairLateness = 0, 0; changed {
		tx.askForDelay(delay)
	}
}

func (tx *Sender) askForDelay(delay playout.Delay) {
	for i := range tx.streams {
		tx.streams[i].video.AskForDelay(delay.Least, delay.Most)
	}
}
