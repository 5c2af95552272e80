package sender

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

func TestABusyEdgeHasLittleWaitingWhenALargeKeyframeComes(t *testing.T) {
	t.Parallel()
	const tick = overload.LongestTick
	thick := camera{fps: 60, rates: []int{6e6}}
	for name, c := range map[string]struct {
		camera  camera
		busy    float64
		lowered int
		joins   bool
		readies bool
	}{
		"busy":            {thick, 0.8, 0, false, true},
		"calm":            {thick, 0.4, 0, false, false},
		"lowering layers": {thick, 0.8, 1, false, false},
		"joins wait":      {thick, 0.8, 0, true, false},
		"small keyframes": {camera{fps: 60, rates: []int{600e3}}, 0.8, 0, false, false},
	} {
		var toKeyframes, toOthers []time.Duration // the time since the last send
		var sent mono.Time
		var key media.Position
		s := sitting{cameras: []camera{c.camera}, link: link.Settings{Delay: 20 * ms}, tick: tick, browser: true, length: 30 * time.Second}
		s.play(1, func(r *theatre) {
			decision := r.edge.shared.Decided()
			decision.ProcessorBusy, decision.Lowered = c.busy, c.lowered
			r.edge.shared.JoinsWait = func(mono.Time) bool { return c.joins }
			switch gap := r.v.progress.sent.Sub(sent); {
			case gap == 0 || r.now.Sub(mono.Start) < 10*time.Second:
			case r.v.main().key != key:
				toKeyframes = append(toKeyframes, gap)
			default:
				toOthers = append(toOthers, gap)
			}
			sent, key = r.v.progress.sent, r.v.main().key
		})
		if readied := slices.Max(toKeyframes) < tick/2; readied != c.readies {
			t.Errorf("%s: keyframes left %v after the last send", name, toKeyframes)
		}
		if slices.Sort(toOthers); toOthers[len(toOthers)/4] != tick {
			t.Errorf("%s: a quarter of the other sends came within %v", name, toOthers[len(toOthers)/4])
		}
	}
}

func TestABusyEdgeDoesNotLetAViewersMediaOutgrowOneSend(t *testing.T) {
	t.Parallel()
	for rate, want := range map[int][2]time.Duration{2e6: {66 * ms, 66 * ms}, 7e6: {52 * ms, 60 * ms}, 12e6: {50 * ms, 51 * ms}} {
		var gaps []time.Duration
		var sent mono.Time
		s := sitting{cameras: []camera{{fps: 60, rates: []int{rate}}}, link: link.Settings{Delay: 20 * ms}, tick: overload.LongestTick, browser: true, length: 15 * time.Second}
		s.play(1, func(r *theatre) {
			if gap := r.v.progress.sent.Sub(sent); gap > 0 && r.now.Sub(mono.Start) > 10*time.Second {
				gaps = append(gaps, gap)
			}
			sent = r.v.progress.sent
		})
		if slices.Sort(gaps); gaps[len(gaps)/2] < want[0] || gaps[len(gaps)/2] > want[1] {
			t.Errorf("at %d bit/s it is served every %v", rate, gaps[len(gaps)/2])
		}
	}
}
