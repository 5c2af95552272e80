package webhook

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

func TestNoEventIsGivenUpForItsStreamsLaterOnes(t *testing.T) {
	const events = 40
	origin, now := tracker{receiverAway: true}, time.Now()
	for i := range events {
		origin.notify(now.Add(time.Duration(i)*time.Minute), Event{ID: fmt.Sprint("ready-", i), Recording: &Recording{}})
	}
	if origin.pending() != events {
		t.Errorf("%d of %d events were given up", origin.dropped, events)
	}
}

func TestAFlappingFeedPushesNoRecordingsEventOut(t *testing.T) {
	origin, now, ready := tracker{}, time.Now(), Event{ID: "ready", Recording: &Recording{}}
	origin.notify(now, ready)
	for i := range 3 * maxPending {
		origin.notify(now, Event{ID: fmt.Sprint("feed-", i), Feed: new(Feed)})
	}
	if !origin.awaits(ready) || origin.pending() != 1+maxPending {
		t.Errorf("%d events are pending, and the recording's is among them: %v", origin.pending(), origin.awaits(ready))
	}
}

func TestNoStartOrEndIsGivenUpForItsStreamsLaterOnes(t *testing.T) {
	if testkit.ExpectFailure(t, `8 of 40 events were given up`) {
		return
	}
	const events = 40
	origin, now := tracker{receiverAway: true}, time.Now()
	s := origin.stream(media.StreamID{})
	for range events / 2 {
		now = now.Add(time.Minute)
		origin.change(now, s, func() {
			s.add(s.Latest.thenOnAir(now.UnixMilli(), Airing{Origin: "here", Since: now.UnixMilli()}))
			s.OnAirAt = now.UnixMilli() + 1000
			s.add(s.end(Stopped))
		})
	}
	if origin.pending() != events {
		t.Errorf("%d of %d events were given up", origin.dropped, events)
	}
}
