package tree

// takesSecond reports whether the sender will have the later turn at asking when it goes on air.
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
