package node

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnAnnouncementWaitsUntilTheNodeHasMetTheFleet(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, start := c.votersByJoin()
		first := start(0)
		time.Sleep(10 * time.Second)
		if c.announceGame(first) == nil {
			t.Error("the event counts as settled, though the other origins may have a receiver")
		}
		start(1)
		start(2)
		c.eventually("the event is settled", func() bool { return c.announceGame(first) == nil })
	})
}
