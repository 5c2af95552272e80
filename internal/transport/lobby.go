package transport

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/mono"
)

const (
	// A flight costs about a third of a millisecond. At this pace handshakes take
	// half of a shard's core at most, and a sixth while the shard is behind.
	flightGap       = 700 * time.Microsecond
	behindFlightGap = 2 * time.Millisecond
	behind          = 200 * time.Millisecond
	flightBurst     = 8 * flightGap
)

// lobby paces the handshakes of a shard's sessions.
//
// Each flight wakes goroutines. Woken by the hundred, they keep the shard waiting
// for a thread until its viewers give it up and join again, and that never ends.
type lobby struct {
	waiting []guest // by deadline
	turnAt  mono.Time
	length  atomic.Int64
}

type guest struct {
	conn     *Conn
	deadline mono.Time
}

// hold keeps a handshake datagram until its session's turn.
func (l *lobby) hold(now mono.Time, c *Conn, datagram []byte) {
	if len(c.flight) == 0 {
		deadline := now.Add(c.session.remote.Patience)
		place := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].deadline > deadline })
		l.waiting = slices.Insert(l.waiting, place, guest{c, deadline})
	}
	if len(c.flight) < longestFlight {
		c.flight = append(c.flight, bytes.Clone(datagram))
	}
}

// admit passes on the flights whose turn has come, and returns the next turn.
func (l *lobby) admit(now mono.Time, late time.Duration) (next mono.Time) {
	gap := flightGap
	if late > behind {
		gap = behindFlightGap
	}
	for l.turnAt = max(l.turnAt, now.Add(-flightBurst)); len(l.waiting) > 0 && l.turnAt <= now; {
		c := l.waiting[0].conn
		l.waiting[0], l.waiting = guest{}, l.waiting[1:]
		if !c.closed {
			l.turnAt = l.turnAt.Add(gap)
			for _, datagram := range c.flight {
				c.dtls.Receive(datagram)
			}
		}
		c.flight = nil
	}
	if l.length.Store(int64(len(l.waiting))); len(l.waiting) == 0 {
		return mono.Never
	}
	return l.turnAt
}
