package statefile

import (
	"fmt"
	"sync"
	"time"
)

// hungAfter is far longer than a disk that works takes to write the largest state file.
const hungAfter = 5 * time.Second

// Health follows the writes of one file, which come one at a time. The zero Health has seen none.
type Health struct {
	mu    sync.Mutex
	began time.Time // zero unless a write is under way
	err   error     // of the latest that has returned
}

// Watch runs a write, and returns its error.
func (h *Health) Watch(write func() error) error {
	h.mu.Lock()
	h.began = time.Now()
	h.mu.Unlock()
	err := write()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.began, h.err = time.Time{}, err
	return err
}

// Problem returns an error if the latest write has failed, or hangs.
func (h *Health) Problem() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.began.IsZero() && time.Since(h.began) > hungAfter {
		return fmt.Errorf("a write has taken over %v", hungAfter)
	}
	return h.err
}
