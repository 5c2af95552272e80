package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestANodeThatHasMissedARotationIsNotReadyUntilItHasTheNewSecret(t *testing.T) {
	t.Parallel()
	for name, keepsOld := range map[string]bool{"two steps": true, "three steps": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, stale := newCluster(t), newCluster(t)
				secrets := secret.Generate()
				if keepsOld {
					secrets += "\n" + stale.secret
				}
				c.write(c.secretFile, secrets)
				running := c.add("running", "origin,edge")
				config := localConfig("stale", "origin,edge")
				config.Join = []string{running.fleet.Addr()}
				back := stale.start(config)
				c.stays("it is not ready", 20*time.Second, func() bool {
					return back.state() == status.Unfed && c.do(http.MethodGet, back.self.URL+"/readyz", "").status != http.StatusOK
				})
				c.expect(c.offer(back, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Unavailable)
				c.publishHere(running, "game")
				c.watch(running, "/whep/cup/game")

				c.write(stale.secretFile, secrets)
				c.eventually("it has the stream", func() bool { return back.state() == status.Ready && back.edge.Live(cupGame) != nil })
			})
		})
	}
}
