package origin

import (
	"errors"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func TestOnlyOneOfACrowdOfOffersWaitsForTheLockThatShardsTake(t *testing.T) {
	const crowd = 20
	o, answers := startOrigin(t), make(chan error, crowd)
	o.mu.Lock()
	unlock := sync.OnceFunc(o.mu.Unlock)
	defer time.AfterFunc(time.Minute, unlock).Stop()
	for i := range crowd {
		go func() {
			_, err := o.Publish(request(i, obsOffer))
			answers <- err
		}()
	}
	for range crowd - 1 {
		wantRefusal(t, <-answers, signal.Busy)
	}
	unlock()
	if err := <-answers; errors.Is(err, errManyOffers) {
		t.Error("no offer had its turn")
	}
}
