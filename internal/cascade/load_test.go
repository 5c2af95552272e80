package cascade

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
)

func TestShardsLeaveAHeavyFeedToTheNodesOwnGoroutine(t *testing.T) {
	n, now := new(Node), mono.Start
	n.closed.Store(true) // so that Pump only notes its visit
	pumpsAfter := func(polls, datagramsEach int) bool {
		for range polls {
			now, n.intake.datagrams = now.Add(pollInterval), datagramsEach
			n.intake.sample(now)
		}
		n.pumpedAt.Store(0)
		n.Pump()
		return n.pumpedAt.Load() != 0
	}
	if !pumpsAfter(10, 400) || !pumpsAfter(1, 5000) {
		t.Error("shards do not pump a light feed, or a burst")
	}
	if pumpsAfter(5, 10_000) {
		t.Error("shards pump a feed of 1 Gbit/s")
	}
	if !pumpsAfter(20, 400) {
		t.Error("shards do not pump a feed that is light again")
	}
}
