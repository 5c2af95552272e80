package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/bwe"
)

func TestAViewerThatReportsSeldomIsWaitedForLonger(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{50 * ms: 1200 * ms, 250 * ms: 5 * time.Second} {
		now := mono.Start
		v := viewer{link: bwe.NewLink(now, 1, true)}
		for range 40 {
			now = now.Add(gap)
			v.noteFeedback(now)
		}
		usual := v.liveness.patience()
		v.noteFeedback(now.Add(time.Minute))
		if usual.Round(100*ms) != want || v.liveness.patience() > usual*3/2 {
			t.Errorf("with reports %v apart it waits %v, and %v after a lull", gap, usual, v.liveness.patience())
		}
	}
}
