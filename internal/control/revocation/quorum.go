package revocation

import (
	"slices"

	"spillway.example/spillway/internal/control/fleet"
)

// quorum is a fixed group of nodes, of which a majority has each confirmed change on disk. A member whose name is not known is "".
type quorum []string

func voterQuorum(voters fleet.Voters) (q quorum) {
	for _, voter := range voters {
		q = append(q, voter.Name)
	}
	return q
}

// count counts a node once, although two of the voters' addresses may lead to it.
func (q quorum) count(meets func(node string) bool) (nodes int) {
	for i, node := range q {
		if slices.Index(q, node) == i && meets(node) {
			nodes++
		}
	}
	return nodes
}

func (q quorum) majority() int { return len(q)/2 + 1 }

// confirms reports whether a majority meets a condition.
func (q quorum) confirms(meets func(node string) bool) bool { return q.count(meets) >= q.majority() }

// covers reports whether some members' last pages must include every confirmed change. If W of N disks have each, any N - W + 1 have one of those.
// That is enough if their processes have caught up. But one that has not cannot tell whether its disk is the one on which it
// confirmed a change, so then it takes one more, and a disk that has never been filled does not count.
func (q quorum) covers(pages map[string]page) bool {
	enough := len(q) - q.majority() + 1
	return q.count(func(node string) bool { return pages[node].CaughtUp }) >= enough ||
		q.count(func(node string) bool { return pages[node].CaughtUp || pages[node].Filled && !pages[node].Collecting }) > enough
}

// all reports whether every member has a page that meets a condition.
func (q quorum) all(pages map[string]page, meets func(page) bool) bool {
	return !slices.ContainsFunc(q, func(node string) bool {
		last, answered := pages[node]
		return !answered || !meets(last)
	})
}

// quorums returns that of the voters, and then those of the diskSets whose stages meet a condition.
func (s *Service) quorums(meets func(stage) bool) []quorum {
	view, voters := s.config.Members(), voterQuorum(s.config.Voters())
	all := []quorum{voters}
	for _, set := range s.ownDiskSets() {
		if meets(set.Stage) {
			q := slices.Clone(voters)
			for _, alias := range set.Extras {
				member, _ := view.Find(alias)
				q = append(q, member.Name)
			}
			all = append(all, q)
		}
	}
	return all
}

// keepers names the members of all quorums that a change needs.
func (s *Service) keepers() []string {
	nodes := slices.DeleteFunc(slices.Concat(s.quorums(stage.binds)...), func(node string) bool { return node == "" })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// confirmedBy reports whether the nodes that meet a condition are enough to confirm a change.
func (s *Service) confirmedBy(meets func(node string) bool) bool {
	return voterQuorum(s.config.NamedVoters()).confirms(meets) && !slices.ContainsFunc(s.quorums(stage.binds), func(q quorum) bool { return !q.confirms(meets) })
}

// coveredBy reports whether some nodes' last pages must include every confirmed change. Those of all the voters
// are taken to, whatever their disks, once running nodes have had their time to call. A new fleet has nothing better.
func (s *Service) coveredBy(pages map[string]page) bool {
	trusted := s.quorums(stage.trusted)
	return trusted[0].all(pages, func(p page) bool { return !p.Collecting }) || slices.ContainsFunc(trusted, func(q quorum) bool { return q.covers(pages) })
}
