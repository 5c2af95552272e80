package intake

import (
	"sync"
	"sync/atomic"
)

// These were measured on net/http, and TestConnectionsTakeNoMoreThanTheyAreCharged holds them to it.
const (
	// connectionSize is the goroutine and the buffers of a connection that is idle. It includes usualBuffer for reading.
	connectionSize, usualBuffer = 24 << 10, 2 << 10
	// secureSize is the state of TLS, and multiplexingSize that with the second goroutine and the state of HTTP/2.
	secureSize, multiplexingSize = 3 << 10, 14 << 10
	// frameSize is the most that HTTP/2 reads or writes at once.
	frameSize = 16 << 10
	// Each request over HTTP/2 leaves a queue and entries in the header tables, until rememberedRequests have filled them.
	rememberedSize, rememberedRequests = 768, 40
	// regularSize is the footprint of a connection that has fetched many files over HTTP/2.
	regularSize = connectionSize + multiplexingSize + frameSize + rememberedRequests*rememberedSize
)

// footprint is the memory that a connection keeps while it is idle. The buffers of TLS and HTTP/2 never
// shrink, so it follows from the most that the connection has carried. Each note returns by how much it has grown.
type footprint struct {
	secure, multiplexed atomic.Bool

	mu                          sync.Mutex
	buffer, written, remembered int // the largest so far
	grown                       int // beyond connectionSize
}

// noteRead takes the room that a read was given, which over TLS is what its buffer has free.
func (f *footprint) noteRead(room int) int { return f.raise(&f.buffer, room) }

func (f *footprint) noteWrite(bytes int) int { return f.raise(&f.written, min(bytes, frameSize)) }

func (f *footprint) noteRequests(served int64) int {
	return f.raise(&f.remembered, int(min(served, rememberedRequests))*rememberedSize)
}

func (f *footprint) noteMultiplexed() int {
	f.multiplexed.Store(true)
	return f.raise(&f.buffer, 0)
}

func (f *footprint) raise(most *int, to int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	*most = max(*most, to)
	was, buffer := f.grown, max(f.buffer-usualBuffer, 0)
	switch {
	case f.multiplexed.Load():
		f.grown = multiplexingSize + buffer + min(buffer, frameSize) + f.written + f.remembered
	case f.secure.Load():
		f.grown = secureSize + buffer
	}
	return f.grown - was
}

func (f *footprint) size() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return connectionSize + f.grown
}
