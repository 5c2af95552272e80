package transport

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
)

// Heartbeater is a Handler whose peer takes a silence for the node's death.
type Heartbeater interface {
	// Heartbeat is called while its tick waits for the machine's path. It may send a small packet ahead of that queue.
	Heartbeat(now mono.Time, c *Conn)
}

// heartbeatsEvery is how often a shard goes through its sessions for that.
const heartbeatsEvery = 50 * time.Millisecond

// offerHeartbeats does so while the path keeps ticks overdue. On one that has just narrowed, a round of them can take a second.
func (s *shard) offerHeartbeats(now mono.Time) {
	if now < s.heartbeatsAt || now.Sub(min(s.timers.next(), now)) < pressure.OverdueLag || !s.throttle.binding(now) {
		return
	}
	s.heartbeatsAt = now.Add(heartbeatsEvery)
	for _, timers := range s.timers {
		for _, t := range timers {
			if h, ok := t.conn.handler.(Heartbeater); ok && !t.conn.closed {
				h.Heartbeat(now, t.conn)
			}
		}
	}
}
