package choice

import (
	"slices"

	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// This file chooses a pact's arbiters. Origins and relays vote, because an edge that reaches none of them has nothing to send,
// and because operators stop edges by the dozen. Other nodes only break ties. journal/session-ownership.md compares the choices.

// A panel has at most maxVoters ordinary voters. With fewer than fewVoters, it also gets up to maxTieBreakers.
const fewVoters, maxVoters, maxTieBreakers = 3, 5, 4

// tier sorts nodes for a panel.
type tier int

const (
	originTier tier = iota
	relayTier
	otherTier
	tiers
)

func tierOf(m peer.Member) tier {
	switch {
	case m.Origin:
		return originTier
	case m.Relay:
		return relayTier
	}
	return otherTier
}

// listArbiters lists a few nodes of each tier, from which pacts get their panels. It looks past those that do not answer.
func (c *Ring) listArbiters() {
	c.arbiters = c.arbiters[:0]
	wanted := [tiers]int{maxVoters/2 + 1, maxVoters/2 + 1, maxTieBreakers + 1} // one of each may be the pact's backup
	var tried, found [tiers]int
	for _, m := range c.ordered {
		t := tierOf(m)
		if found[t] == wanted[t] || tried[t] == searchFactor*wanted[t] {
			continue
		}
		p := c.Peers.Need(m.Name)
		c.arbiters, tried[t], found[t] = append(c.arbiters, p), tried[t]+1, found[t]+rank(p.Health != peer.Down)
	}
}

// failsWith reports whether the loss of one machine or one zone would take a node together with one edge of a pact, and spare the other.
func failsWith(m, edge, other peer.Member) bool {
	return m.Machine == edge.Machine && m.Machine != other.Machine || m.Zone == edge.Zone && m.Zone != other.Zone
}

// Arbiters implements Policy. It leaves out the nodes that the backup cannot call, if only that lets the backup win.
func (c *Ring) Arbiters(backup *peer.Peer) []message.Arbiter {
	panel := c.panelWithout(backup, nil)
	if len(backup.Unheard) > 0 {
		if heard := c.panelWithout(backup, backup.Unheard); c.chances(backup, heard) > c.chances(backup, panel) {
			return heard
		}
	}
	return panel
}

// chances orders panels by whether the backup could win them, and do so without this zone.
func (c *Ring) chances(backup *peer.Peer, arbiters []message.Arbiter) int {
	return rank(backup.CouldWin(arbiters), c.Peers.CouldWinAlone(backup, arbiters, backup.Unheard))
}

// panelWithout returns a panel that has none of the named nodes. It is empty if every other node could fail together with the backup
// while the owner still has a feed. Such a backup can be handed sessions, but takes none by itself.
func (c *Ring) panelWithout(backup *peer.Peer, names []string) []message.Arbiter {
	if panel := c.zonePanel(backup, names); panel != nil {
		return panel
	}
	self := c.Self
	var apart, withOwner, withBackup []*peer.Peer
	origins := rank(self.Origin) + rank(backup.Member.Origin)
	fedWithoutBackup := self.Origin
	for _, p := range c.arbiters {
		if p == backup || p.Health != peer.Up || !p.Listed {
			continue
		}
		origins += rank(p.Member.Origin)
		switch {
		case slices.Contains(names, p.Name):
		case failsWith(p.Member, backup.Member, self):
			withBackup = append(withBackup, p)
			continue
		case failsWith(p.Member, self, backup.Member):
			withOwner = append(withOwner, p)
		default:
			apart = append(apart, p)
		}
		fedWithoutBackup = fedWithoutBackup || p.Member.Origin
	}
	switch {
	case len(apart) > 0:
		if panel := seatNearPanel(apart); panel != nil {
			return panel
		}
		return seatPanel(apart, origins)
	case len(withOwner) > 0 || fedWithoutBackup:
		return seatPanel(withOwner, origins)
	}
	return seatPanel(withBackup, origins)
}

// seatPanel makes a panel from some nodes of a fleet that has so many origins. It takes origins and relays in turn.
func seatPanel(nodes []*peer.Peer, origins int) []message.Arbiter {
	var byTier [tiers][]*peer.Peer
	for _, p := range nodes {
		byTier[tierOf(p.Member)] = append(byTier[tierOf(p.Member)], p)
	}
	allOrigins, allRelays := byTier[originTier], byTier[relayTier]
	var voters []*peer.Peer
	for range maxVoters {
		voters = slices.Concat(voters, message.Take(&byTier[originTier], 1), message.Take(&byTier[relayTier], 1))
	}
	tieBreakers := byTier[otherTier]
	switch {
	case len(allOrigins) == 2 && len(allRelays) >= 2: // relays alone must not keep the sessions at an edge that has no feed
		voters, tieBreakers = allOrigins, allRelays[:2]
	case len(voters) >= fewVoters, len(voters) == 1 && voters[0].Member.Origin && origins == 1:
		tieBreakers = nil
	case len(voters) == 1: // the fleet can do without that node, so the owner must be able to
		voters, tieBreakers = nil, append(voters, tieBreakers...)
	}
	return panelOf(voters, tieBreakers)
}

// seatNearPanel makes a panel on which only near nodes vote, since a verdict takes several round trips. Far origins and relays break
// the ties of two voters. It returns nil if all origins and relays are near, or if no two near nodes include one.
func seatNearPanel(nodes []*peer.Peer) []message.Arbiter {
	var voters, others, far []*peer.Peer
	for _, p := range nodes {
		switch feeds := tierOf(p.Member) != otherTier; {
		case feeds && p.JudgesInTime():
			voters = append(voters, p)
		case feeds:
			far = append(far, p)
		case p.JudgesInTime():
			others = append(others, p)
		}
	}
	if len(voters) == 1 {
		voters = append(voters, message.Take(&others, 1)...)
	}
	switch {
	case len(far) == 0 || len(voters) < 2:
		return nil
	case len(voters) >= fewVoters:
		return seatPanel(voters, 0)
	}
	return panelOf(voters, message.Take(&far, 2))
}

func panelOf(voters, tieBreakers []*peer.Peer) (panel []message.Arbiter) {
	for _, p := range message.Take(&voters, maxVoters) {
		panel = append(panel, message.Arbiter{Node: p.Name, Voter: lease.Voter{Process: p.Process}})
	}
	for _, p := range message.Take(&tieBreakers, maxTieBreakers) {
		panel = append(panel, message.Arbiter{Node: p.Name, Voter: lease.Voter{Process: p.Process, BreaksTies: true}})
	}
	return panel
}

// HasBetterArbiters implements Policy.
func (c *Ring) HasBetterArbiters(backup *peer.Peer, present []message.Arbiter) bool {
	return c.strength(backup, c.Arbiters(backup)) > c.strength(backup, present)
}

// strength orders panels by their chances, by whether they have several voters and all are near,
// by their ordinary voters, and then by their tie-breakers.
func (c *Ring) strength(backup *peer.Peer, arbiters []message.Arbiter) int {
	var near, far int
	for _, a := range arbiters {
		if inTime := c.Peers.Find(a.Node).JudgesInTime(); !a.Voter.BreaksTies {
			near, far = near+rank(inTime), far+rank(!inTime)
		}
	}
	n := (2*c.chances(backup, arbiters) + rank(near > 1 && far == 0)) * (1 + lease.MaxPanel) * (1 + lease.MaxPanel)
	for _, a := range arbiters {
		n += 1 + lease.MaxPanel*rank(!a.Voter.BreaksTies)
	}
	return n
}
