package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/lab/link"
)

func TestAViewerInTroubleIsCounted(t *testing.T) {
	mix, dead := []camera{fullGame, thinCam}, link.Settings{Delay: 20 * ms, Rate: 5 * link.Kbit, Queue: 200 * ms}
	for name, c := range map[string]struct {
		sitting
		frozen, tooThin bool
	}{
		"a clear link":             {sitting{cameras: mix, link: clearLink}, false, false},
		"a link for the lowest":    {sitting{cameras: mix, link: thinLink(1500)}, false, false},
		"a link below the lowest":  {sitting{cameras: mix, link: thinLink(600)}, false, true},
		"a link that all but dies": {sitting{cameras: mix, link: clearLink, later: dead}, true, false}, // whether it is also too thin is moot,
	} {
		var samples, frozen, tooThin int
		c.browser = true
		c.play(1, func(r *theatre) {
			if r.now.Sub(r.began) < sittingLength-3*time.Second {
				return
			}
			samples++
			if r.v.Health(r.now).FrozenSince != 0 {
				frozen++
			}
			if r.v.health.tooThin.Load() {
				tooThin++
			}
		})
		if 2*frozen > samples != c.frozen || !c.frozen && 2*tooThin > samples != c.tooThin {
			t.Errorf("%s: of %d ms it was frozen in %d and too thin in %d", name, samples, frozen, tooThin)
		}
	}
}
