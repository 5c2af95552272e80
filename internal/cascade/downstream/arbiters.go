package downstream

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
)

// A busy origin or relay looks like a dead one. The remedies for a death are that edges feed from the origins, and follow
// every stream in the arbiters' place. With many streams, that work would keep the nodes busy for good.

// reviewArbiters decides which children an origin has follow every stream.
func (d *Children) reviewArbiters(now mono.Time) {
	switch {
	case d.self.Tier != topology.Origin || slices.ContainsFunc(d.all, func(c *child) bool { return c.arbiter && c.inTouch(now) }):
		d.drafted = 0
	case d.leavesEdgesToRelays(now):
		d.drafted = topology.Relay
	default:
		d.drafted = topology.Edge
	}
}

func (d *Children) mustArbitrate(c *child) bool { return d.drafted != 0 && c.tier <= d.drafted }

// leavesEdgesToRelays reports whether the node is an origin in a fleet with very many streams, and may count on a relay.
// Links lapse while it is overworked, so it then gives the relays time to dial again.
func (d *Children) leavesEdgesToRelays(now mono.Time) bool {
	silence := now.Sub(d.relayHeardAt)
	return d.self.Tier == topology.Origin && d.feeds.Selective() && len(d.feeds.Catalog.Records()) >= hop.VeryManyStreams &&
		(silence < childTimeout || silence < strayPatience && d.overworked(now))
}

func (d *Children) overworked(now mono.Time) bool {
	return d.work.busy >= fullShare || d.port.Lateness.Recovering(now)
}
