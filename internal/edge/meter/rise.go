package meter

import (
	"math"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

const (
	// riseMemory is short enough to see a rise before the next keyframe, at which a viewer can be lowered.
	riseMemory = media.Second / 2
	// A rise begins at one share of the layer's rate, which frames do not reach by chance, and lasts down to another.
	riseFrom, riseUntil = 0.2, 0.05
)

// riseMeter compares a layer's latest delta frames with those that its rate stands for. Keyframes would swamp so short a mean.
type riseMeter struct {
	latest, usual decayingRate
	rise          atomic.Int64 // bit/s
	drift         atomic.Int64 // the same without a threshold, of either sign, and with the keyframes
}

// decayingRate holds decaying sums of bits and of seconds.
type decayingRate struct{ bits, span float64 }

func (r *decayingRate) add(bytes int, elapsed, memory media.Position) (rate float64) {
	keep := math.Exp(-float64(elapsed) / float64(memory))
	r.bits, r.span = r.bits*keep+float64(8*bytes), r.span*keep+elapsed.Duration().Seconds()
	return r.bits / r.span
}

// add takes a delta frame of a layer that has the given rate.
func (m *riseMeter) add(bytes int, elapsed media.Position, rate int) {
	if elapsed <= 0 {
		return
	}
	latest, usual := m.latest.add(bytes, elapsed, riseMemory), m.usual.add(bytes, elapsed, rateMemory)
	m.drift.Store(int64(float64(rate) * (latest - usual) / max(usual, 1)))
	rise, least := latest-usual, riseFrom
	if m.rise.Load() > 0 {
		least = riseUntil
	}
	if rise < least*float64(rate) {
		rise = 0
	}
	m.rise.Store(int64(rise))
}
