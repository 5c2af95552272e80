package node

import (
	"fmt"
	"net/http"
	"slices"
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
				back := stale.startBeside([]*Node{running, c.add("second", "relay")}, roles...)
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
func (c *cluster) startTogether(other *Node, roles ...string) []*Node {
	return c.startBeside([]*Node{other}, roles...)
}

// startBeside is startTogether with any number of other seeds.
func (c *cluster) startBeside(others []*Node, roles ...string) (started []*Node) {
	seeds := []string{fixPort(anyPort)}
	for _, other := range others {
		seeds = append(seeds, other.fleet.Addr())
	}
	for i, role := range roles {
		config := localConfig(fmt.Sprint("started-", i), role)
		if config.Join = seeds; i == 0 {
			config.Gossip = seeds[0]
		}
		started = append(started, c.start(config))
	}
	return started
}

func TestAFleetThatHasServedBesideASeedWithAWrongSecretTakesItsSenderAgain(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, odd := newCluster(t), newCluster(t)
		c.revocations.CaughtUp = true // or it would take no token without its other voter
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

// restartAround stops a node, runs meanwhile, and starts it again at the same address.
func (c *cluster) restartAround(n *Node, meanwhile func()) *Node {
	config := n.plan.Config
	config.Gossip = n.fleet.Addr()
	n.Close()
	meanwhile()
	return c.start(config)
}

func TestNodesThatHaveMissedARotationNeverCallAGoodTokenBad(t *testing.T) {
	t.Parallel()
	for _, goodSeeds := range []int{1, 2} {
		for _, awayAtStart := range []bool{false, true} {
			t.Run(fmt.Sprint(goodSeeds, awayAtStart), func(t *testing.T) {
				t.Parallel()
				virtual.Test(t, func(t *testing.T) {
					c, stale := newCluster(t), newCluster(t)
					var good, back []*Node
					for i := range goodSeeds {
						good = append(good, c.add(fmt.Sprint("good-", i), "origin,edge"))
					}
					ask := func() {
						if back == nil {
							back = stale.startBeside(good, "origin,edge", "edge")
						}
						for range 40 {
							for _, n := range back {
								c.expect(c.offer(n, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Unavailable)
								c.expect(c.offer(n, "/whip/cup/game"), http.StatusServiceUnavailable, signal.Unavailable)
							}
							time.Sleep(300 * time.Millisecond)
						}
					}
					if !awayAtStart {
						ask()
					}
					c.restartAround(good[0], ask)
					if ask(); goodSeeds > 1 {
						c.stays("the outvoted are not ready", 5*time.Second, func() bool { return back[0].state() != status.Ready && back[1].state() != status.Ready })
					}
					c.expect(c.do(http.MethodGet, back[0].self.URL+"/streams/cup", "", "Authorization", "Bearer cut.short"), http.StatusUnauthorized, signal.Unauthorized)
				})
			})
		}
	}
}

func TestTheMajorityRefusesABadTokenThoughASeedHasItsSecret(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, stale := newCluster(t), newCluster(t)
		serving := c.startBeside([]*Node{stale.add("odd", "origin,edge"), c.add("good", "origin,edge")}, "origin,edge")[0]
		c.eventually("it serves", func() bool { return serving.state() == status.Ready })
		for range 20 {
			c.expect(stale.offer(serving, "/whep/cup/game"), http.StatusUnauthorized, signal.Unauthorized)
			time.Sleep(time.Second)
		}
		c.expect(c.offer(serving, "/whep/cup/game"), http.StatusConflict, signal.NotLive)
	})
}
