package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/ops/orders"
)

// drainWithin allows for two of the longest groups that an edge carries.
const drainWithin = 25 * time.Second

// relayWithin allows for a usual group and the longest that a move may take.
const relayWithin = 8 * time.Second

// countsWithin allows for a first call to a distant zone.
const countsWithin = 3 * time.Second

type drain struct {
	once       sync.Once
	begun      atomic.Bool
	handedOver atomic.Bool // other nodes have its counts, usage and orders, or none stays
	orders     *orders.Book
	life       context.Context // the node's
	done       chan struct{}
}

// Drain makes the node refuse new clients and hand over those that it has. The
// channel is closed once it is empty. Its front door goes on serving.
func (n *Node) Drain() <-chan struct{} {
	n.drain.once.Do(func() {
		if n.origin != nil {
			n.origin.Refuse()
		}
		if n.packager != nil {
			n.packager.Leave()
		}
		n.drain.begun.Store(true)
		n.log.Info("draining")
		go func() {
			defer close(n.drain.done)
			ctx, cancel := context.WithTimeout(context.Background(), drainWithin)
			defer cancel()
			n.voting.Permits.PrepareToLeave(mono.Now())
			var leaving sync.WaitGroup
			defer leaving.Wait()
			leaving.Go(func() { n.revocations.Leave(ctx) })
			if n.relay != nil {
				leaving.Go(func() { emptyRelay(ctx, n.relay.Sessions, n.door.AskToLeaveRelay) })
			}
			err := n.drainRoles(ctx)
			if n.packager != nil {
				err = errors.Join(err, n.packager.Drain(ctx))
			}
			if unsaved := n.handOver(); unsaved != nil {
				err = errors.Join(err, unsaved)
				go n.keepHandingOver()
			}
			n.voting.AwaitOthers(ctx)
			if n.edge != nil {
				n.endpoint.Linger(ctx)
			}
			if err != nil {
				n.log.Warn("the drain did not finish", "error", err)
				return
			}
			n.log.Info("drained")
		}()
	})
	return n.drain.done
}

// emptyRelay asks the relayed viewers to come through another door, and waits for those who can.
// To wait for stock players, who cannot, would only keep the node's edge away for longer.
func emptyRelay(ctx context.Context, sessions func() []string, askToLeave func(context.Context, string) bool) {
	ctx, cancel := context.WithTimeout(ctx, relayWithin)
	defer cancel()
	for {
		var asking sync.WaitGroup
		var leaves atomic.Bool
		for _, session := range sessions() {
			asking.Go(func() { leaves.CompareAndSwap(false, askToLeave(ctx, session)) })
		}
		if asking.Wait(); !leaves.Load() {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}

// handOver has a time of its own, since the roles may have used up that of the drain.
func (n *Node) handOver() error {
	ctx, cancel := context.WithTimeout(n.drain.life, countsWithin)
	defer cancel()
	var others sync.WaitGroup
	var ordersErr error
	others.Go(func() { n.signOffs.HandOver(ctx) })
	others.Go(func() { ordersErr = n.drain.orders.HandOver(ctx) })
	err := n.collector.HandOver(ctx)
	others.Wait()
	err = errors.Join(err, ordersErr)
	n.drain.handedOver.Store(err == nil)
	return err
}

// keepHandingOver goes on after the drain, since the node does not report itself as drained until it has succeeded.
func (n *Node) keepHandingOver() {
	for !n.drain.handedOver.Load() {
		select {
		case <-n.drain.life.Done():
			return
		case <-time.After(time.Second):
			_ = n.handOver() // the drain has logged why it fails
		}
	}
}

// drainRoles empties the edge first, because its viewers need the feed until they have moved.
func (n *Node) drainRoles(ctx context.Context) (err error) {
	if n.edge != nil {
		err = n.edge.Drain(ctx)
		n.leavePacts(ctx)
	}
	if n.origin != nil {
		if err = errors.Join(err, n.origin.Drain(ctx)); n.packager != nil {
			n.packager.AwaitEnds(ctx) // only this origin can tell of them
		}
	}
	defer n.fleet.SetDrained()
	if !n.plan.has(fleet.Origin) && !n.plan.has(fleet.Relay) {
		return err
	}
	// Children that hear a goodbye resume at another parent, from their last packet.
	return errors.Join(err, n.trees[0].Close())
}
