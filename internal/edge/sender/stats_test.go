package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestASlowFirstFrameIsForgotten(t *testing.T) {
	var times recentTimes
	later := mono.Start.Add(recentFor)
	times.add(mono.Start, 8*time.Second)
	times.add(later, time.Millisecond)
	if _, p99 := times.percentiles(later); p99 != time.Millisecond {
		t.Errorf("p99 is %v", p99)
	}
}
