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
	// Pause is the delay from which the nodes at the other ends of a node's links take it for silent.
	Pause = 250 * time.Millisecond
)

// Lateness is the longest that a node's own work, or a wait for a processor, has lately kept it from its links.
// Such delays lengthen the links' round trips, and must not be taken for a queue in the network. The zero value is no lateness.
type Lateness struct {
	current, previous time.Duration // the longest delays of two periods
	periodEnd         mono.Time
	pausedAt          mono.Time // when a Pause last ended
	droppedAt         mono.Time // when the node's socket last overflowed
}

// Note takes one delay. A Pause says nothing of the round trips to come.
func (l *Lateness) Note(now mono.Time, delay time.Duration) {
	if delay >= Pause {
		l.pausedAt = now
		return
	}
	if now >= l.periodEnd {
		l.current, l.previous, l.periodEnd = 0, l.current, now.Add(latenessMemory)
	}
	if delay >= leastLateness {
		l.current = max(l.current, delay)
	}
}

// Recovering reports whether the node's own delay may be why its children have stopped hearing it, or are unfed.
func (l *Lateness) Recovering(now mono.Time) bool {
	return l.pausedAt != 0 && now.Sub(l.pausedAt) < LinkTimeout
}

// NoteDrops says that the node has read its socket too late, and lost datagrams there.
func (l *Lateness) NoteDrops(now mono.Time) { l.droppedAt = now }

// Dropping reports whether that may explain the losses that parents' beats now reveal.
func (l *Lateness) Dropping(now mono.Time) bool {
	return l.droppedAt != 0 && now.Sub(l.droppedAt) < latenessMemory
}

// Blinds reports whether the node has lately read or sent so late that its links' counts and round trips say nothing of the links.
func (l *Lateness) Blinds(now mono.Time) bool { return l.Recovering(now) || l.Dropping(now) }

// InRoundTrip returns how much the node may be adding to a round trip, in which it both reads a message and sends one.
func (l *Lateness) InRoundTrip() time.Duration { return 2 * max(l.current, l.previous) }
