package launch

import "slices"

// ChooseVoters picks a fleet's voters from its nodes, so that no single failure stops keyframe requests. An only
// origin needs no other voter. Two origins and two relays get five, so that either tier may fail whole, and other fleets three.
func ChooseVoters[Node any](origins, relays, edges []Node) []Node {
	if len(origins) == 1 {
		return origins
	}
	candidates, count := slices.Concat(origins[:2], relays[:min(len(relays), 2)], origins[2:], edges), 3
	if len(relays) >= 2 {
		count = 5
	}
	return candidates[:min(count, len(candidates))]
}
