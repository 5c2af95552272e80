package webhook

import (
	"cmp"
	"context"
	"slices"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// An origin that cannot reach all the others may be on either side of a split. It sends only while it reaches
// most of the panel, which can be so on one side only.

// standInsCall asks a node which members it would put on the panel in place of too few voters.
const standInsCall rpc.Method[struct{}, []string] = "webhook-stand-ins"

const (
	// fewestVoters is the shortest list of voters that outlasts the loss of one.
	fewestVoters = 3
	// panelSize is the most members that stand in for a shorter list.
	panelSize = 5
)

// Fleet is what a Service needs to know of the other nodes, beside their list.
type Fleet interface {
	Voters() fleet.Voters
	// GrantsNothing reports whether a voter is known to take nobody's calls.
	GrantsNothing(fleet.Voter) bool
	// HiddenOrigin names an origin that may be running, although this node has never met it.
	HiddenOrigin() (name string, found bool)
	// Stopped reports whether a member is known not to be running.
	Stopped(name string) bool
	// AddrOf returns a member's gossip address, and Vacated reports whether the node that had such an address has stopped.
	AddrOf(name string) string
	Vacated(address string) bool
}

// panel names the nodes that decide which side sends, in an order that is the same at every origin.
// A voter that this origin has never met has the empty name.
type panel []string

// choosePanel returns the voters, or if those are too few, the members that stand in.
func (s *Service) choosePanel() (seats panel) {
	voters := s.config.Fleet.Voters()
	for _, voter := range voters {
		if voter.Name == "" && !s.config.Fleet.GrantsNothing(voter) || voter.Name != "" && len(voters) >= fewestVoters {
			seats = append(seats, voter.Name)
		}
	}
	if len(voters) < fewestVoters {
		if len(seats) > 0 || s.hasUnlistedOrigin() { // it may list only its own side of a split, which would then stand in for the whole
			return panel{""}
		}
		for _, former := range s.formerSeats() {
			seats = append(seats, former.Name)
		}
		if seats == nil {
			seats = standIns(s.config.Peers)
		}
	}
	return seats
}

// standIns returns the first members that a node lists: origins, then relays, then the rest.
func standIns(p peers.Peers) (names []string) {
	view, listed := p.Members(), map[string]bool{}
	for _, name := range slices.Concat(p.Running(fleet.Origin), p.Running(fleet.Relay), p.Running("")) {
		if !listed[name] {
			listed[name], names = true, append(names, name)
		}
	}
	return spread(names, func(name string) string {
		member, _ := view.Find(name)
		return member.Zone
	})
}

// spread seats the first of some members, from each zone in turn. Of three zones or more, none gets half the seats.
func spread(names []string, zoneOf func(string) string) panel {
	turns, sizes := map[string]int{}, map[string]int{}
	for _, name := range names {
		zone := zoneOf(name)
		turns[name] = sizes[zone]
		sizes[zone]++
	}
	seats := slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return cmp.Compare(turns[a], turns[b]) })
	seats = seats[:min(len(seats), panelSize)]
	for len(sizes) >= fewestVoters && 2*(turns[seats[len(seats)-1]]+1) >= len(seats) {
		seats = seats[:len(seats)-1]
	}
	return seats
}

func serveStandIns(p peers.Peers) {
	standInsCall.Handle(p.Calls, func(context.Context, struct{}) ([]string, error) { return standIns(p), nil })
}

// listsStandInsOf reports whether this origin knows of every member that another node would put on the panel.
// Gossip does not tell a node that has just started of those that it suspects, as it does early in a split.
func (s *Service) listsStandInsOf(ctx context.Context, node string) bool {
	if node == s.config.Name || len(s.config.Fleet.Voters()) >= fewestVoters {
		return true
	}
	theirs, answered := peers.Call(ctx, s.config.Peers, []string{node}, standInsCall, struct{}{})[node]
	listed := s.config.Running("")
	return answered && !slices.ContainsFunc(theirs, func(name string) bool { return !slices.Contains(listed, name) })
}

// hasUnlistedOrigin reports whether another node has told of an origin that is not among the members, even as absent.
func (s *Service) hasUnlistedOrigin() bool {
	name, hidden := s.config.Fleet.HiddenOrigin()
	return hidden && !slices.Contains(s.config.Running(fleet.Origin), name) && !s.stopped(name)
}

func (p panel) without(leftOut func(name string) bool) panel {
	return slices.DeleteFunc(slices.Clone(p), func(name string) bool { return name != "" && leftOut(name) })
}

// sidesWith reports whether the nodes that an origin has reached are most of the panel, or half of it with its first.
func (p panel) sidesWith(reached map[string]bool) bool {
	missed := len(p.without(func(name string) bool { return reached[name] }))
	order := cmp.Compare(len(p)-missed, missed)
	return len(p) == 0 || order > 0 || order == 0 && reached[p[0]]
}
