package webhook

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/control/fleet"
)

// An origin that cannot reach all the others may be on either side of a split. It sends only while it reaches
// most of the panel, which can be so on one side only.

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
	// Stopped reports whether a member is known not to be running.
	Stopped(name string) bool
}

// panel names the nodes that decide which side sends, in an order that is the same at every origin.
// A voter that this origin has never met has the empty name.
type panel []string

// choosePanel returns the voters, or if those are too few, the first members: origins, then relays, then the rest.
// It leaves out those that take no side: the stopped, and those of a release that keeps no histories.
// An origin that does not know of a stop only asks more of itself.
func (s *Service) choosePanel() (seats panel) {
	voters, view := s.config.Fleet.Voters(), s.config.Members()
	for _, voter := range voters {
		if voter.Name == "" && !s.config.Fleet.GrantsNothing(voter) || voter.Name != "" && len(voters) >= fewestVoters {
			seats = append(seats, voter.Name)
		}
	}
	if len(voters) < fewestVoters {
		for _, name := range slices.Concat(s.config.Running(fleet.Origin), s.config.Running(fleet.Relay), s.config.Running("")) {
			if len(seats) < panelSize && !slices.Contains(seats, name) {
				seats = append(seats, name)
			}
		}
	}
	return seats.without(func(name string) bool {
		member, met := view.Find(name)
		return met && !member.KeepsHistories
	})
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
