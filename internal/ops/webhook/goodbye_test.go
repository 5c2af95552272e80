package webhook

import (
	"net"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

// No witness confirms anything, as after the loss of a zone.
func TestAGoodbyeEndsAStreamBesideASilentOriginThatHadNoSenderOfIt(t *testing.T) {
	id := media.StreamID{Broadcast: "cup", Stream: "game"}
	for _, c := range []struct {
		beyond      Report
		sends, ends bool
	}{{Report{}, true, true}, {Report{}, false, false}, {Report{Waiting: []media.StreamID{id}}, true, false}} {
		var origin tracker
		now := time.Now()
		airing := Airing{Stream: id, Origin: "here", Since: now.UnixMilli()}
		origin.observe(now, survey{began: now, whole: true, reports: map[string]Report{"here": {OnAir: []Airing{airing}}, "beyond": c.beyond}})
		for range 4 {
			now = now.Add(roundInterval)
			origin.observe(now, survey{began: now, sends: c.sends, silent: []string{"beyond"}, reports: map[string]Report{"here": {Stopped: []Airing{airing}}}})
		}
		if latest := origin.streams[id].Latest; (latest.Reason == Stopped) != c.ends {
			t.Errorf("with %+v, the latest event is %s", c, latest.Type)
		}
	}
}

func TestAnEventOutlastsADayOnlyWhileItsReceiverIsAway(t *testing.T) {
	for outcome, kept := range map[error]int{&net.OpError{Op: "dial"}: 1, rebuff{status: 503}: 1, rebuff{status: 500}: 0, &net.OpError{Op: "read"}: 0} {
		origin, now := tracker{receiverAway: isAway(outcome)}, time.Now()
		origin.notify(now, Event{ID: "ready", Recording: &Recording{}})
		event, _ := origin.due(now, 0, origin.version)
		if origin.finish(now.Add(2*giveUpAfter), event, false); origin.pending() != kept || int(origin.dropped) != 1-kept {
			t.Errorf("after %#v, %d events are pending and %d given up", outcome, origin.pending(), origin.dropped)
		}
	}
}
