package packager

import "sync"

// A packager that has just started may have old orders, or none. So its work for the recorder waits in memory until the node has asked the fleet.
// It then records all that the latest orders want, from its first frame, and nothing else. HLS does not wait.

// heldWork is that work. Any goroutine may add to it.
type heldWork struct {
	mu      sync.Mutex
	holding bool
	work    []func()
	begun   chan struct{} // closed once there is some
}

func (h *heldWork) holds() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.holding
}

// do runs work that depends on the orders, or keeps it until they are known.
func (h *heldWork) do(work func()) {
	h.mu.Lock()
	holding := h.holding
	if holding {
		if h.work = append(h.work, work); len(h.work) == 1 {
			close(h.begun)
		}
	}
	h.mu.Unlock()
	if !holding {
		work()
	}
}

// release runs on the packager's goroutine.
func (h *heldWork) release() {
	h.mu.Lock()
	held := h.work
	h.holding, h.work = false, nil
	h.mu.Unlock()
	for _, work := range held {
		work()
	}
}

// NeedsOrders is closed once a packager with Config.AwaitOrders has something that it may have to record. CaughtUp must follow within seconds.
func (p *Packager) NeedsOrders() <-chan struct{} { return p.held.begun }

// CaughtUp says that the orders which it has been given are the latest that can be had.
func (p *Packager) CaughtUp() { p.post(p.held.release) }
