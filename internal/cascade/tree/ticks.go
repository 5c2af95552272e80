package tree

import "spillway.example/spillway/internal/base/mono"

// The sides of a split fleet place one encoder's pictures on timelines of their own, and a mover's cursor does not say on
// which it was made. So two sides keep to even and to odd ticks. Where they may not have agreed on that, no cursor is believed.

// takesSecond reports whether the sender will have the odd ticks when it goes on air, and the later turn at asking.
func (p *Publication) takesSecond() bool {
	air := &p.record.air
	switch {
	case air.sender == 0:
		return p.rank.Priority%2 != 0
	case air.sender == p.source.sender, air.epoch.Origin == p.node.Name: // it takes the place of one on its own side
		return air.second
	}
	return !air.second
}

// sharesTicks reports whether an edge's feed may have the same ticks as another side's: there may be three sides, or the stream began during the split.
func (n *Node) sharesTicks(now mono.Time, f *feed) bool {
	r, apart := f.record, 0
	if f.follows == 0 || r.begunAt == 0 {
		r.begunAt = r.taken.startedAt
	}
	for _, origin := range n.origins {
		if len(origin.lostWith) == 0 && (origin.reachedAt != 0 || !origin.unanswered(now)) {
			continue
		}
		if apart++; apart > 1 || origin.reachedAt < r.begunAt {
			return true
		}
	}
	return false
}
