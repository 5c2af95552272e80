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
	mu          sync.Mutex
	pulse       time.Time
	from, until time.Time // of the last one
}

// watch takes the pulse until the channel is closed.
func (s *standstills) watch(closed <-chan struct{}) {
	ticker := time.NewTicker(pulseInterval)
	defer ticker.Stop()
	for {
		s.backlogAge()
		select {
		case <-closed:
			return
		case <-ticker.C:
		}
	}
}

// backlogAge takes the pulse, and returns how long ago a standstill began that has only just ended, or else zero.
func (s *standstills) backlogAge() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.pulse.IsZero() && now.Sub(s.pulse) >= shortestStandstill {
		s.from, s.until = s.pulse, now
	}
	if s.pulse = now; now.Sub(s.until) < readBacklogWithin {
		return now.Sub(s.from)
	}
	return 0
}

// MayHaveWaited is like Waited, but errs on the long side, as a request needs that must not undo a later one.
// The kernel dates only a connection's last bytes, which in HTTP/2 can be those of another request.
func MayHaveWaited(r *http.Request) time.Duration {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok && c.secure.Load() {
		return max(Waited(r), c.standstills.backlogAge())
	}
	return Waited(r)
}
