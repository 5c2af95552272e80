package node

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
)

const (
	// tetheredEdges is enough for some to be on the other side of any large cut. One there keeps the doubt alive.
	tetheredEdges = 8
	tetherEvery   = time.Second
)

// witness is a fleet.Witness.
type witness struct{ node *Node }

func (w witness) Met(member fleet.Member) bool {
	ever, _ := w.node.calls.Tethered(w.node.callAddress(member).String())
	return ever
}

func (w witness) MayRun(member fleet.Member) bool {
	_, unclosed := w.node.calls.Tethered(w.node.callAddress(member).String())
	return unclosed
}

// keepTethers ties the node to those whose stopping would end its doubts about a split, until it closes: every origin, some edges, and an origin's voters.
func (n *Node) keepTethers() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		var view *fleet.View
		var names []string
		for ticks, seed := time.Tick(tetherEvery), maphash.MakeSeed(); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if latest := n.fleet.View(); latest != view {
				view, names = latest, n.tethered(latest, seed)
			}
			n.calls.Tether(ctx, names)
		}
	}()
	return nil
}

func (n *Node) tethered(view *fleet.View, seed maphash.Seed) (names []string) {
	others := func(role fleet.Role) []fleet.Member {
		return slices.DeleteFunc(slices.Clone(view.WithRole(role)), func(m fleet.Member) bool { return m.Name == n.plan.Name || m.Drained })
	}
	edges := others(fleet.Edge)
	slices.SortFunc(edges, func(a, b fleet.Member) int {
		return cmp.Compare(maphash.String(seed, a.Name), maphash.String(seed, b.Name))
	})
	for _, member := range append(others(fleet.Origin), edges[:min(len(edges), tetheredEdges)]...) {
		names = append(names, member.Name)
	}
	for _, voter := range n.fleet.Voters() {
		if member, listed := view.Find(voter.Name); n.plan.has(fleet.Origin) && listed && !member.Drained && !voter.Self && !slices.Contains(names, voter.Name) {
			names = append(names, voter.Name)
		}
	}
	return names
}
