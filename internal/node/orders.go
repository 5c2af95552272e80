package node

import (
	"context"
	"os"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/packager"
)

// readOrders comes before the roles start, so that a packager records nothing that it was told not to.
func (n *Node) readOrders() (err error) {
	if n.savedOrders, err = orders.OpenSaved(n.plan.statePath("orders.log"), n.plan.statePath("order-history.log")); err != nil {
		n.log.Warn("the operators' orders are copied anew from the other nodes", "error", err)
	}
	if _, err := os.Stat(n.plan.statePath("orders.log")); err != nil { // later, an old order could outlast its withdrawal
		n.adoptSiblings("orders.log", n.savedOrders.Adopt)
	}
	n.closeState(n.savedOrders.Close)
	return nil
}

func (n *Node) followOrders() *orders.Book {
	book := orders.Open(n.savedOrders, n.peers(), n.obey)
	n.runUntilClosed(book.Run)
	n.drain.orders, n.drain.life = book, n.life()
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
func (n *Node) obey() {
	priorities, recordings := map[media.StreamID]int{}, map[string][]packager.Order{}
	for _, order := range n.savedOrders.All() {
		if order.Stream == "" {
			for _, change := range n.savedOrders.Changes(order) {
				recordings[order.Broadcast] = append(recordings[order.Broadcast], packager.Order{Record: change.Record, Withdrawn: change.Withdrawn, At: time.UnixMilli(change.Stamp)})
			}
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
