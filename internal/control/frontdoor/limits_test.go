package frontdoor

import (
	"testing"
	"testing/synctest"

	"spillway.example/spillway/internal/control/signal"
)

func TestAllOfAnOriginsSendersMayPublishAgainAtOneDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimits()
		admitted := func(past signal.Past) (count int) {
			for l.publish(past) == nil {
				count++
			}
			return count
		}
		if fresh, again := admitted(signal.Past{}), admitted(signal.Past{Session: "last"}); fresh != 200 || again != 1024 {
			t.Errorf("it took %d new senders at once, and %d that published again", fresh, again)
		}
	})
}
