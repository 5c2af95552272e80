package transport

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// contend has two shards with a backlog share 100 Mbit/s for 300 ms. The one with the newer ticks always wakes first.
// The other gets processor time only for a while. It returns the datagrams that each has sent.
func contend(olderRunsFor time.Duration) (byNewer, byOlder int) {
	e := new(Endpoint)
	e.Limit(100e6, math.Inf(1))
	newer, older := newShard(e, nil), newShard(e, nil)
	e.shards = []*shard{newer, older}
	pass := func(s *shard, now, due mono.Time) (sent int) {
		s.throttle.ticking, s.throttle.behind = true, true
		for latest := s.latestTurn(now); s.takesPath(now, due, latest); sent++ {
			s.throttle.countSent(1, tenToAMillisecond)
		}
		return sent
	}
	for elapsed := time.Duration(0); elapsed <= 300*time.Millisecond; elapsed += nap {
		if byNewer += pass(newer, mono.Start.Add(elapsed), mono.Start); elapsed <= olderRunsFor {
			byOlder += pass(older, mono.Start.Add(elapsed), mono.Start.Add(-100*time.Millisecond))
		}
	}
	return byNewer, byOlder
}

func TestTheShardWithTheOldestTicksGetsThePath(t *testing.T) {
	if byNewer, byOlder := contend(time.Hour); byNewer > 150 || byOlder < 2950 {
		t.Errorf("the shard with newer ticks sent %d datagrams, and the other %d", byNewer, byOlder)
	}
}

func TestAShardThatStallsInItsPlaceWastesNoneOfThePath(t *testing.T) {
	if byNewer, byOlder := contend(30 * time.Millisecond); byNewer+byOlder < 3100 {
		t.Errorf("only %d and %d datagrams left", byNewer, byOlder)
	}
}
