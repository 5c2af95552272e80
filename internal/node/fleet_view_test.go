package node

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestADrainCountsNoViewerTwiceOrAsFrozen(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, old, next := c.add("origin", "origin"), c.add("old", "edge"), c.add("next", "edge")
		c.publish(origin, "game", 32*link.Kbit)
		for range 3 {
			c.watch(origin, "/whep/cup/game?edge=old")
		}
		old.Drain()
		overlapped := false
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			reports := []status.Node{old.report(), next.report()}
			overlapped = overlapped || reports[0].Viewers+reports[1].Viewers > 3
			if totals := status.Sum(time.Now(), "", reports).Totals; totals.Viewers > 3 || totals.BelowBest[0] > 3 {
				t.Fatalf("the totals are %+v", totals)
			}
		}
		if viewers := c.survey(origin).Totals.Viewers; !overlapped || viewers != 3 {
			t.Errorf("%d viewers are left; their sessions overlapped: %v", viewers, overlapped)
		}
		if got := c.survey(origin).Totals.BelowBest; got != [3]int{3} {
			t.Errorf("the viewers of a stream's only layer count as %v", got)
		}

		next.Drain() // with nowhere to go, they keep its audio for some seconds after their video has ended
		time.Sleep(4 * time.Second)
		if report := next.report(); report.Leaving != 3 || report.Frozen != 0 {
			t.Errorf("the audience is %+v", report.Audience)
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
