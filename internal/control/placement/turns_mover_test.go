package placement

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

func TestOnlyANewcomersTurnCanBeFarOff(t *testing.T) {
	for longest, far := range map[time.Duration]bool{0: true, longestMoverTurn: false} {
		queue, last := turns{longest: longest}, time.Duration(0)
		for range 500 {
			last = queue.next(mono.Start, signal.Refusal{}, func() float64 { return 40 }).Turn
		}
		if far != (last > 2*time.Second) {
			t.Errorf("with turns of at most %v, the last is in %v", longest, last)
		}
	}
}
