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
				c.expect(c.do(http.MethodPost, back.self.URL+"/whep/cup/game", viewerOffer, "Content-Type", "application/sdp"), http.StatusUnauthorized, signal.Unauthorized)
				c.publishHere(running, "game")
				c.watch(running, "/whep/cup/game")

				c.write(stale.secretFile, secrets)
				c.eventually("it has the stream", func() bool { return back.state() == status.Ready && back.edge.Live(cupGame) != nil })
			})
		})
	}
}

func TestANodeInServiceRefusesABadTokenThoughItsSeedHasAnotherSecret(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, stale := newCluster(t), newCluster(t)
		seed := stale.add("seed", "origin,edge")
		config, seedConfig := localConfig("serving", "origin,edge"), seed.plan.Config
		config.Join, seedConfig.Gossip = []string{seed.fleet.Addr()}, seed.fleet.Addr()
		seed.Close()
		serving := c.start(config)
		c.eventually("it serves alone", func() bool { return serving.state() == status.Ready })
		c.publishHere(serving, "game")
		stale.start(seedConfig)
		c.eventually("it has heard the seed", serving.fleet.Foreign)
		c.expect(stale.offer(serving, "/whep/cup/game"), http.StatusUnauthorized, signal.Unauthorized)
	})
}
