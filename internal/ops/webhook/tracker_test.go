package webhook

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

// meet has two origins each see another sender start, and then exchange their histories. It returns the earlier event too.
func meet() (first, second *tracker, earlier Event) {
	now := time.UnixMilli(9000)
	sees := func(origin string, since int64) *tracker {
		seen := new(tracker)
		seen.observe(now, map[string]Report{origin: {OnAir: []Airing{{Stream: game, Origin: origin, Since: since}}}}, nil)
		return seen
	}
	first, second = sees("origin-1", 1000), sees("origin-2", 8000)
	earlier = first.streams[game].Latest
	first.adopt(now, second.histories())
	second.adopt(now, first.histories())
	return first, second, earlier
}

func TestAnOriginKeepsUnsentEventsThatAnotherNeverHad(t *testing.T) {
	first, second, earlier := meet()
	if got := first.streams[game].Pending; !slices.Equal(got, []Event{earlier, second.streams[game].Latest}) {
		t.Errorf("the pending events are %+v", got)
	}
}

// See journal/bugs/unsent-webhooks-are-replaced.md.
func TestAnEventIsSentAlthoughAnotherOriginDeliversALaterOneFirst(t *testing.T) {
	if testkit.ExpectFailure(t, `nobody has sent`) {
		return
	}
	first, second, earlier := meet()
	sent, _ := second.due(time.Now(), 0)
	first.noteDelivered(time.Now(), map[string]bool{sent.ID: true})
	if sent != earlier && !slices.Contains(first.streams[game].Pending, earlier) {
		t.Errorf("nobody has sent %+v, and it is no longer pending", earlier)
	}
}
