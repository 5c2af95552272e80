package assemble

import (
	"slices"
	"sync"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// maxFrameBytes bounds the memory that a frame without an end can take.
const maxFrameBytes = media.MaxFramePayloads * media.MaxPayload

// block holds payloads until their frame is whole. Blocks are pooled because a buffer per track grows to
// its largest keyframe: 140 kB for each of the lab's thousands of viewers, most of it idle and out of cache.
type block [16 << 10]byte

var blocks = sync.Pool{New: func() any { return new(block) }}

// Frame is the payloads of one picture or audio packet.
type Frame struct {
	Timestamp uint32
	Key       bool
	Arrived   mono.Time // when its earliest packet came
	Payloads  [][]byte
}

// framer is the state of the frame that is being gathered from packets in order.
type framer struct {
	frame  Frame
	size   int // of its payloads
	blocks []*block
	room   []byte // the unused end of the last block

	chained   bool // the frame before it was delivered, and nothing is missing since
	afterGap  bool // packets are missing just before it
	startable bool // it has a payload at which a decoder could start

	markers  markers
	proven   int       // the size of the largest keyframe that had its marker in the right place
	proof    int       // that of the frame before this, which did if the next slice begins a picture
	pictured bool      // it has coded media
	markedAt mono.Time // when its latest picture data came, if that had the marker; else zero
}

// consume takes the next packet in order.
func (a *Assembler) consume(now mono.Time, p *packet) {
	if len(p.payload) == 0 {
		return // padding only fills its number
	}
	f := &a.frames
	if a.endsBefore(p) {
		a.finish(now)
	}
	if f.size+len(p.payload) > maxFrameBytes || len(f.frame.Payloads) == span {
		a.stats.Oversized++
		a.interrupt()
	}
	if len(f.frame.Payloads) == 0 {
		f.frame.Timestamp, f.frame.Arrived = p.timestamp, p.arrived
	}
	f.frame.Arrived = min(f.frame.Arrived, p.arrived)
	f.startable = f.startable || p.beginsKey
	if a.endsWith(p) { // it needs no copy, since the frame is done with before the packet is
		f.frame.Payloads = append(f.frame.Payloads, slices.Clip(p.payload))
		a.finish(now)
	} else {
		f.frame.Payloads = append(f.frame.Payloads, f.keep(p.payload))
	}
}

// keep returns a copy of a payload that lasts until clear.
func (f *framer) keep(payload []byte) []byte {
	if len(f.room) < len(payload) {
		b := blocks.Get().(*block)
		f.blocks, f.room = append(f.blocks, b), b[:]
	}
	kept := f.room[:0]
	kept = append(kept, payload...) // a payload larger than a block gets memory of its own
	f.size, f.room = f.size+len(payload), f.room[min(len(payload), len(f.room)):]
	return slices.Clip(kept)
}

func (a *Assembler) finish(now mono.Time) {
	f := &a.frames
	// A gap may have held new parameter sets, and the old ones would give a damaged picture.
	whole := !f.afterGap || f.startable && a.format.Begins(f.frame.Payloads[0])
	f.frame.Key = whole && a.format.IsKey(f.frame.Payloads)
	f.chained = f.chained || f.frame.Key
	if f.proof = 0; f.frame.Key && f.markedAt != 0 {
		f.proof = f.size
	}
	if f.chained {
		a.config.Deliver(now, &f.frame)
	} else {
		a.stats.Skipped++
		if whole && a.config.Skip != nil {
			a.config.Skip(now, &f.frame)
		}
	}
	f.clear()
	f.afterGap = false
}

// interrupt drops the unfinished frame and ends the chain.
func (a *Assembler) interrupt() {
	a.frames.clear()
	a.frames.chained, a.frames.afterGap, a.frames.proof = false, true, 0
}

func (f *framer) clear() {
	for _, b := range f.blocks {
		blocks.Put(b)
	}
	clear(f.blocks)
	clear(f.frame.Payloads)
	f.frame.Payloads, f.blocks, f.room, f.size, f.startable = f.frame.Payloads[:0], f.blocks[:0], nil, 0, false
	f.pictured, f.markedAt = false, 0
}
