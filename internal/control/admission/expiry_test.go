package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
)

func TestANewcomerWhoseTurnComesTooLateIsRefused(t *testing.T) {
	for _, c := range []struct {
		class   Class
		wait    time.Duration
		refused bool
	}{{Newcomer, time.Second, false}, {Newcomer, 1500 * time.Millisecond, true}, {Mover, 1500 * time.Millisecond, false}} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(host.Host{}, func() bool { return false })
			for range q.cores {
				time.AfterFunc(c.wait, (&Join{queue: q}).Flight())
			}
			_, done, err := q.Offer(c.class)
			if (err != nil) != c.refused {
				t.Errorf("%+v: %v", c, err)
			}
			if err == nil {
				done()
			}
			time.Sleep(time.Second)
		})
	}
}
