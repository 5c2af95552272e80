package node

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/packager"
)

// readOrders comes before the roles start, so that a packager records nothing that it was told not to.
func (n *Node) readOrders() (err error) {
	if n.savedOrders, err = replica.OpenOrBegin(n.plan.statePath("orders.log"), orders.Rules); err != nil {
		n.log.Warn("the operators' orders are copied anew from the other nodes", "error", err)
	}
	n.closeState(n.savedOrders.Close)
	return nil
}

func (n *Node) followOrders() *orders.Book {
	book := orders.Open(n.savedOrders, n.peers(), n.obey)
	n.runUntilClosed(book.Run)
	if n.packager != nil {
		n.runUntilClosed(func(ctx context.Context) {
			select {
			case <-ctx.Done():
			case <-n.packager.NeedsOrders(): // it has heard from the tree, so it has met the fleet
				book.CatchUp(ctx)
				n.packager.CaughtUp()
			}
		})
	}
	return book
}

// obey passes all orders on to the roles that the node has so far.
func (n *Node) obey(all []orders.Order) {
	priorities, recordings := map[media.StreamID]int{}, map[string]packager.Order{}
	for _, order := range all {
		if order.Stream == "" {
			recordings[order.Broadcast] = packager.Order{Record: order.Record, Withdrawn: order.Withdrawn, At: time.UnixMilli(order.Stamp)}
		} else if !order.Withdrawn {
			priorities[media.StreamID{Broadcast: order.Broadcast, Stream: order.Stream}] = order.Priority
		}
	}
	if n.origin != nil {
		n.origin.Choose(priorities)
	}
	if n.packager != nil {
		n.packager.Obey(recordings)
	}
}
