package node

import (
	"fmt"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge"
)

// edgesFleet returns what the node's edge compares itself with.
func (n *Node) edgesFleet() edge.Fleet {
	return edge.Fleet{Name: n.plan.Name, Zone: n.plan.Zone, Edges: n.lowest().Edges(), Totals: n.lowest().OtherEdges()}
}

func standingWarnings(health signal.Health) []string {
	const advice = "check its link for loss, its MTU and its processor"
	switch health.Standing {
	case signal.Suspect:
		return []string{fmt.Sprintf("the video of %d of its %d viewers is late or lost, far more than at other edges, and they have yet to be moved: %s", health.Troubled, health.Watching, advice)}
	case signal.Degraded:
		return []string{"it is degraded: its viewers' video was late or lost far more than at other edges, so doors avoid it and it hands its sessions over: " + advice}
	case signal.Recovering, signal.OnTrial:
		return []string{"it was degraded, and takes viewers back by degrees"}
	}
	return nil
}

func (s series) standing(stats edge.Stats) {
	s.gauge("edge_degraded", "1 from when the edge's viewers fare clearly worse than those of its peers, until it has passed its trial.", oneIf(stats.Health.Standing != signal.Well))
	s.gauge("viewers_troubled", "Viewers whose video has lately been late or lost between the edge and them.", float64(stats.Health.Troubled))
	s.counter("rebalanced_viewers_total", "Viewers who were asked to move to their own zone, or to an edge that lacked its share.", uint64(stats.Rebalanced))
}
