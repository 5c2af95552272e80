package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/playout"
)

// planPlayout tells the viewer's browser how long to buffer. All its streams get the same delay, and so stay in step.
func (v *viewer) planPlayout(now mono.Time, main *stream) {
	lateness, live := time.Duration(0), main.served != 0
	for i := range v.streams {
		s := &v.streams[i]
		lateness, s.lateness = max(lateness, s.lateness), 0
		live = live && s.frames.CatchUpRate() == 0
	}
	delay, changed := v.playout.Update(now, playout.Conditions{
		Live: live, Lateness: lateness + v.link.TakeLongestTransit(),
		RepairLateness: v.repairs.lateness, RoundTrip: v.link.RoundTrip(), Loss: v.link.Loss(now), Tick: v.edge.control.decided().Tick,
	})
	if v.repairs.lateness = 0; changed {
		v.askForDelay(delay)
	}
}

func (v *viewer) askForDelay(delay playout.Delay) {
	for i := range v.streams {
		v.streams[i].video.AskForDelay(delay.Least, delay.Most)
	}
}
