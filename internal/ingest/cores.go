package ingest

import (
	"errors"
	"sync"
)

var errNoCores = errors.New("it has too few cores left (--convert-cores)")

// cores shares the gateway's processor out among its conversions of video. Any goroutine may use it.
type cores struct {
	limit float64
	mu    sync.Mutex
	taken float64
}

// trade changes a conversion's share, unless that would pass the limit.
func (c *cores) trade(share *float64, wanted float64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fits := c.taken-*share+wanted <= c.limit
	if fits {
		c.taken, *share = c.taken-*share+wanted, wanted
	}
	return fits
}

// set changes a conversion's share, whatever the limit.
func (c *cores) set(share *float64, to float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken, *share = c.taken-*share+to, to
}
