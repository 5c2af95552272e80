package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

// These are the known issues of poor links.
func TestOnAPoorLinkAPictureNeitherStandsNorRunsLate(t *testing.T) {
	testkit.Slow(t)
	phone := link.Settings{Delay: 50 * ms, Jitter: 25 * ms, Loss: 0.01, Burst: 5, Rate: 3300 * link.Kbit, Queue: 300 * ms}
	lossyPhone := phone
	lossyPhone.Loss, lossyPhone.Burst = 0.08, 10
	onATightUplink := camera{
		fps: 30, rates: []int{150e3, 500e3, 1400e3}, keyRatio: 10, groups: []int{60}, crowded: true,
		uplink: link.Settings{Delay: 40 * ms, Jitter: 50 * ms, Loss: 0.003, Rate: 2600 * link.Kbit, Queue: 550 * ms},
	}
	deaf := camera{fps: 30, rates: []int{330e3, 1e6}, groups: []int{10}, deaf: true}
	const late, stood = `frames came over 1 s late`, `stood for over 3 s`
	for name, c := range map[string]struct {
		sitting
		reason string
	}{
		"late keyframes and loss": {sitting{cameras: []camera{onATightUplink}, link: phone, later: lossyPhone}, late},
		"nearly half is lost":     {sitting{cameras: []camera{thinGame, thinCam}, link: clearLink, later: link.Settings{Delay: 20 * ms, Loss: 0.45}}, stood},
		"it narrows":              {sitting{cameras: []camera{deaf}, link: clearLink, later: thinLink(450)}, stood},
		"too thin for a keyframe": {sitting{cameras: []camera{{fps: 30, rates: []int{600e3}, keyRatio: 30}}, link: thinLink(250)}, late},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testkit.ExpectFailure(t, c.reason) {
				return
			}
			all := c.runs(80)
			if all.late > 0 {
				t.Errorf("%d %s", all.late, late)
			}
			if all.gap > 3*time.Second {
				t.Errorf("a picture %s %d times", stood, all.stalls)
			}
		})
	}
}

// A starved Firefox can acknowledge its first keyframe and throw it away. All that it then does is ask for another.
func TestAViewerThatThrowsItsFirstKeyframeAwayHasAnotherInTime(t *testing.T) {
	for name, deaf := range map[string]bool{"the sender answers": false, "it ignores requests": true} {
		t.Run(name, func(t *testing.T) {
			if deaf && testkit.ExpectFailure(t, `it was black for`) {
				return
			}
			s := sitting{cameras: []camera{{fps: 30, rates: []int{330e3}, groups: []int{10}, deaf: deaf}}, link: clearLink, length: 25 * time.Second, browser: true}
			for seed := range uint64(20) {
				thrown := false
				r := s.play(seed, func(r *theatre) {
					if first := r.screens[0]; first.openedAt != 0 && !thrown {
						first.assembler.Break()
						thrown = true
					}
				})
				if black := r.screens[0].playback.longest; !thrown || black > 2500*ms {
					t.Fatalf("seed %d: it was black for %v", seed, black)
				}
			}
		})
	}
}

// See journal/bugs/slow-rise-to-a-snug-layer.md.
func TestALayerThatJustFitsIsTakenWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `it settled after`) {
		return
	}
	for seed := range uint64(40) {
		r := justFits.play(seed, nil)
		if took := r.screens[0].playback.switchedAt.Sub(r.screens[0].openedAt); took >= 5*time.Second {
			t.Fatalf("seed %d: it settled after %v", seed, took)
		}
	}
}
