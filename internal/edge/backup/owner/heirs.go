package owner

// Heirs names the session's other edges, and first the one that a hand-over would go to. It returns nil if none would take it.
func (c *Cover) Heirs() (names []string) {
	owned := c.owned()
	if owned == nil {
		return nil
	}
	l := owned.lineup.Load()
	_, taker, ok := l.taker()
	if !ok {
		return nil
	}
	names = append(names, l.Places[taker].Node)
	for _, i := range l.others() {
		if i != taker {
			names = append(names, l.Places[i].Node)
		}
	}
	return names
}
