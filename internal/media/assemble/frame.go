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
	// Missing is how many packets were lost just before it, not counting those known to belong to a picture that had begun.
	Missing int
	// End says how a foreign sender's frame ended.
	End End
	// Partial marks, for Skip, payloads that may be only part of a frame.
	Partial bool
}

// framer is the state of the frame that is being gathered from packets in order.
type framer struct {
	frame  Frame
	size   int // of its payloads
	blocks []*block
	room   []byte // the unused end of the last block

	chained   bool // the frame before it was delivered, and nothing is missing since
	afterGap  bool // packets are missing just before it
	cutOff    bool // those interrupted a picture, whose timestamp the frame still has
	lacked    bool // and that picture lacked its marker
	startable bool // it has a payload at which a decoder could start

	voiding bool   // the latest packet was of a frame that the edge has skipped
	voided  uint32 // its timestamp

	markers     markers
	marks       bool      // the sender sets them
	markerless  bool      // it sends VP8, and has never set one
	unmarked    int       // frames that have ended since the last one
	markedTwice bool      // it has had a marker before its end
	pictured    bool      // it has coded media
	coded       int       // its bytes from there to the marker
	largest     int       // the same, of the largest picture since the latest keyframe began
	heardAt     mono.Time // when the latest packet came
	endedAt     mono.Time // when the picture before it had its marker
	markedAt    mono.Time // when its latest picture data came, if that had the marker; else zero
}

// consume takes the next packet in order.
func (a *Assembler) consume(now mono.Time, p *packet) {
	f := &a.frames
	if f.heardAt = p.arrived; f.voids(p) || len(p.payload) == 0 {
		return // padding only fills its number
	}
	if a.endsBefore(p) {
		a.finish(now)
	}
	if f.size+len(p.payload) > maxFrameBytes || len(f.frame.Payloads) == span {
		a.stats.Oversized++
		a.interrupt(now, 0)
	}
	if len(f.frame.Payloads) == 0 {
		if f.cutOff && p.timestamp == f.frame.Timestamp {
			f.frame.Missing = 0
		} else if f.lacked {
			f.frame.Missing = max(f.frame.Missing-1, 0)
		}
		f.frame.Timestamp, f.frame.Arrived, f.cutOff, f.lacked = p.timestamp, p.arrived, false, false
	}
	f.frame.Arrived = min(f.frame.Arrived, p.arrived)
	f.startable = f.startable || p.beginsKey
	if a.endsWith(p) && a.config.Examine == nil { // it needs no copy, since the frame is done with before the packet is
		f.frame.Payloads = append(f.frame.Payloads, slices.Clip(p.payload))
		a.finish(now)
		return
	}
	f.frame.Payloads = append(f.frame.Payloads, f.keep(p.payload))
	if p.last && a.extent() == Complete {
		a.finish(now)
	}
}

// voids reports whether a packet is of a frame that the edge has skipped. What has come of that frame is dropped, and the chain holds.
func (f *framer) voids(p *packet) bool {
	if p.void {
		if f.frame.Timestamp == p.timestamp {
			f.clear()
		}
		f.voided = p.timestamp
	}
	f.voiding = p.void || f.voiding && p.timestamp == f.voided
	return f.voiding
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

// finish is the only way out for a frame. It delivers one that lacks no packet and has its chain.
func (a *Assembler) finish(now mono.Time) {
	f := &a.frames
	// A gap may have held new parameter sets, and the old ones would give a damaged picture.
	whole := !f.afterGap || f.startable && a.format.Begins(f.frame.Payloads[0])
	if f.frame.End = a.end(); f.frame.End == MarkerMissing && a.config.Examine == nil {
		whole, f.chained = false, false
	}
	if f.pictured && f.markedAt == 0 {
		a.endedUnmarked()
	}
	f.frame.Key = whole && a.format.IsKey(f.frame.Payloads)
	if f.frame.Key && f.markers == early && !f.markedTwice {
		f.markers = untested
	}
	if f.frame.Key {
		f.largest = 0
	}
	if f.pictured {
		f.largest, f.endedAt = max(f.largest, f.coded), f.markedAt
	}
	if f.chained = f.chained || f.frame.Key; f.chained {
		a.config.Deliver(now, &f.frame)
	} else {
		a.stats.Skipped++
		a.skip(now, whole && f.frame.End != MarkerMissing)
	}
	f.clear()
	f.afterGap, f.frame.Missing = false, 0
}

func (a *Assembler) skip(now mono.Time, whole bool) {
	if f := &a.frames; a.config.Skip != nil {
		f.frame.Partial = !whole
		a.config.Skip(now, &f.frame)
		f.frame.Partial = false
	}
}

// interrupt drops the unfinished frame and ends the chain, because some packets will never come.
func (a *Assembler) interrupt(now mono.Time, missing int) {
	f := &a.frames
	if len(f.frame.Payloads) > 0 {
		a.skip(now, false)
		f.cutOff, f.lacked, f.frame.Missing = f.pictured, a.lacksMarker(), 0
	}
	f.clear()
	f.chained, f.afterGap = false, true
	f.frame.Missing += missing
}

func (f *framer) clear() {
	for _, b := range f.blocks {
		blocks.Put(b)
	}
	clear(f.blocks)
	clear(f.frame.Payloads)
	f.frame.Payloads, f.blocks, f.room, f.size, f.startable = f.frame.Payloads[:0], f.blocks[:0], nil, 0, false
	f.pictured, f.markedTwice, f.markedAt, f.coded = false, false, 0, 0
}
