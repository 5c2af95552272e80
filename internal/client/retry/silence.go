package retry

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// LeastSilence is three of an edge's heartbeats.
	LeastSilence = 600 * time.Millisecond
	// On a stream of few packets one burst of loss lasts as long. So a viewer waits for the time that
	// burstPackets take, which one burst in 750 exceeds if their mean is four, but no longer than a failover can spare.
	burstPackets = 24
	mostSilence  = 1250 * time.Millisecond
	// The packets' spacing is measured over spacingSpan.
	spacingSpan = time.Second
	// mostStagger bounds what a server may ask for.
	mostStagger = 2 * time.Second
)

// Watchdog says how long a session may be silent before its edge counts as dead. The zero value is for a new session.
type Watchdog struct {
	// Stagger is added once the session has played for a span. Until then the viewer has no picture to keep, and none of its 3 s to spare.
	Stagger time.Duration
	// Pictureless is set from a migration until the next video packet. The viewer has no time to spare for the Stagger then either.
	Pictureless bool

	since, last mono.Time // the span's first and last counts
	packets     int
	silence     time.Duration
}

// Count notes media packets that have just come.
func (w *Watchdog) Count(now mono.Time, packets int) {
	if now.Sub(w.last) > LeastSilence { // a pause says nothing of the stream
		w.since, w.last, w.packets = now, now, 0
		return
	}
	w.last, w.packets = now, w.packets+packets
	if span := now.Sub(w.since); span >= spacingSpan {
		w.silence = min(max(burstPackets*span/time.Duration(w.packets), LeastSilence), mostSilence)
		w.since, w.packets = now, 0
	}
}

// Silence returns the longest silence that is no sign of a dead edge.
func (w *Watchdog) Silence() time.Duration {
	if w.silence == 0 || w.Pictureless {
		return max(w.silence, LeastSilence)
	}
	return w.silence + min(w.Stagger, mostStagger)
}
