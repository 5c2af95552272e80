// Package orders keeps what operators have asked of streams while the fleet runs: which sender is to be on air, and what is recorded.
//
// An order is a wanted state. Origins and packagers keep all orders on disk, and every holder offers them to those nodes again and again.
// So a node that was cut off or has lost its disk catches up. Of two orders about one thing the later holds. See journal/api.md.
package orders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// offerEvery is well within the time for which a returning sender must be steady before it takes its stream back.
	offerEvery = 2 * time.Second
	// withdrawnLife is how long a node may be away, and not bring back an order that was withdrawn.
	withdrawnLife = 30 * 24 * time.Hour
	maxOrders     = 10_000
	// trustees is how many other nodes a drain leaves the orders with, if no origin or packager takes them.
	trustees = 2
)

// Subject is what an order is about: a stream's senders, or without a Stream the recording of a broadcast.
type Subject struct {
	Broadcast string `json:"broadcast"`
	Stream    string `json:"stream,omitempty"`
}

func (s Subject) key() string { return s.Broadcast + "/" + s.Stream }

// Order is the latest word on a Subject.
type Order struct {
	Subject
	Priority  int  `json:"priority,omitempty"` // of the sender that is to be on air
	Record    bool `json:"record,omitempty"`
	Withdrawn bool `json:"withdrawn,omitempty"` // priorities or flags decide again

	Stamp int64  `json:"stamp"` // milliseconds since 1970, and above that of any order which its node had heard of
	By    string `json:"by"`    // that node
}

var rules = replica.Rules[Order]{
	Key: Order.key,
	Merge: func(a, b Order) Order {
		if cmp.Or(cmp.Compare(a.Stamp, b.Stamp), strings.Compare(fmt.Sprint(a), fmt.Sprint(b))) < 0 {
			return b
		}
		return a
	},
	Expires: func(o Order) (at time.Time) {
		if o.Withdrawn {
			at = time.UnixMilli(o.Stamp).Add(withdrawnLife)
		}
		return at
	},
}

// Book is one node's copy of the orders.
type Book struct {
	peers   peers.Peers
	set     *replica.Offered[Order]
	history *replica.Offered[History]
	obey    func()

	obeying sync.Mutex // so that the last call of obey has the latest orders
	giving  sync.Mutex
}

// Open makes the node answer for its orders. It calls obey now and whenever they change. That must ask for the Changes of each about a recording.
func Open(saved Saved, p peers.Peers, obey func()) *Book {
	b := &Book{peers: p, obey: obey}
	b.set = replica.ShareAndOffer(saved.Set, p, "orders", func([]Order) { b.changed() })
	b.history = replica.ShareAndOffer(saved.history, p, "order-history", func([]History) { b.changed() })
	b.changed()
	return b
}

func (b *Book) changed() {
	b.obeying.Lock()
	defer b.obeying.Unlock()
	b.obey()
}

// offer has some nodes take and save the orders and their history. It returns which have the orders, since a node of release 0.8.0 keeps no history.
func (b *Book) offer(ctx context.Context, nodes []string) (kept map[string]bool) {
	var history sync.WaitGroup
	defer history.Wait()
	history.Go(func() { b.history.Offer(ctx, nodes) })
	return b.set.Offer(ctx, nodes)
}

// keepers names the nodes that may have to obey.
func (b *Book) keepers() []string { return b.peers.Running(fleet.Origin, fleet.Packager) }

// Run offers the node's orders to the others, until the context ends.
func (b *Book) Run(ctx context.Context) {
	for ticks := time.Tick(offerEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !b.set.Empty() {
			b.offer(ctx, b.keepers())
			_, _ = b.set.Save(), b.history.Save() // the next pass tries again
		}
	}
}

// CatchUp obeys the latest orders of all the origins and packagers that answer. It takes at most one call's timeout for those that do not.
func (b *Book) CatchUp(ctx context.Context) {
	var history sync.WaitGroup
	history.Go(func() { b.history.PullAll(ctx, b.keepers()) })
	b.set.PullAll(ctx, b.keepers())
	history.Wait()
	b.changed() // another call may have merged them, and not yet have obeyed
}

// HandOver fails unless a node that stays has saved the orders, or none stays. Any node will do, since every holder offers them.
func (b *Book) HandOver(ctx context.Context) error {
	var heirs, others []string
	for _, member := range b.peers.Members().Alive {
		switch {
		case member.Drained || member.Name == b.peers.Name:
		case member.Has(fleet.Origin) || member.Has(fleet.Packager):
			heirs = append(heirs, member.Name)
		case len(others) < trustees:
			others = append(others, member.Name)
		}
	}
	if b.set.Empty() || len(heirs)+len(others) == 0 {
		return nil
	}
	for _, nodes := range [][]string{heirs, others} {
		if slices.Contains(slices.Collect(maps.Values(b.offer(ctx, nodes))), true) {
			return nil
		}
	}
	return errors.New("no other node has saved the operators' orders")
}

// Read returns the order about a subject, which is a withdrawn one if there is none, and the nodes that may know of a later one.
func (b *Book) Read(ctx context.Context, subject Subject) (order Order, unreached []string) {
	unreached = b.peers.Gather(ctx, func(keepers []string) []string { return b.set.PullAll(ctx, peers.Union(keepers, b.peers.LiveVoters())) }, fleet.Origin, fleet.Packager)
	order, found := b.set.Get(subject.key())
	order.Withdrawn = order.Withdrawn || !found
	return order, unreached
}

// Give returns once an order is in force and saved at all of some nodes. It changes nothing if one of those is silent from the start.
// It returns the other nodes that should have the order, and do not yet.
func (b *Book) Give(ctx context.Context, order Order, needed []string) (unreached []string, err error) {
	among := func(silent []string) string {
		return strings.Join(slices.DeleteFunc(slices.Clone(needed), func(node string) bool { return !slices.Contains(silent, node) }), ", ")
	}
	_, unreached = b.Read(ctx, order.Subject)
	if silent := among(unreached); silent != "" {
		return nil, signal.Refuse(signal.Unavailable, "nothing was changed, because these nodes do not answer: %.200s", silent)
	}
	if err := b.stamp(ctx, order); err != nil {
		return nil, err
	}
	heard := slices.DeleteFunc(peers.Union(b.keepers(), b.peers.LiveVoters()), func(node string) bool { return slices.Contains(unreached, node) })
	kept := b.offer(ctx, heard)
	unreached = slices.DeleteFunc(peers.Union(unreached, heard, b.keepers()), func(node string) bool { return kept[node] })
	if among(unreached) != "" || !slices.ContainsFunc(b.keepers(), func(node string) bool { return kept[node] }) {
		return nil, signal.Refuse(signal.Unavailable, "the order may be in force, but these nodes have not saved it, so send it again: %.200s", strings.Join(unreached, ", "))
	}
	return unreached, nil
}

// stamp makes an order the latest in the node's own copy.
func (b *Book) stamp(ctx context.Context, order Order) error {
	b.giving.Lock()
	defer b.giving.Unlock()
	last, known := b.set.Get(order.key())
	if ctx.Err() != nil { // its client has given up, and may have sent a later one
		return ctx.Err()
	} else if !known && !order.Withdrawn && b.set.Version().Records >= maxOrders {
		return signal.Refuse(signal.TooLarge, "nothing was changed, because the fleet has its limit of %d orders; one that is withdrawn counts for 30 days", maxOrders)
	}
	order.Stamp, order.By = max(time.Now().UnixMilli(), last.Stamp+1), b.peers.Name
	b.set.Merge(order)
	b.changed()
	return nil
}
