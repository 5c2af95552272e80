package transport

import (
	"testing"
	"time"
)

func TestViewersWhoTurnLossyTogetherCostTheRestNoCapacity(t *testing.T) {
	for _, tenths := range []int{3, 6, 9} {
		for _, loss := range []float64{0.2, 0.45, 0.8} {
			c := newCrowd(100 * crowdRate)
			c.run(10 * time.Second)
			c.ownLoss = func(who int) float64 {
				if who%10 < tenths {
					return loss
				}
				return 0.002
			}
			least, limited := 100.0, 0
			for range 60 {
				if c.run(time.Second); c.throttle.bitrate != 0 && c.throttle.bitrate < 2*crowdRate {
					least, limited = min(least, c.throttle.bitrate/crowdRate), limited+1
				}
			}
			if least < 1.25 || limited > 20 {
				t.Errorf("%d in ten lose %v: the shard was held under twice its mean for %d s of 60, and to %.2f times", tenths, loss, limited, least)
			}
		}
	}
}

func TestAFewViewersSetNoLimit(t *testing.T) {
	path := &bottleneck{shards: 1}
	voters := make([]voter, leastPeers-1)
	for number := range int64(100) {
		part := tally{bytes: 100_000}
		for i := range voters {
			part.add(voters[i].cast(number, 5, 5))
		}
		if got := path.enter(number, []slot{{tally: part}}, path.load, load{peers: len(voters)}); got.bitrate != 0 {
			t.Fatalf("the shard was held to %.0f bit/s", got.bitrate)
		}
	}
}
