package transport

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// After an overflow, all viewers ask for a keyframe's large packets, while their ticks have little but audio to send.
func TestLargeRepairsLeaveTicksOfSmallPacketsHalfOfANewLimit(t *testing.T) {
	const bitrate, small, large = 10e6, 50, 1200
	s := newShard(&Endpoint{trueSizes: true}, nil)
	th := &s.throttle
	th.ticking = true
	th.countSent(5000, 5000*large) // before there is a limit
	th.settle(mono.Start)
	s.endpoint.Limit(bitrate, math.Inf(1))
	ticked := 0
	for now := mono.Start; now.Sub(mono.Start) < 500*time.Millisecond; now = now.Add(time.Millisecond) {
		for th.ticking = true; th.open(now); ticked += small + WireOverhead {
			th.countSent(1, small)
		}
		for th.ticking, th.behind = false, true; th.mayRepair(now); {
			th.countSent(10, 10*large)
		}
	}
	if share := float64(8*ticked) / (bitrate / 2); share < 0.45 {
		t.Errorf("ticks had %.0f%% of the path", 100*share)
	}
}
