package node

import (
	"cmp"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/ops/hostcheck"
)

// askCard learns whether an edge's network card has UDP segmentation. A card that cannot be asked is taken to have it.
func (n *Node) askCard() error {
	if !n.plan.has(fleet.Edge) || n.machine.Host.Simulated != nil {
		return nil
	}
	card, err := hostcheck.FindCard(n.plan.announce)
	if n.card = card; err != nil {
		n.log.Warn("the network card could not be asked whether it has UDP segmentation", "error", err)
	}
	return nil
}

// seatsFor returns the seats of the node's edge, if that has so many shards.
func (n *Node) seatsFor(shards int) int {
	unsegmented := n.plan.Unsegmented || n.card.Unsegmented
	if n.rings != nil {
		unsegmented = !n.rings.ZeroCopy()
	}
	seats := edge.DefaultSeats(shards, unsegmented)
	if n.plan.lowersWhenFull() { // a viewer of the lowest layers costs about half as much
		seats *= 2
	}
	return cmp.Or(n.plan.Seats, seats)
}

// reportCard is the card's part of the host check. An operator who has chosen the seats gets no warning, since few cards can be changed.
func (n *Node) reportCard() {
	if n.edge == nil {
		return
	}
	n.log.Info("host check", "card", n.card.String(), "seats", n.Seats())
	if n.rings != nil {
		n.advice = append(n.advice, n.rings.Advice()...)
	} else if n.plan.Seats == 0 {
		n.advice = append(n.advice, n.card.Advice(n.Seats())...)
	}
}
