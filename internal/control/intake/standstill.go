package intake

import (
	"net/http"
	"sync"
	"time"
)

const (
	pulseInterval = 250 * time.Millisecond
	// shortestStandstill is how long a process must have missed its pulse to have stood still.
	shortestStandstill = 2 * pulseInterval
	// readBacklogWithin is how long a process that has woken may take to read the requests that came meanwhile.
	readBacklogWithin = 500 * time.Millisecond
)

// standstills notices when the process has not run.
type standstills struct {
	mu     sync.Mutex
	pulse  time.Time
	wokeAt time.Time
}

// watch takes the pulse until the channel is closed.
func (s *standstills) watch(closed <-chan struct{}) {
	ticker := time.NewTicker(pulseInterval)
	defer ticker.Stop()
	for {
		s.justEnded()
		select {
		case <-closed:
			return
		case <-ticker.C:
		}
	}
}

// justEnded takes the pulse, and reports whether a standstill has only just ended.
func (s *standstills) justEnded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.pulse.IsZero() && now.Sub(s.pulse) >= shortestStandstill {
		s.wokeAt = now
	}
	s.pulse = now
	return now.Sub(s.wokeAt) < readBacklogWithin
}

// Undated reports whether a request may have waited far longer than Waited says, since the process has just stood still.
// The kernel dates only a connection's last bytes, which in HTTP/2 can be those of another request.
func Undated(r *http.Request) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	return ok && r.ProtoMajor >= 2 && c.standstills.justEnded()
}
