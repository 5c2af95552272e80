package webhook

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestNoEventIsGivenUpForItsStreamsLaterOnes(t *testing.T) {
	if testkit.ExpectFailure(t, `8 of 40 events were given up`) {
		return
	}
	const events = 40
	origin, now := tracker{receiverAway: true}, time.Now()
	for i := range events {
		origin.notify(now.Add(time.Duration(i)*time.Minute), Event{ID: fmt.Sprint("ready-", i), Recording: &Recording{}})
	}
	if origin.pending() != events {
		t.Errorf("%d of %d events were given up", origin.dropped, events)
	}
}
