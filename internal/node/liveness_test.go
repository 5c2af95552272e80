package node

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestANodeWhoseLoopHasStoppedFailsItsProbeAndDoesNotWaitToEnd(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("origin", "origin,edge")
		var hangs atomic.Bool
		release := make(chan struct{})
		tree := testkit.Must(cascade.Start(cascade.Config{
			Name: "hanging", Tier: cascade.Relay, Host: n.machine.Host, Log: n.log, Keys: cascade.Keys{Current: n.ring.PSKName, Lookup: n.ring.PSK},
			Parents: func() []cascade.Peer {
				if hangs.Load() {
					<-release
				}
				return nil
			},
		}))
		n.trees = append(n.trees, tree)
		n.onClose(func() { _ = tree.Close() })
		time.Sleep(2 * stuckAfter)
		c.expect(c.do(http.MethodGet, n.adminURL()+"/healthz", ""), http.StatusOK, "")

		hangs.Store(true)
		time.Sleep(stuckAfter + time.Second)
		c.expect(c.do(http.MethodGet, n.adminURL()+"/healthz", ""), http.StatusServiceUnavailable, signal.Unavailable)
		began := time.Now()
		if err := n.Stop(t.Context()); err == nil || time.Since(began) > drainWithin {
			t.Errorf("it stopped after %v, with %v", time.Since(began), err)
		}
		close(release)
		time.Sleep(stopWithin)
	})
}
