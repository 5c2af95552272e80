// Package tether keeps a node connected to those whose stopping would end its doubts about a split.
package tether

import (
	"cmp"
	"context"
	"hash/maphash"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
)

const (
	// tetheredEdges is enough for some to be on the other side of any large cut. One there keeps the doubt alive.
	tetheredEdges = 8
	tetherEvery   = time.Second
)

// Witness is a fleet.Witness that goes by the node's tethers.
type Witness struct {
	Calls   *rpc.Endpoint
	Address func(fleet.Member) netip.AddrPort // at which a member is called
}

// Met reports whether the node has ever been tied to the member.
func (w Witness) Met(member fleet.Member) bool {
	ever, _ := w.Calls.Tethered(w.Address(member).String())
	return ever
}

// MayRun reports whether the member has yet to close that connection.
func (w Witness) MayRun(member fleet.Member) bool {
	_, unclosed := w.Calls.Tethered(w.Address(member).String())
	return unclosed
}

// Keep ties a node to every origin, some edges, and an origin's voters, until the context ends.
func Keep(ctx context.Context, self fleet.Member, members *fleet.Fleet, calls *rpc.Endpoint) {
	var view *fleet.View
	var names []string
	for ticks, seed := time.Tick(tetherEvery), maphash.MakeSeed(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if latest := members.View(); latest != view {
			view, names = latest, tethered(self, latest, members.Voters(), seed)
		}
		calls.Tether(ctx, names)
	}
}

func tethered(self fleet.Member, view *fleet.View, voters fleet.Voters, seed maphash.Seed) (names []string) {
	others := func(role fleet.Role) []fleet.Member {
		return slices.DeleteFunc(slices.Clone(view.WithRole(role)), func(m fleet.Member) bool { return m.Name == self.Name || m.Drained })
	}
	edges := others(fleet.Edge)
	slices.SortFunc(edges, func(a, b fleet.Member) int {
		return cmp.Compare(maphash.String(seed, a.Name), maphash.String(seed, b.Name))
	})
	for _, member := range append(others(fleet.Origin), edges[:min(len(edges), tetheredEdges)]...) {
		names = append(names, member.Name)
	}
	for _, voter := range voters {
		if member, listed := view.Find(voter.Name); self.Has(fleet.Origin) && listed && !member.Drained && !voter.Self && !slices.Contains(names, voter.Name) {
			names = append(names, voter.Name)
		}
	}
	return names
}
