package node

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestADrainCountsNoViewerTwiceOrAsFrozen(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, _, next := c.add("origin", "origin"), c.add("old", "edge"), c.add("next", "edge")
		c.publish(origin, "game", 32*link.Kbit)
		for range 3 {
			c.watch(origin, "/whep/cup/game?edge=old")
		}
		testkit.Must(status.Client{URL: origin.adminURL()}.Drain(c.Context(), "old"))
		c.eventually("they have their next sessions", func() bool { return next.report().Viewers == 3 })
		for range 12 {
			time.Sleep(600 * time.Millisecond)
			if totals := c.survey(origin).Totals; totals.Viewers != 3 || totals.Frozen != 0 || totals.BelowBest[0] > 3 {
				t.Fatalf("the totals are %+v", totals)
			}
		}
		if got := c.survey(origin).Totals.BelowBest; got != [3]int{3} {
			t.Errorf("the viewers of a stream's only layer count as %v", got)
		}
	})
}

func TestANewNodesViewShowsANodeThatWasLostBefore(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("lost", "edge").Close()
		c.nodes = c.nodes[:1]
		c.eventually("it is given up", func() bool { return origin.fleet.View().IsAbsent("lost") })
		time.Sleep(40 * time.Second)
		nodes := c.survey(c.add("new", "edge")).Nodes
		if len(nodes) != 3 || !slices.ContainsFunc(nodes, func(n status.Node) bool { return n.Name == "lost" && n.State == status.Unreachable }) {
			t.Errorf("the view has %d nodes: %+v", len(nodes), nodes)
		}
	})
}
