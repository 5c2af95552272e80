package assemble

import (
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
)

// maxFrameBytes bounds the memory that a frame without an end can take.
const maxFrameBytes = media.MaxFramePayloads * media.MaxPayload

// Frame is the payloads of one timestamp.
type Frame struct {
	Timestamp uint32
	Key       bool
	Arrived   mono.Time // when its earliest packet came
	Payloads  [][]byte
}

// framer is the state of the frame that is being gathered from packets in order.
type framer struct {
	frame  Frame
	buffer []byte // holds the frame's payloads

	chained   bool // the frame before it was delivered, and nothing is missing since
	afterGap  bool // packets are missing just before it
	startable bool // it has a payload at which a decoder could start
}

// consume takes the next packet in order.
func (a *Assembler) consume(now mono.Time, p *packet) {
	if len(p.payload) == 0 {
		return // padding only fills its number
	}
	f := &a.frames
	if len(f.frame.Payloads) > 0 && p.timestamp != f.frame.Timestamp {
		a.finish(now) // no number is missing, so the sender merely left out the marker
	}
	if len(f.buffer)+len(p.payload) > maxFrameBytes || len(f.frame.Payloads) == span {
		a.interrupt()
	}
	if len(f.frame.Payloads) == 0 {
		f.frame.Timestamp, f.frame.Arrived = p.timestamp, p.arrived
	}
	f.frame.Arrived = min(f.frame.Arrived, p.arrived)
	f.startable = f.startable || a.format.BeginsKey(p.payload)
	// If the buffer moves, the earlier payloads keep the old one alive.
	start := len(f.buffer)
	f.buffer = append(f.buffer, p.payload...)
	f.frame.Payloads = append(f.frame.Payloads, slices.Clip(f.buffer[start:]))
	if p.last {
		a.finish(now)
	}
}

func (a *Assembler) finish(now mono.Time) {
	f := &a.frames
	// A gap may have held new parameter sets, and the old ones would give a damaged picture.
	whole := !f.afterGap || f.startable && a.format.Begins(f.frame.Payloads[0])
	f.frame.Key = whole && a.format.IsKey(f.frame.Payloads)
	f.chained = f.chained || f.frame.Key
	if f.chained {
		a.stats.Delivered++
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
	a.frames.chained, a.frames.afterGap = false, true
}

func (f *framer) clear() {
	f.frame.Payloads, f.buffer, f.startable = f.frame.Payloads[:0], f.buffer[:0], false
}
