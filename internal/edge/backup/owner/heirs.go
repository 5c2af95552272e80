package owner

// SetHurried says whether the edge's sessions are about to leave it. The Owner may be nil, and any goroutine may call it.
func (o *Owner) SetHurried(hurried bool) {
	if o != nil {
		o.hurried.Store(hurried)
	}
}

// leaving reports whether they are, for that reason or for a drain. A hand-over needs a standby, even at a peer that rests.
func (o *Owner) leaving() bool { return o.draining || o.hurried.Load() }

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
