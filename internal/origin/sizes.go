package origin

import (
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Two encoders of one source spend their bits on the same pictures. So the sizes of their frames show how much later one is, and nothing need be decoded.

const (
	// sizesLife is how long the sizes are noted once somebody has asked for them.
	sizesLife = 70 * time.Second
	mostSizes = 120 * int(sizesLife/time.Second)
)

// FrameSize is that of a frame other than a keyframe, of a sender's first layer.
type FrameSize struct {
	Captured mono.Time // as the election takes it
	Bytes    int
}

// sizes are one sender's. Any goroutine may use them.
type sizes struct {
	mu     sync.Mutex
	until  mono.Time
	frames []FrameSize
}

func (s *sender) noteSize(frame *media.Frame, captured mono.Time) {
	z := s.sizes.Load()
	if z == nil || frame.Track != 0 || frame.Key {
		return
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.frames = append(z.frames[max(len(z.frames)-mostSizes, 0):], FrameSize{captured, frame.Size()}); captured > z.until {
		s.sizes.Store(nil)
	}
}

// FrameSizes has a stream's senders' noted for the next minute, and returns those that have been so far, by priority.
func (o *Origin) FrameSizes(stream media.StreamID) map[int][]FrameSize {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := map[int][]FrameSize{}
	for s := range o.sessions {
		if s.stream != stream {
			continue
		}
		z := s.sizes.Load()
		if z == nil {
			z = new(sizes)
		}
		z.mu.Lock()
		if z.until = mono.Now().Add(sizesLife); len(z.frames) > len(all[s.rank.Priority]) { // a session that has died may still be here
			all[s.rank.Priority] = slices.Clone(z.frames)
		}
		s.sizes.Store(z)
		z.mu.Unlock()
	}
	return all
}
