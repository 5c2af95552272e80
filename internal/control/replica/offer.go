package replica

import (
	"context"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// offer tells another node what the caller's Set is like.
type offer struct {
	From   string
	Digest uint64
}

// Offered is a Shared whose holders see to it that others catch up. While a Set is empty, that takes no calls.
type Offered[R any] struct {
	*Shared[R]
	offer rpc.Method[offer, bool]
}

// ShareAndOffer is Share for a Set that its node will also Offer.
func ShareAndOffer[R any](set *Set[R], p peers.Peers, name string, changed func([]R)) *Offered[R] {
	o := &Offered[R]{Share(set, p, name, changed), rpc.Method[offer, bool](name + "-offer")}
	o.offer.Handle(p.Calls, func(ctx context.Context, theirs offer) (kept bool, _ error) {
		return (theirs.Digest == o.Version().Digest || o.Pull(ctx, theirs.From)) && o.Save() == nil, nil
	})
	return o
}

// Offer has some nodes pull from this one if their Sets differ. For each that answers, it returns whether that one has saved all.
func (o *Offered[R]) Offer(ctx context.Context, nodes []string) (kept map[string]bool) {
	if o.Empty() {
		return nil
	}
	return peers.Call(ctx, o.peers, nodes, o.offer, offer{o.peers.Name, o.Version().Digest})
}

// PullAll pulls from some nodes side by side, and returns those that it has not read to the end.
func (s *Shared[R]) PullAll(ctx context.Context, nodes []string) (silent []string) {
	answered := make([]chan bool, len(nodes))
	for i, node := range nodes {
		answered[i] = make(chan bool, 1)
		go func() { answered[i] <- node == s.peers.Name || s.Pull(ctx, node) }()
	}
	silent = []string{}
	for i, node := range nodes {
		if !<-answered[i] {
			silent = append(silent, node)
		}
	}
	return silent
}
