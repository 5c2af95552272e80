package owner

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
)

// SetHurried says whether the edge's sessions are about to leave it. The Owner may be nil, and any goroutine may call it.
func (o *Owner) SetHurried(hurried bool) {
	if o != nil {
		o.hurried.Store(hurried)
	}
}

// usable reports whether sessions may turn to a peer. One whose pact has just failed gets no other for a while, but a hand-over needs none.
// An edge in a hurry may itself be the one that answers only now and then, and must use its backups whenever it reaches them.
func (o *Owner) usable(now mono.Time, p *backupPeer) bool {
	if o.hurried.Load() {
		now = now.Add(budget.PactInterval)
	}
	return p.MayBackUp(now)
}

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
