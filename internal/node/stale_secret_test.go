package node

import (
	"fmt"
	"net/http"
	"slices"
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

func TestNodesThatHaveMissedARotationDoNotServeTogether(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]string{
		"two whole nodes":       {"origin,edge", "origin,edge"},
		"an origin and an edge": {"origin", "edge"},
		"every tier":            {"origin", "relay", "edge", "edge"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, stale := newCluster(t), newCluster(t)
				running := c.add("running", "origin,edge")
				back := stale.startTogether(running, roles...)
				c.stays("none is ready", 20*time.Second, func() bool {
					return !slices.ContainsFunc(back, func(n *Node) bool {
						return n.state() == status.Ready || c.do(http.MethodGet, n.self.URL+"/readyz", "").status == http.StatusOK
					})
				})
				for _, n := range back {
					c.expect(c.offer(n, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Unavailable)
				}
				c.publishHere(running, "game")

				c.write(stale.secretFile, c.secret)
				for _, n := range back {
					c.eventually("it is in service", func() bool { return n.state() == status.Ready && (n.edge == nil || n.edge.Live(cupGame) != nil) })
				}
			})
		})
	}
}

func TestAFleetThatStartsBesideASeedWithAWrongSecretServesOnceThatIsStopped(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, odd := newCluster(t), newCluster(t).add("odd", "origin,edge")
		pair := c.startTogether(odd, "origin,edge", "origin,edge")
		time.Sleep(10 * time.Second)
		odd.Close()
		c.eventually("both are ready", func() bool { return pair[0].state() == status.Ready && pair[1].state() == status.Ready })
		c.publishHere(pair[0], "game")
		c.eventually("the other has the stream", func() bool { return pair[1].edge.Live(cupGame) != nil })
	})
}

func TestANodeJoinsAFleetInServiceBesideASeedWithAWrongSecret(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, odd := newCluster(t), newCluster(t).add("odd", "origin,edge")
		first := c.add("first", "origin,edge")
		second := c.add("second", "origin,edge", func(config *Config) { config.Join = append(config.Join, odd.fleet.Addr()) })
		c.publish(first, "game", 0)
		c.play(c.watch(second, "/whep/cup/game?edge=second"), 5*time.Second)
	})
}

// startTogether starts a node for each set of roles. Their seeds are the first of them, and another node.
func (c *cluster) startTogether(other *Node, roles ...string) (started []*Node) {
	seeds := []string{fixPort(anyPort), other.fleet.Addr()}
	for i, role := range roles {
		config := localConfig(fmt.Sprint("started-", i), role)
		if config.Join = seeds; i == 0 {
			config.Gossip = seeds[0]
		}
		started = append(started, c.start(config))
	}
	return started
}

func TestNodesThatHaveMissedARotationLeaveServiceAgainWhenTheGoodSeedIsBack(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{3 * time.Second, time.Minute} {
		t.Run(away.String(), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, stale := newCluster(t), newCluster(t)
				running := c.add("running", "origin,edge")
				back := stale.startTogether(running, "origin,edge", "edge")
				time.Sleep(5 * time.Second)
				config := running.plan.Config
				config.Gossip = running.fleet.Addr()
				running.Close()
				time.Sleep(away)
				c.start(config)
				noneReady := func() bool { return back[0].state() != status.Ready && back[1].state() != status.Ready }
				c.eventually("none is ready", noneReady)
				c.stays("none is ready", 20*time.Second, noneReady)
			})
		})
	}
}

func TestAFleetThatHasServedBesideASeedWithAWrongSecretTakesItsSenderAgain(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, odd := newCluster(t), newCluster(t)
		seeds := []string{fixPort(anyPort), fixPort(anyPort)}
		start := func(c *cluster, name, role, gossip string) *Node {
			config := localConfig(name, role)
			config.Join, config.Gossip = seeds, gossip
			return c.start(config)
		}
		origin := start(c, "origin", "origin", seeds[0])
		c.eventually("the origin serves alone", func() bool { return origin.state() == status.Ready })
		sender := c.publish(origin, "game", 0)
		start(odd, "odd", "origin", seeds[1])
		c.eventually("it has heard the seed", origin.fleet.Foreign)
		edge := start(c, "edge", "edge", anyPort)
		c.eventually("the edge has the stream", func() bool { return edge.edge.Live(cupGame) != nil })
		sender.Close()
		time.Sleep(5 * time.Second)
		c.publish(origin, "game", 0)
		c.eventually("the edge has it again", func() bool { return edge.edge.Live(cupGame) != nil })
		c.play(c.watch(edge, "/whep/cup/game"), 5*time.Second)
	})
}

func TestNodesThatHaveMissedARotationDoNotServeWhileTheGoodSeedRestarts(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `none is ready`) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		running := newCluster(t).add("running", "origin,edge")
		stale := newCluster(t)
		back := stale.startTogether(running, "origin,edge", "edge")
		time.Sleep(5 * time.Second)
		running.Close()
		stale.stays("none is ready", 10*time.Second, func() bool { return back[0].state() != status.Ready && back[1].state() != status.Ready })
	})
}

func TestASeedThatReturnsWithAWrongSecretTakesNoNodeOutOfAFleetThatPlays(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, other := newCluster(t), newCluster(t)
		odd := other.add("odd", "origin,edge")
		pair := c.startTogether(odd, "origin,edge", "origin,edge")
		time.Sleep(5 * time.Second)
		config := odd.plan.Config
		config.Gossip = odd.fleet.Addr()
		odd.Close()
		ready := func() bool { return pair[0].state() == status.Ready && pair[1].state() == status.Ready }
		c.eventually("both are ready", ready)
		c.publishHere(pair[0], "game")
		time.Sleep(3 * time.Second)
		other.start(config)
		c.stays("both are ready", 10*time.Second, ready)
		pair[0].Close()
		c.eventually("the other takes senders", func() bool { return pair[1].state() == status.Ready })
	})
}
