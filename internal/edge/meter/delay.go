package meter

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
)

const (
	// transitMemory is how long the quickest frame is remembered, at least. Clocks drift, and routes change.
	transitMemory = 10 * time.Second
	// A sender runs slow if its quickest frame has come slowBy later in each of slowSpans in a row. A queue on a
	// tight uplink often grows for two or three, and then drains.
	slowSpan, slowBy, slowSpans = 500 * time.Millisecond, 5 * time.Millisecond, 4
)

// Delay learns the time that a track's frames take to the origin, plus a constant.
type Delay struct {
	least recent.Least[time.Duration]

	since          mono.Time
	running, ended time.Duration // the least of the running span, and of the one before
	rises          int           // in a row
}

// Add takes a frame's transit time, and returns the quickest to compare it with. The frames of an encoder that runs
// slower than real time come ever later, and yet are fresh: to give one up would make none of the next any earlier.
func (m *Delay) Add(now mono.Time, transit time.Duration) time.Duration {
	if m.since == 0 || now.Sub(m.since) >= slowSpan {
		if m.rises++; m.running-m.ended < slowBy {
			m.rises = 0
		}
		m.since, m.ended, m.running = now, cmp.Or(m.running, transit), transit
	}
	if m.running = min(m.running, transit); m.rises >= slowSpans {
		m.least = recent.Least[time.Duration]{}
	}
	m.least.Add(now, transitMemory, transit)
	return m.least.Value()
}
