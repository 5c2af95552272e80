package cache

import (
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

// stampsKept covers 8 s of three layers at 60 frames a second whose positions all differ. A stock client has moved by then.
const stampsKept = 1536

// stamps holds the RTP timestamps of a stream's latest pictures, which outlast the frames and their publication.
// One goroutine adds to it, and any may read it.
type stamps struct {
	ring  [stampsKept]atomic.Uint32
	count atomic.Int64
}

func (s *stamps) add(position media.Position) {
	count := s.count.Load()
	s.ring[count%stampsKept].Store(uint32(position))
	s.count.Store(count + 1)
}

func (s *stamps) has(position media.Position) bool {
	for i := range min(s.count.Load(), stampsKept) {
		if s.ring[i].Load() == uint32(position) {
			return true
		}
	}
	return false
}
