package xdp

import (
	"net/netip"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
)

const (
	// Slack is the spare capacity behind a datagram's room, which its writer may use.
	Slack = 64

	// A frame begins lead bytes into a cache line. Behind IPv4 and an RTP header of 20 bytes, the payload then begins on one.
	lineSize, lead = 64, 2
	// fetchAhead is how far beyond a frame memory is fetched for writing.
	fetchAhead = 2560
	// framesPerFlush keeps the card busy during a long pass.
	framesPerFlush = 256
	// patience is how long a ring waits for a card that is behind. It then waits no more until the card has made room.
	// What the kernel sends meanwhile may overtake the ring's frames, and peers would ask for those again.
	patience = 50 * time.Millisecond
)

// driver is the other end of a ring.
type driver interface {
	// wake has it take what is published, and returns how many frames it has dropped.
	wake() (dropped int)
	// pause gives it a moment to make room.
	pause()
}

// Stats count a ring's datagrams since it opened.
type Stats struct {
	Datagrams, Bytes uint64 // that the ring took; the bytes are without headers
	Drops            uint64 // of those, how many the device refused
	Stalls           uint64 // times that the card made no room in time
}

// Ring sends one shard's datagrams. It belongs to one goroutine, but any may call Stats.
type Ring struct {
	driver driver
	pool   *pool
	tx     circle[descriptor]
	flows  flows
	flow   flow // of the peer that was last aimed at

	head, published uint32 // count the frames that were written, and those of which the card was told
	limit           uint32 // where head must stop, as of the last look at the card's progress
	at, end         int    // the room that is left in the block in hand; end is zero if there is none
	frames          int    // in that block
	frame           []byte // the one that Room last returned
	unpublished     int    // bytes
	stalled         bool

	datagrams, bytes, drops, stalls atomic.Uint64
}

// Aim chooses the ends of the datagrams that follow, and reports whether the ring can reach the peer now.
// An unspecified address to send from is chosen by the routing table.
func (r *Ring) Aim(from, to netip.AddrPort) bool {
	r.flow = r.flows.find(ends{from, to})
	return r.flow.reachable
}

// Room returns room for a datagram, which the caller fills before it calls Send.
// It returns nil if the datagram would have to be fragmented, or the card is too far behind.
func (r *Ring) Room(size int) []byte {
	if size > r.flow.largest {
		return nil
	}
	length := r.flow.headerSize + size
	span := spanOf(length)
	if r.at%pageSize+span > pageSize {
		r.at += pageSize - r.at%pageSize
	}
	if (r.at+span+Slack > r.end || r.head == r.limit) && !r.awaitRoom(span) {
		return nil
	}
	if ahead := r.at + fetchAhead; ahead < r.end {
		prefetch.ForWriting(r.pool.memory[ahead:min(ahead+span, r.end)])
	}
	start := r.at + lead
	r.frame = r.pool.memory[start : start+length : start+length+Slack]
	return r.frame[r.flow.headerSize:]
}

func spanOf(length int) int { return (lead + length + lineSize - 1) &^ (lineSize - 1) }

// Send queues the datagram in the last Room. It leaves at the next Flush, or earlier.
func (r *Ring) Send() {
	r.flow.writeHeaders(r.frame, uint16(r.head))
	r.tx.slots[r.head%slots] = descriptor{offset: uint64(r.at + lead), size: uint32(len(r.frame))}
	r.head, r.frames, r.at = r.head+1, r.frames+1, r.at+spanOf(len(r.frame))
	if r.unpublished += len(r.frame) - r.flow.headerSize; r.head-r.published >= framesPerFlush {
		r.Flush()
	}
}

// Flush has the card send all that is queued.
func (r *Ring) Flush() {
	if r.head != r.published {
		r.datagrams.Add(uint64(r.head - r.published))
		r.bytes.Add(uint64(r.unpublished))
		r.published, r.unpublished = r.head, 0
		r.tx.producer.Store(r.head)
	}
	if r.tx.consumer.Load() != r.head {
		r.pool.reap()
		if dropped := r.driver.wake(); dropped > 0 {
			r.drops.Add(uint64(dropped))
		}
	}
}

// awaitRoom finds a slot and memory for a frame.
func (r *Ring) awaitRoom(span int) bool {
	if r.findRoom(span) {
		r.stalled = false
		return true
	}
	if r.stalled {
		return false
	}
	for deadline := mono.Now().Add(patience); mono.Now() < deadline; {
		r.Flush()
		if r.driver.pause(); r.findRoom(span) {
			return true
		}
	}
	r.stalled = true
	r.stalls.Add(1)
	return false
}

func (r *Ring) findRoom(span int) bool {
	if r.at+span+Slack > r.end {
		if r.end != 0 {
			r.pool.release(r.end-blockSize, r.frames)
			r.at, r.end, r.frames = 0, 0, 0
		}
		block, ok := r.pool.take()
		if !ok {
			return false
		}
		r.at, r.end = block, block+blockSize
		prefetch.ForWriting(r.pool.memory[block:][:fetchAhead])
	}
	r.limit = r.tx.consumer.Load() + slots
	return r.head != r.limit
}

// Stats returns the ring's counters.
func (r *Ring) Stats() Stats {
	return Stats{Datagrams: r.datagrams.Load(), Bytes: r.bytes.Load(), Drops: r.drops.Load(), Stalls: r.stalls.Load()}
}
