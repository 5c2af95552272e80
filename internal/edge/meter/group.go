package meter

import (
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

// groupMeter measures a layer from keyframe to keyframe. It takes short groups together, until they last half of rateMemory.
type groupMeter struct {
	bytes int
	span  media.Position
	rate  atomic.Int64 // bit/s; zero if the last keyframe is older than rateMemory
}

func (m *groupMeter) add(f *media.Frame, elapsed media.Position) {
	switch m.span += elapsed; {
	case m.span > rateMemory:
		m.rate.Store(0)
	case f.Key && m.span+elapsed >= rateMemory/2:
		m.rate.Store(int64(float64(8*m.bytes) / m.span.Duration().Seconds()))
	default:
		m.bytes += f.Size()
		return
	}
	if f.Key {
		m.bytes, m.span = f.Size(), 0
	}
}
