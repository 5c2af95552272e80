package revocation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
)

// Strangers reads the voters' rolls, and returns the nodes on them that gossip does not list. Without a state directory in the fleet there is no roll.
// Until a majority has been read once, the others are its Witnesses. After that, gossip tells of the nodes that come.
func (s *Service) Strangers(ctx context.Context) (strangers peers.Strangers) {
	if !s.InUse() {
		return strangers
	}
	s.AwaitStart() // a voter with a new disk has yet to be called by the nodes that run
	caughtUp, voters := s.caughtUp(), s.config.Voters()
	if read := s.pullRolls(ctx, voters); caughtUp && voterQuorum(voters).confirms(func(node string) bool { return read[node] }) {
		s.rollRead.Store(true)
	} else if !s.rollRead.Load() {
		for _, voter := range voters {
			if !read[voter.Name] {
				strangers.Witnesses = append(strangers.Witnesses, cmp.Or(voter.Name, voter.Address))
			}
		}
		if len(strangers.Witnesses) == 0 {
			strangers.Witnesses = []string{s.config.Name}
		}
	}
	strangers.Enrolled = s.config.Roll.unlisted(s.config.Members())
	return strangers
}

// pullRolls returns as soon as it has read those of a majority of the voters.
func (s *Service) pullRolls(ctx context.Context, voters fleet.Voters) (read map[string]bool) {
	live := slices.DeleteFunc(slices.Clone(voters), func(voter fleet.Voter) bool { return !voter.Alive })
	answers := make(chan peers.Answer[bool], len(live))
	for _, voter := range live {
		go func() {
			answers <- peers.Answer[bool]{Node: voter.Name, Reply: voter.Self || s.roll.Pull(context.WithoutCancel(ctx), voter.Name)}
		}()
	}
	read = map[string]bool{}
	for range live {
		if answer := <-answers; answer.Reply {
			read[answer.Node] = true
		}
		if len(read) >= voterQuorum(voters).majority() {
			break
		}
	}
	return read
}

// unlisted returns the nodes that may be running, and of which a view has no word. An origin or a packager has answers on its disk,
// and counts for as long as the roll has it. Any other counts for as long as gossip would have remembered it.
func (r Roll) unlisted(view *fleet.View) (members []fleet.Member) {
	listed := map[string]bool{}
	for i, member := range slices.Concat(view.Alive, view.Absent, view.Missed) {
		// One that the view has as drained and gone has been started again, unless it has left the roll too.
		if i < len(view.Alive) || !member.Drained {
			listed[member.GivenName()] = true
		}
	}
	for _, p := range r.All() {
		member := fleet.Member{Name: p.Name, Roles: p.Roles}
		if p.Left || listed[p.Name] {
			continue
		}
		if member.Has(fleet.Origin) || member.Has(fleet.Packager) || time.Since(time.Unix(p.Seen, 0)) < rollPrecision+fleet.ForgetAfter {
			members = append(members, member)
		}
	}
	return members
}
