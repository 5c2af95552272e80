package frontdoor

import (
	"sync"
	"time"
)

// A dead edge's viewers all notice at once, and their offers would overfill the other edges' paths before any
// of those could refuse one. So each is told to wait for those before it (journal/staggered-moves.md).
const (
	// moversPerCore may come to each core of the other edges in a second.
	moversPerCore = 500
	// longestStagger leaves the last of them time to be back within the 2.5 s that a failover may take.
	longestStagger = 1400 * time.Millisecond
)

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

// stagger returns how much longer than others a viewer should bear its edge's silence, given its place there and the edges of the zone.
func stagger(place, edges int) time.Duration {
	return time.Duration(place) * time.Second / time.Duration(moversPerCore*max(edges-1, 1)) % longestStagger
}
