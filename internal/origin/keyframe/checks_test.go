package keyframe

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// It breaks RFC 8445, and nothing tells it from a sender whose requests are held on the way.
func TestASenderThatStopsAnsweringChecksIsAskedInTimeForAMover(t *testing.T) {
	if testkit.ExpectFailure(t, `it was not asked for 3\d\.\d+s`) {
		return
	}
	e := newEncoder(time.Hour, true)
	e.receipts = true
	e.run(3*Window, all)
	e.receipts = false
	e.run(longestTrip+4*Window, all)
	for i, at := range e.requests[1:] {
		if wait := at.Sub(e.requests[i]); wait > 2*Window {
			t.Errorf("it was not asked for %v", wait)
		}
	}
}
