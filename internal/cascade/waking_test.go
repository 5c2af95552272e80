package cascade

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/mono"
)

func TestOnlyALongPauseCountsAsWaking(t *testing.T) {
	var w waking
	now := mono.Start
	for _, gap := range []time.Duration{0, 50 * time.Millisecond, longPause} {
		now = now.Add(gap)
		if w.step(now); w.awakeFor(now) < time.Hour {
			t.Errorf("after a gap of %v it has been awake for %v", gap, w.awakeFor(now))
		}
	}
	now = now.Add(2 * longPause)
	unnoticed := w.awakeFor(now)
	w.step(now)
	if later := w.awakeFor(now.Add(time.Millisecond)); unnoticed != 0 || later != time.Millisecond {
		t.Errorf("awake for %v before the loop has run, and for %v a millisecond after", unnoticed, later)
	}
}
