package frontdoor

import (
	"sync"
	"time"
)

// A dead edge's viewers all notice at once, and their offers would overfill the other edges' paths before any
// of those could refuse one. So each is told to wait for those before it (journal/staggered-moves.md).
//
// With longestStagger the last of them is still back within the 5 s that are promised.
const longestStagger = 2 * time.Second

// places numbers an edge's viewers from zero to about their count, however many have come and gone.
type places struct {
	mu   sync.Mutex
	last int
}

func (p *places) next(viewers int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = (p.last + 1) % (viewers + 1)
	return p.last
}

// stagger returns how much longer than others a viewer should bear its edge's silence, given what its edge says and the edges of the zone.
func stagger(alone time.Duration, edges int) time.Duration {
	return alone / time.Duration(max(edges-1, 1)) % longestStagger
}
