package node

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/sim/virtual"
)

// figuresAt returns the figures of the broadcast "cup", once an origin has some.
func (c *cluster) figuresAt(n *Node) (figures audience.Broadcast) {
	c.eventually("an origin has counted", func() bool {
		count, err := n.collector.Fleet(c.Context(), audience.Query{Broadcast: "cup"})
		if len(count.Broadcasts) > 0 {
			figures = count.Broadcasts[0]
		}
		return err == nil
	})
	return figures
}

// comeAndGo has some viewers watch for five seconds.
func (c *cluster) comeAndGo(door *Node, path string, count int) {
	viewers := make([]*client.Viewer, count)
	for i := range viewers {
		viewers[i] = c.watch(door, path)
	}
	time.Sleep(5 * time.Second)
	for _, viewer := range viewers {
		viewer.Close()
	}
	time.Sleep(3 * time.Second)
}

// retire drains a node and stops it.
func (c *cluster) retire(n *Node) {
	<-n.Drain()
	n.Close()
	c.nodes = slices.DeleteFunc(c.nodes, func(other *Node) bool { return other == n })
}

func TestTheTotalsOutlastARollingRestart(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, two, edge := c.add("one", "origin"), c.add("two", "origin"), c.add("edge", "edge")
		sender := c.publish(one, "game", 0)
		c.comeAndGo(edge, "/whep/cup/game", 3)
		sender.Close()
		before := c.figuresAt(edge).Sessions
		c.retire(edge)
		edge = c.add("edge", "edge")
		for _, n := range []*Node{one, two} {
			c.retire(n)
			c.add(n.plan.Name, "origin")
		}
		time.Sleep(5 * time.Second)
		if after := c.figuresAt(edge).Sessions; after != 3 {
			t.Errorf("%d sessions have become %d", before, after)
		}
	})
}

func TestTheTotalsDoNotFallToThoseOfAnOriginThatMissedAnEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.add("one", "origin", func(config *Config) { config.CallVia = map[string]string{"edge": c.void()} })
		two, edge := c.add("two", "origin"), c.add("edge", "edge")
		c.publish(two, "game", 0)
		time.Sleep(5 * time.Second)
		c.comeAndGo(edge, "/whep/cup/game", 3)
		before := c.figuresAt(two).Sessions
		c.retire(edge)
		time.Sleep(5 * time.Second)
		if after := c.figuresAt(two).Sessions; after != 3 {
			t.Errorf("%d sessions have become %d", before, after)
		}
	})
}

func TestADrainedEdgesLastSessionsAreCounted(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, edge := c.add("origin", "origin"), c.add("edge", "edge")
		c.publish(origin, "game", 0)
		first := c.watch(edge, "/whep/cup/game")
		c.eventually("a round has just counted the first", func() bool { return c.figuresAt(origin).Sessions == 1 })
		first.Close()
		for range 3 {
			c.watch(edge, "/whep/cup/game").Close()
		}
		c.retire(edge)
		time.Sleep(5 * time.Second)
		if got := c.figuresAt(origin).Sessions; got != 4 {
			t.Errorf("4 sessions are counted as %d", got)
		}
	})
}

func TestTwoEdgesOfOneNameAreEachCountedOnce(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, first := c.add("origin", "origin"), c.add("edge", "edge")
		second := c.add("edge", "edge")
		c.publish(origin, "game", 0)
		for _, member := range origin.fleet.View().Alive {
			if member.Name != "origin" {
				c.comeAndGo(origin, "/whep/cup/game?edge="+member.Name, 1)
			}
		}
		before := c.figuresAt(origin).Sessions
		c.retire(first)
		time.Sleep(ample)
		if after := c.figuresAt(second).Sessions; after != 2 {
			t.Errorf("%d sessions have become %d", before, after)
		}
	})
}

func TestARestartedOriginGetsAnIdleBroadcastsTotalsFromItsEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, edge := c.add("origin", "origin"), c.add("edge", "edge")
		sender := c.publish(origin, "game", 0)
		c.comeAndGo(edge, "/whep/cup/game", 3)
		sender.Close()
		time.Sleep(11 * time.Minute)
		before := c.figuresAt(edge)
		c.retire(origin)
		c.add("origin", "origin")
		time.Sleep(5 * time.Second)
		if after := c.figuresAt(edge); after.Sessions != 3 || after.WatchSeconds != before.WatchSeconds || after.Since.After(before.Since) {
			t.Errorf("%+v has become %+v", before, after)
		}
	})
}

func TestAnOriginThatIsReadyHasTheTotals(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, edge := c.add("one", "origin"), c.add("edge", "edge")
		c.publish(one, "game", 0)
		c.comeAndGo(edge, "/whep/cup/game", 3)
		two := c.add("two", "origin")
		one.Close()
		time.Sleep(5 * time.Second)
		if got := c.figuresAt(two); got.Peak != 3 {
			t.Errorf("a peak of 3 has become %d", got.Peak)
		}
	})
}

func TestThePeakOutlastsARestartOfTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*cluster, *Node){
		"drained": (*cluster).retire,
		"killed": func(c *cluster, n *Node) {
			time.Sleep(3 * time.Second)
			n.Close()
			c.nodes = slices.DeleteFunc(c.nodes, func(other *Node) bool { return other == n })
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin, edge := c.add("origin", "origin"), c.add("edge", "edge")
				c.publish(origin, "game", 0)
				viewers := []*client.Viewer{c.watch(edge, "/whep/cup/game"), c.watch(edge, "/whep/cup/game")}
				c.eventually("both are counted", func() bool { return c.figuresAt(edge).Peak == len(viewers) })
				for _, viewer := range viewers {
					viewer.Close()
				}
				stop(c, origin)
				c.add("origin", "origin")
				time.Sleep(5 * time.Second)
				if got := c.figuresAt(edge).Peak; got != len(viewers) {
					t.Errorf("a peak of %d has become %d", len(viewers), got)
				}
			})
		})
	}
}

// replaceBothKeepers has the only origin die, and the first edge drain, which has the only other copy of the totals. Both then start again.
func replaceBothKeepers(t *testing.T, stop func(kill, drain func())) {
	c := newCluster(t)
	origin, first, second := c.add("origin", "origin"), c.add("edge-1", "edge"), c.add("edge-2", "edge")
	c.publish(origin, "game", 0)
	c.comeAndGo(first, "/whep/cup/game?edge=edge-1", 3)
	stop(origin.Close, func() { c.retire(first) })
	config := localConfig("edge-1", "edge")
	config.Join = []string{second.fleet.Addr()}
	c.nodes = []*Node{second, c.start(config)}
	c.add("origin", "origin")
	time.Sleep(5 * time.Second)
	if got := c.figuresAt(second); got.Sessions != 3 || got.Peak != 3 {
		t.Errorf("3 sessions have become %d, and their peak %d", got.Sessions, got.Peak)
	}
}

func TestTheTotalsOutlastADrainWhileTheOnlyOriginIsDown(t *testing.T) {
	t.Parallel()
	for _, downFor := range []time.Duration{0, 30 * time.Second} {
		t.Run(downFor.String(), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				replaceBothKeepers(t, func(kill, drain func()) { kill(); time.Sleep(downFor); drain() })
			})
		})
	}
}

func TestTheTotalsOutlastTheOnlyOriginsDeathJustAfterADrain(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) { replaceBothKeepers(t, func(kill, drain func()) { drain(); kill() }) })
}
