package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/lab/link"
)

func TestLosingTheLastAudioBeforeAPauseIsNoSignOfACutOffEdge(t *testing.T) {
	const videoEnds, audioEnds = 8 * time.Second, 8100 * ms
	for name, c := range map[string]struct {
		cutAt     time.Duration
		unreached bool
	}{
		"only audio is lost": {cutAt: audioEnds - 40*ms},
		"video is lost too":  {cutAt: videoEnds - 100*ms, unreached: true},
	} {
		s := sitting{cameras: []camera{{fps: 30, rates: []int{300e3}, sound: 32e3}}, link: clearLink, length: 11 * time.Second}
		var debt liveness.Debt
		var reach liveness.Reach
		r := s.play(1, func(r *theatre) {
			switch r.now.Sub(mono.Start) {
			case videoEnds:
				r.screens[0].fps = 0
			case audioEnds:
				r.screens[0].sound = 0
			case c.cutAt:
				r.down.model.Set(link.Settings{Delay: clearLink.Delay, Cut: link.Down})
			}
			switch {
			case !r.warm() || debt.Unreached():
			case !r.v.OwesFeedback(r.now):
				debt.Settle(r.now)
			case debt.Age(r.now, r.v.acks.Latest) > liveness.UnansweredDoubt:
				debt.Charge(r.now, &reach)
			}
		})
		if debt.Unreached() != c.unreached || reach.Unconfirmed() != c.unreached || !r.v.link.Overdue(r.now) {
			t.Errorf("%s: unreached %v, reach in doubt %v, feedback overdue %v", name, debt.Unreached(), reach.Unconfirmed(), r.v.link.Overdue(r.now))
		}
	}
}
