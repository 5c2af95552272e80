package edge

import (
	"sync"
	"time"
)

// rememberedWords of 64 offers each are the last four million, in a few megabytes at most.
const rememberedWords = 1 << 16

// serials numbers an edge's offers, and remembers those that have not connected. Their tickets make no mover.
type serials struct {
	mu          sync.Mutex
	last        uint64
	unconnected map[uint64]uint64 // a bit for each, by its serial over 64
}

// next returns a serial that no earlier process of this edge has given.
func (s *serials) next() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unconnected == nil {
		s.last, s.unconnected = uint64(time.Now().UnixNano()), map[uint64]uint64{}
	}
	s.last++
	s.unconnected[s.last/64] |= 1 << (s.last % 64)
	delete(s.unconnected, s.last/64-rememberedWords)
	return s.last
}

// update notes whether an offer has connected by now. It reads that under the lock, since an offer can lapse as it connects.
func (s *serials) update(serial uint64, connected func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	word, bit := serial/64, uint64(1)<<(serial%64)
	if !connected() {
		s.unconnected[word] |= bit
	} else if s.unconnected[word] &^= bit; s.unconnected[word] == 0 {
		delete(s.unconnected, word)
	}
}

// NeverConnected reports whether the offer with that serial has not connected so far. It is false of any that the edge does not know.
func (e *Edge) NeverConnected(serial uint64) bool {
	s := &e.serials
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unconnected[serial/64]>>(serial%64)&1 != 0
}
