package owner

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/media"
)

// When a stream changes its sender, no session may go on while a backup could take it up in the earlier publication. All of its sessions
// need that at once, and a lease for each took a large edge most of a second. So one renewal tells the backup which publication has been left,
// and the sessions' states follow over some seconds. See journal/bugs/new-sender-waits-for-leases.md.

// mostLeft bounds the publications that one pact remembers. After that its sessions tell of each change by a lease.
const mostLeft = 1024

// left is the publications that a pact's sessions have left. Shards add to it.
type left struct {
	heeded bool // by the backup

	mu    sync.Mutex
	names []media.PublicationName
	told  atomic.Int64 // how many of them have gone with a granted renewal
}

// add returns how many names the backup must have been told to know of this one, or false if it cannot be told.
func (l *left) add(name media.PublicationName) (count int64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.names, name)
	if i < 0 && l.heeded && len(l.names) < mostLeft {
		i, l.names = len(l.names), append(l.names, name)
	}
	return int64(i + 1), i >= 0
}

// untold returns those for the next renewal.
func (l *left) untold() []media.PublicationName {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.names[l.told.Load():])
}

// Leave notes that one of the session's streams no longer follows a publication. The session waits until its backups know of that.
func (c *Cover) Leave(now mono.Time, name media.PublicationName) {
	l := c.leases
	if l == nil {
		return
	}
	for _, b := range l.bonds {
		if b == nil {
			continue
		}
		count, ok := b.pact.left.add(name)
		if !ok {
			c.Outdated()
			return
		}
		if b.awaitsLeft = max(b.awaitsLeft, count); b.pact.left.told.Load() < count {
			b.pact.hurry(l.owner)
		}
	}
	if l.retellAt = now; l.owner.HasLongTerms() {
		l.retellAt = now.Add(rand.N(budget.SpreadOver))
	}
	l.staleAt, c.upkeepAt = min(l.staleAt, l.retellAt), 0
}

// Follow notes that one of its streams has begun to follow a publication.
func (c *Cover) Follow(now mono.Time) {
	if l := c.leases; l != nil {
		l.staleAt, c.upkeepAt = min(l.staleAt, max(now, l.retellAt)), 0
	}
}

// awaitsLeft reports whether a backup has yet to confirm that.
func (l *leases) awaitsLeft() bool {
	return slices.ContainsFunc(l.bonds[:], func(b *bond) bool { return b != nil && b.pact.left.told.Load() < b.awaitsLeft })
}
