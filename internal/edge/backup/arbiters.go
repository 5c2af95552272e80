package backup

import (
	"slices"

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

func (m Member) tier() tier {
	switch {
	case m.Origin:
		return originTier
	case m.Relay:
		return relayTier
	}
	return otherTier
}

// listArbiters lists a few nodes of each tier, from which pacts get their panels. It looks past those that do not answer.
func (s *Service) listArbiters() {
	c := &s.choice
	c.arbiters = c.arbiters[:0]
	wanted := [tiers]int{maxVoters/2 + 1, maxVoters/2 + 1, maxTieBreakers + 1} // one of each may be the pact's backup
	var tried, found [tiers]int
	for _, m := range c.ordered {
		t := m.tier()
		if found[t] == wanted[t] || tried[t] == searchFactor*wanted[t] {
			continue
		}
		p := s.peer(m.Name)
		c.arbiters, tried[t], found[t] = append(c.arbiters, p), tried[t]+1, found[t]+rank(p.health != down)
	}
}

// failsWith reports whether the loss of one machine or one zone would take a node together with one edge of a pact, and spare the other.
func (m Member) failsWith(edge, other Member) bool {
	return m.Machine == edge.Machine && m.Machine != other.Machine || m.Zone == edge.Zone && m.Zone != other.Zone
}

// chooseArbiters returns the panel for a pact with a backup. It leaves out the nodes that the backup cannot call, if only that lets the backup win.
func (s *Service) chooseArbiters(backup *peer) []Arbiter {
	panel := s.panelWithout(backup, nil)
	if !backup.couldWin(panel) {
		if heard := s.panelWithout(backup, backup.unheard); backup.couldWin(heard) {
			return heard
		}
	}
	return panel
}

// couldWin reports whether the peer would win a pact as its backup, with the votes of all the arbiters that it can call.
func (p *peer) couldWin(arbiters []Arbiter) bool {
	pact := lease.Pact{Owner: 1, Backup: 2}
	var panel lease.Panel
	var votes lease.Tally
	for i, a := range arbiters {
		if panel[i] = a.Voter; !slices.Contains(p.unheard, a.Node) {
			votes[i] = pact.Backup
		}
	}
	return votes.Winner(&panel, pact) == pact.Backup
}

// panelWithout returns a panel that has none of the named nodes. It is empty if every other node could fail together with the backup
// while the owner still has a feed. Such a backup can be handed sessions, but takes none by itself.
func (s *Service) panelWithout(backup *peer, names []string) []Arbiter {
	self := s.config.Self
	var apart, withOwner, withBackup []*peer
	origins := rank(self.Origin) + rank(backup.member.Origin)
	fedWithoutBackup := self.Origin
	for _, p := range s.choice.arbiters {
		if p == backup || p.health != up || !p.listed {
			continue
		}
		origins += rank(p.member.Origin)
		switch {
		case slices.Contains(names, p.name):
		case p.member.failsWith(backup.member, self):
			withBackup = append(withBackup, p)
			continue
		case p.member.failsWith(self, backup.member):
			withOwner = append(withOwner, p)
		default:
			apart = append(apart, p)
		}
		fedWithoutBackup = fedWithoutBackup || p.member.Origin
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
func seatPanel(nodes []*peer, origins int) []Arbiter {
	var byTier [tiers][]*peer
	for _, p := range nodes {
		byTier[p.member.tier()] = append(byTier[p.member.tier()], p)
	}
	allOrigins, allRelays := byTier[originTier], byTier[relayTier]
	var voters []*peer
	for range maxVoters {
		voters = slices.Concat(voters, take(&byTier[originTier], 1), take(&byTier[relayTier], 1))
	}
	tieBreakers := byTier[otherTier]
	switch {
	case len(allOrigins) == 2 && len(allRelays) >= 2: // relays alone must not keep the sessions at an edge that has no feed
		voters, tieBreakers = allOrigins, allRelays[:2]
	case len(voters) >= fewVoters, len(voters) == 1 && voters[0].member.Origin && origins == 1:
		tieBreakers = nil
	case len(voters) == 1: // the fleet can do without that node, so the owner must be able to
		voters, tieBreakers = nil, append(voters, tieBreakers...)
	}
	return panelOf(voters, tieBreakers)
}

// seatNearPanel makes a panel on which only near nodes vote, since a verdict takes several round trips. Far origins and relays break
// the ties of two voters. It returns nil if all origins and relays are near, or if no two near nodes include one.
func seatNearPanel(nodes []*peer) []Arbiter {
	var voters, others, far []*peer
	for _, p := range nodes {
		switch feeds := p.member.tier() != otherTier; {
		case feeds && p.judgesInTime():
			voters = append(voters, p)
		case feeds:
			far = append(far, p)
		case p.judgesInTime():
			others = append(others, p)
		}
	}
	if len(voters) == 1 {
		voters = append(voters, take(&others, 1)...)
	}
	switch {
	case len(far) == 0 || len(voters) < 2:
		return nil
	case len(voters) >= fewVoters:
		return seatPanel(voters, 0)
	}
	return panelOf(voters, take(&far, 2))
}

// judgesInTime reports whether an owner would have the node's vote before its term ends. A route can grow longer, so only recent calls count.
// A far node must come clearly nearer, because each change of panels uncovers sessions for a moment.
func (p *peer) judgesInTime() bool {
	limit := lease.Term - ownerPatience
	if p.judgesLate {
		limit = limit * 3 / 4
	}
	p.judgesLate = max(p.roundTrip, slices.Min(p.trips[:])) > limit
	return !p.judgesLate
}

func panelOf(voters, tieBreakers []*peer) (panel []Arbiter) {
	for _, p := range take(&voters, maxVoters) {
		panel = append(panel, Arbiter{p.name, lease.Voter{Process: p.process}})
	}
	for _, p := range take(&tieBreakers, maxTieBreakers) {
		panel = append(panel, Arbiter{p.name, lease.Voter{Process: p.process, BreaksTies: true}})
	}
	return panel
}
