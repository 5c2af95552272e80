package simnet

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// headers is what Ethernet, IP and UDP add to a datagram, in bytes.
const headers = 42

// Path is a machine's way to the network. The zero Path is instant and loses nothing.
type Path struct {
	Delay   time.Duration // each way
	Loss    float64       // the share of packets lost at random, each way
	Bitrate float64       // the bit/s that the machine can send; unlimited if zero
	Packets float64       // the packets a second that pass, both ways together; unlimited if zero
	Queue   time.Duration // the longest that a packet waits for those limits; it is dropped if it would wait longer
	Burst   time.Duration // for how long unused Bitrate is saved up, as by a token bucket
}

// Usage is what a machine has used since it started.
type Usage struct {
	Busy          time.Duration // processor time
	Bits, Packets float64       // that its path has passed
	Dropped       int           // packets that found the path's queue full
}

// path is a Path in use.
type path struct {
	Path
	usage                   *Usage
	bitsFreeAt, slotsFreeAt mono.Time
}

// send returns when a packet has left the queue, or Never if it is dropped.
func (p *path) send(now mono.Time, size int, weight float64) mono.Time {
	if p.bitsFreeAt.Sub(now) > p.Queue {
		p.usage.Dropped++
		return mono.Never
	}
	at := p.receive(now, weight)
	if at == mono.Never {
		return at
	}
	bits := weight * float64(8*(size+headers))
	p.usage.Bits += bits
	return max(at, serve(&p.bitsFreeAt, now.Add(-p.Burst), bits, p.Bitrate))
}

// receive is send for a packet on its way in, which counts only against the packet rate.
func (p *path) receive(now mono.Time, weight float64) mono.Time {
	if p.slotsFreeAt.Sub(now) > p.Queue {
		p.usage.Dropped++
		return mono.Never
	}
	p.usage.Packets += weight
	return serve(&p.slotsFreeAt, now, weight, p.Packets)
}

// serve puts an amount in a queue that drains at the given rate, and returns when it is through.
func serve(freeAt *mono.Time, now mono.Time, amount, rate float64) mono.Time {
	if rate == 0 {
		return now
	}
	*freeAt = max(*freeAt, now).Add(time.Duration(amount / rate * float64(time.Second)))
	return *freeAt
}

// Bottleneck is a queue on the way to one machine or several.
type Bottleneck struct {
	Usage
	path path
}

// NewBottleneck returns one with the rate and the queue of a path.
func NewBottleneck(p Path) *Bottleneck {
	b := &Bottleneck{}
	b.path = path{Path: p, usage: &b.Usage}
	return b
}

// SetPath changes its rate and its queue.
func (b *Bottleneck) SetPath(p Path) { b.path.Path = p }
