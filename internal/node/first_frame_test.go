package node

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/sim/virtual"
)

func TestTheWaitForASenderIsNoSlowFirstFrame(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const wait = 3 * time.Second
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.publish(n, "cam1", 0)
		c.play(c.watch(n, "/whep/cup?streams=game,cam1"), wait)
		c.publish(n, "game", 0)
		c.eventually("the game's first frame has left", func() bool { return n.edge.Stats().FirstFrameP99 > 0 })
		if took := n.edge.Stats().FirstFrameP99; took >= wait {
			t.Errorf("it is said to have taken %v", took)
		}
	})
}

func TestAMoversWaitForTheNextKeyframeIsNoSlowFirstFrame(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, old := c.add("origin", "origin"), c.add("old", "edge")
		c.publish(origin, "game", 0)
		viewer := c.watch(old, "/whep/cup/game")
		next := c.add("next", "edge")
		c.play(viewer, 3*time.Second)
		old.Drain()
		c.play(viewer, 3*time.Second)
		if stats := next.edge.Stats(); stats.Viewers != 1 || stats.FirstFrameP99 > 200*time.Millisecond {
			t.Errorf("%d viewers, whose first frame is said to have taken %v", stats.Viewers, stats.FirstFrameP99)
		}
	})
}
