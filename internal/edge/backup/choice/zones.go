package choice

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// This file lets sessions outlive their zone. That takes an origin and an edge outside it, and a node in a third zone,
// since two alone could not tell each other's loss from a cut. See journal/lost-zones.md.
// A zone of one edge and no origin needs none of this. Its loss is that edge's loss, and no sender can be cut off with it.

const (
	// arbitersPerZone leaves one beside the machine of a pact's edge.
	arbitersPerZone = 2
	// An edge calls the arbiters of zonesPerPing zones in each budget.PingInterval, besides those on its panels. So those calls do not grow with the fleet.
	zonesPerPing = 16
)

// zone is the nodes that can fail together.
type zone struct {
	name    string
	members []peer.Member // in the order in which they arbitrate, which is the same at every edge
	// arbiters are the first of them that are not down. Every edge stays connected to them, so any can claim a succession there at once.
	arbiters []*peer.Peer
}

// distant reports whether the zone is known to be too far for a backup, unless there is no nearer one.
func (z *zone) distant() bool {
	return !slices.ContainsFunc(z.arbiters, func(p *peer.Peer) bool { return untried(p) || p.RoundTrip <= budget.MaxRoundTrip })
}

func (c *Ring) zoneOf(name string) *zone {
	i, _ := slices.BinarySearchFunc(c.zones, name, func(z *zone, name string) int { return cmp.Compare(z.name, name) })
	return c.zones[i]
}

// setZones sorts the members into zones, and lists the edges of the others in the order of this one's followers.
func (c *Ring) setZones(members, followers []peer.Member) {
	c.zones, c.foreign = nil, nil
	c.alone = !c.Self.Origin && !slices.ContainsFunc(members, func(m peer.Member) bool { return m.Zone == c.Self.Zone && (m.Edge || m.Origin) })
	for _, m := range slices.SortedFunc(slices.Values(members), func(a, b peer.Member) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), arbiterRank(a)-arbiterRank(b), cmp.Compare(a.Name, b.Name))
	}) {
		if len(c.zones) == 0 || c.zones[len(c.zones)-1].name != m.Zone {
			c.zones = append(c.zones, &zone{name: m.Zone})
		}
		z := c.zones[len(c.zones)-1]
		z.members = append(z.members, m)
	}
	others := len(c.zones) - rank(slices.ContainsFunc(c.zones, func(z *zone) bool { return z.name == c.Self.Zone }))
	if c.ZoneOnly || c.alone || others < 2 || !slices.ContainsFunc(members, func(m peer.Member) bool { return m.Origin && m.Zone != c.Self.Zone }) {
		c.zones = nil
		return
	}
	c.foreign = slices.DeleteFunc(slices.Clone(followers), func(m peer.Member) bool { return m.Zone == c.Self.Zone })
}

// MissesZone implements Policy.
func (c *Ring) MissesZone() bool {
	return slices.ContainsFunc(c.zones, func(z *zone) bool {
		edges := 0
		for _, m := range z.members {
			edges += rank(m.Edge)
		}
		return edges > 1 && len(z.arbiters) == 0 && z.name != c.Self.Zone && c.Peers.Find(z.members[0].Name).Silent()
	})
}

// Alone implements Policy.
func (c *Ring) Alone() bool { return c.alone }

func arbiterRank(m peer.Member) int { return rank(m.Absent, !m.Origin, !m.Relay, m.Edge) }

// listZones lists each zone's arbiters, and the edges in other zones from which new sessions get their second backups.
func (c *Ring) listZones() {
	alive, interval := 0, min(budget.PingInterval*time.Duration(len(c.zones))/zonesPerPing, budget.LongestPingInterval)
	for _, z := range c.zones {
		z.arbiters = z.arbiters[:0]
		for _, m := range z.members[:min(len(z.members), searchFactor*arbitersPerZone)] {
			if len(z.arbiters) == arbitersPerZone {
				break
			}
			if p := c.Peers.Reserve(m.Name, interval); p.Health != peer.Down {
				z.arbiters = append(z.arbiters, p)
			}
		}
		alive += rank(z.name != c.Self.Zone && len(z.arbiters) > 0)
	}
	if c.abroad = c.abroad[:0]; alive >= 2 && !c.listAbroad(false) {
		c.listAbroad(true)
	}
}

// listAbroad adds edges of the near zones or of the distant ones, and reports whether one has room. It looks past those that are unfit or full.
func (c *Ring) listAbroad(distant bool) bool {
	wanted, tried, roomy := max(c.spread/2, minSpread), 0, 0
	for _, m := range c.foreign {
		if roomy == wanted || tried == searchFactor*wanted {
			break
		}
		if z := c.zoneOf(m.Zone); len(z.arbiters) > 0 && z.distant() == distant {
			p := c.Peers.Need(m.Name)
			c.abroad, tried, roomy = append(c.abroad, p), tried+1, roomy+rank(untried(p) || p.Fit() && p.Condition.Room > 0)
		}
	}
	return roomy > 0
}

// AwaitsZones implements Policy.
func (c *Ring) AwaitsZones() bool {
	return slices.ContainsFunc(c.abroad, untried) && !slices.ContainsFunc(c.abroad, func(p *peer.Peer) bool { return p.Health == peer.Up })
}

// zonePanel returns a panel of which a majority outlives any one zone, for a backup in another zone, or nil if there is none. It has
// a node each from the two edges' zones and from the nearest third. If either of the former has none to spare, the third decides alone.
func (c *Ring) zonePanel(backup *peer.Peer, without []string) []message.Arbiter {
	if !backup.CoversZone() {
		return nil
	}
	var voters []*peer.Peer
	var third *peer.Peer
	for _, z := range c.zones {
		var best *peer.Peer
		for _, p := range z.arbiters {
			if p != backup && p.Health == peer.Up && p.Listed && !slices.Contains(without, p.Name) &&
				(best == nil || best.Member.Machine == c.Self.Machine || best.Member.Machine == backup.Member.Machine) {
				best = p
			}
		}
		switch {
		case best == nil:
		case z.name == c.Self.Zone || z.name == backup.Member.Zone:
			voters = append(voters, best)
		case third == nil || best.RoundTrip < third.RoundTrip:
			third = best
		}
	}
	if third == nil {
		return nil
	}
	if len(voters) < 2 {
		voters = nil
	}
	return panelOf(append(voters, third), nil)
}
