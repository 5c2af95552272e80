package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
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
		r := s.play(1, func(r *theatre) {
			switch r.now.Sub(mono.Start) {
			case videoEnds:
				r.screens[0].fps = 0
			case audioEnds:
				r.screens[0].sound = 0
			case c.cutAt:
				r.down.model.Set(link.Settings{Delay: clearLink.Delay, Cut: link.Down})
			}
			if r.warm() && !r.v.migration.unreached {
				r.v.failsViewer(r.now)
			}
		})
		if r.v.migration.unreached != c.unreached || r.edge.reach.unconfirmed() != c.unreached || !r.v.link.Overdue(r.now) {
			t.Errorf("%s: unreached %v, reach in doubt %v, feedback overdue %v", name, r.v.migration.unreached, r.edge.reach.unconfirmed(), r.v.link.Overdue(r.now))
		}
	}
}
