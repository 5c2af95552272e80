package webhook

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

// See journal/bugs/unsent-webhooks-are-replaced.md.
func TestAnOriginKeepsUnsentEventsThatAnotherNeverHad(t *testing.T) {
	if testkit.ExpectFailure(t, `is no longer pending`) {
		return
	}
	id, now := media.StreamID{Broadcast: "cup", Stream: "game"}, time.UnixMilli(9000)
	sees := func(origin string, since int64) *tracker {
		seen := new(tracker)
		seen.observe(now, map[string]Report{origin: {OnAir: []Airing{{Stream: id, Origin: origin, Since: since}}}}, nil)
		return seen
	}
	first, second := sees("origin-1", 1000), sees("origin-2", 8000)
	unsent := first.streams[id].Latest
	first.adopt(now, second.histories())
	if !slices.Contains(first.streams[id].Pending, unsent) {
		t.Errorf("%+v is no longer pending, although nobody has sent it", unsent)
	}
}
