package peers

import (
	"context"
	"slices"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
)

// Strangers are the nodes that may be running, although gossip does not list them.
type Strangers struct {
	// Enrolled are those that the voters have on disk. Only their Name is known, and their Roles unless those are empty.
	Enrolled []fleet.Member
	// Witnesses is empty if there can be no others. Otherwise it has the names or addresses of the nodes that could tell.
	Witnesses []string
}

// Gather is how a node answers for the whole fleet. It has ask call the members with one of some roles, or all for no roles, and return the silent ones.
// It adds every other node that may hold a part of the answer, so the answer is whole if the result is empty. That is sorted, and never nil.
func (p Peers) Gather(ctx context.Context, ask func(nodes []string) (silent []string), roles ...fleet.Role) (unreached []string) {
	found := make(chan Strangers, 1)
	go func() { found <- p.Strangers(ctx) }()
	asked := p.Running(roles...)
	silent, strangers := ask(slices.Clone(asked)), <-found
	holders := p.Running(roles...) // it may have met some meanwhile
	for _, member := range strangers.Enrolled {
		if len(member.Roles) == 0 || hasAny(member, roles) {
			holders = append(holders, member.Name)
		}
	}
	unasked := slices.DeleteFunc(holders, func(node string) bool {
		_, found := slices.BinarySearch(asked, node)
		return found
	})
	return Union(silent, unasked, strangers.Witnesses)
}

// GatherCall is Gather for an answer that takes one call.
func GatherCall[Request, Reply any](ctx context.Context, p Peers, method rpc.Method[Request, Reply], request Request, roles ...fleet.Role) (replies map[string]Reply, unreached []string) {
	unreached = p.Gather(ctx, func(nodes []string) []string {
		replies = Call(ctx, p, nodes, method, request)
		return Silent(nodes, replies)
	}, roles...)
	return replies, unreached
}

// LiveVoters names the voters that gossip reaches. What is stored is also left with these, since all of its keepers may be drained
// and stopped. A node that starts later reaches one of them, or else has Witnesses.
func (p Peers) LiveVoters() (names []string) {
	for _, voter := range p.Voters() {
		if voter.Alive {
			names = append(names, voter.Name)
		}
	}
	return names
}

// Union returns the names of some lists in order, each once. It is never nil.
func Union(lists ...[]string) []string {
	names := append([]string{}, slices.Concat(lists...)...)
	slices.Sort(names)
	return slices.Compact(names)
}

func hasAny(member fleet.Member, roles []fleet.Role) bool {
	return len(roles) == 0 || slices.Contains(roles, "") || slices.ContainsFunc(roles, member.Has)
}
