package xdp

import (
	"sync"
	"sync/atomic"
)

const (
	// A frame must not cross a page, which is also the size of the buffers into which the card receives.
	pageSize = 4096
	// Rings take memory a block at a time, so that they take a lock for every 50 frames or so.
	blockSize = 16 * pageSize
	// poolSize is what one of the card's queues may have waiting: 5 ms at 25 Gbit/s.
	poolSize = 16 << 20
	// slots is the length of a ring. Frames of 1 kB fill the pool first.
	slots = 1 << 14
)

// circle is one of the queues that the kernel shares with us. Its counters run on for ever.
type circle[T any] struct {
	producer, consumer, flags *atomic.Uint32
	slots                     *[slots]T
}

// descriptor is the kernel's struct xdp_desc.
type descriptor struct {
	offset  uint64
	size, _ uint32
}

// pool is the memory for frames of one of the card's queues. Several rings share it if there are more shards than queues.
type pool struct {
	memory []byte

	mu        sync.Mutex
	completed circle[uint64] // the offsets of frames that the card has finished with, in any order
	// unfinished counts a block's frames that the card has yet to finish with. They are added when its ring lets go of it,
	// so until then the count is zero or less, and no completion brings it to zero.
	unfinished [poolSize / blockSize]int32
	free       []int // offsets of blocks; the last was freed last, and so may still be in the cache
}

func newPool(memory []byte, completed circle[uint64]) *pool {
	p := &pool{memory: memory[:poolSize], completed: completed}
	for block := poolSize - blockSize; block >= 0; block -= blockSize {
		p.free = append(p.free, block)
	}
	return p
}

// take returns the offset of a free block, if there is one.
func (p *pool) take() (block int, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.collect()
	if len(p.free) == 0 {
		return 0, false
	}
	block, p.free = p.free[len(p.free)-1], p.free[:len(p.free)-1]
	return block, true
}

// release lets go of a block into which so many frames were written.
func (p *pool) release(block, frames int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(block/blockSize, int32(frames))
}

// reap makes room for more completions. The card stops when it has none.
func (p *pool) reap() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.collect()
}

func (p *pool) collect() {
	at, end := p.completed.consumer.Load(), p.completed.producer.Load()
	if at == end {
		return
	}
	for ; at != end; at++ {
		p.count(int(p.completed.slots[at%slots]/blockSize), -1)
	}
	p.completed.consumer.Store(end)
}

func (p *pool) count(index int, frames int32) {
	if p.unfinished[index] += frames; p.unfinished[index] == 0 {
		p.free = append(p.free, index*blockSize)
	}
}
