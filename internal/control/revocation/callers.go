package revocation

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// callers is a set of nodes that have lately called this one. The zero set is empty, and safe for concurrent use.
type callers struct {
	mu    sync.Mutex
	until map[string]time.Time
}

func (c *callers) add(node string, life time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.until == nil {
		c.until = map[string]time.Time{}
	}
	c.until[node] = time.Now().Add(life)
}

func (c *callers) remove(node string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.until, node)
}

func (c *callers) names() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(c.until, func(_ string, until time.Time) bool { return now.After(until) })
	return slices.Sorted(maps.Keys(c.until))
}
