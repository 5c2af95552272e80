package node

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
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

func TestTwoNodesThatHaveMissedARotationDoNotServeTogether(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]int{"beside three": 3, "beside one": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// They see just what two good nodes see that start beside one with a wrong secret.
			if running == 1 && testkit.ExpectFailure(t, `neither is ready`) {
				return
			}
			virtual.Test(t, func(t *testing.T) {
				c, stale := newCluster(t), newCluster(t)
				pair := stale.startBeside(c, running, 2)
				c.stays("neither is ready", 20*time.Second, func() bool {
					return pair[0].state() != status.Ready && pair[1].state() != status.Ready
				})
				for _, back := range pair {
					c.expect(c.offer(back, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Unavailable)
				}
				c.publishHere(c.nodes[0], "game")

				c.write(stale.secretFile, c.secret)
				for _, back := range pair {
					c.eventually("it has the stream", func() bool { return back.state() == status.Ready && back.edge.Live(cupGame) != nil })
				}
			})
		})
	}
}

func TestNodesServeBesideNoMoreSeedsWithAWrongSecretThanTheyAre(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int{1, 2} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				pair := c.startBeside(newCluster(t), wrong, 2)
				c.eventually("both are ready", func() bool { return pair[0].state() == status.Ready && pair[1].state() == status.Ready })
				c.publishHere(pair[0], "game")
				c.eventually("the other has the stream", func() bool { return pair[1].edge.Live(cupGame) != nil })
				c.watch(pair[1], "/whep/cup/game")
			})
		})
	}
}

// startBeside starts some nodes of another cluster, and then its own together, with all of both as their seeds.
func (c *cluster) startBeside(other *cluster, theirs, ours int) (started []*Node) {
	var seeds []string
	for i := range theirs {
		seeds = append(seeds, other.add(fmt.Sprint("running-", i), "origin,edge").fleet.Addr())
	}
	for range ours {
		seeds = append(seeds, fixPort(anyPort))
	}
	for i, gossip := range seeds[theirs:] {
		config := localConfig(fmt.Sprint("started-", i), "origin,edge")
		config.Gossip, config.Join = gossip, seeds
		started = append(started, c.start(config))
	}
	return started
}
