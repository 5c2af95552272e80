package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

// A viewer's history and a broadcast's quality stay where they were counted, and are gathered only when somebody asks.
// Any node may have some, since doors take the reports of players without a session.
const (
	staysCall   rpc.Method[SessionQuery, []audience.Stay] = "stays"
	inheritCall rpc.Method[[]audience.Stay, struct{}]     = "stays-hand-over"
	groupsCall  rpc.Method[string, []audience.Group]      = "audience-groups"

	staysPerCall = 500
)

func (c *Collector) serveHistory() {
	staysCall.Handle(c.others.Calls, func(ctx context.Context, query SessionQuery) ([]audience.Stay, error) {
		ctx, cancel := context.WithTimeout(ctx, inspectWithin)
		defer cancel()
		return c.register.Stays(ctx, query.matches), nil
	})
	inheritCall.Handle(c.others.Calls, func(_ context.Context, stays []audience.Stay) (struct{}, error) {
		c.register.Inherit(stays)
		return struct{}{}, nil
	})
	groupsCall.Handle(c.others.Calls, func(_ context.Context, broadcast string) ([]audience.Group, error) {
		return c.register.Groups(broadcast), nil
	})
}

// History returns the latest sessions of a holder, whether or not they have ended.
func (c *Collector) History(ctx context.Context, query SessionQuery) status.History {
	replies, unreached := peers.GatherCall(ctx, c.others, staysCall, query)
	stories := audience.Tell(slices.Concat(slices.Collect(maps.Values(replies))...))
	return status.History{Sessions: stories[:min(len(stories), query.Limit)], Unreached: unreached}
}

// handOverStays leaves the troubled ones with the first of some nodes that takes them, since an edge is often stopped as soon as its event is over.
func (c *Collector) handOverStays(ctx context.Context, heirs []string) {
	for stays := range slices.Chunk(c.register.TroubledStays(), staysPerCall) {
		for len(heirs) > 0 && len(peers.Call(ctx, c.others, heirs[:1], inheritCall, stays)) == 0 {
			heirs = heirs[1:]
		}
	}
}

// Quality returns how a broadcast's viewers have fared at the nodes that are running, by zone and kind of device.
func (c *Collector) Quality(ctx context.Context, broadcast string) status.Quality {
	replies, unreached := peers.GatherCall(ctx, c.others, groupsCall, broadcast)
	quality := status.Quality{Groups: []audience.Group{}, Unreached: unreached}
	order := func(a, b audience.Group) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Device, b.Device))
	}
	for node, groups := range replies {
		member, _ := c.others.Members().Find(node)
		for _, group := range groups {
			group.Zone = member.Zone
			if i, found := slices.BinarySearchFunc(quality.Groups, group, order); found {
				quality.Groups[i].Add(group)
			} else {
				quality.Groups = slices.Insert(quality.Groups, i, group)
			}
		}
	}
	return quality
}
