package hop

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// leastLateness is the shortest delay that counts. StandingQueue allows for shorter ones.
	leastLateness = StandingQueue / 4
	// latenessMemory is how long a delay is remembered at least. It is forgotten after twice that.
	latenessMemory = 500 * time.Millisecond
)

// Lateness is the longest that a node's own work, or a wait for a processor, has lately kept it from its links.
// Such delays lengthen the links' round trips, and must not be taken for a queue in the network. The zero value is no lateness.
type Lateness struct {
	current, previous time.Duration // the longest delays of two periods
	periodEnd         mono.Time
}

// Note takes one delay.
func (l *Lateness) Note(now mono.Time, delay time.Duration) {
	if now >= l.periodEnd {
		l.current, l.previous, l.periodEnd = 0, l.current, now.Add(latenessMemory)
	}
	if delay >= leastLateness {
		l.current = max(l.current, delay)
	}
}

// InRoundTrip returns how much the node may be adding to a round trip, in which it both reads a message and sends one.
func (l *Lateness) InRoundTrip() time.Duration { return 2 * max(l.current, l.previous) }
