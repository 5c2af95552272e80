// Package assemble turns one RTP track into whole frames, in order, each chained to a keyframe.
//
// It decides from standard headers alone, so an origin uses it on a sender's
// packets and a viewer on an edge's. A packet that arrives in order is copied
// at most once and costs no allocation.
package assemble

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// span is the most packets that can wait behind a hole: over 6 s at 6 Mbit/s.
	span = 4096
	// lookback is how many earlier numbers are asked for when a track's first
	// packet is no place to start, which means that the true first ones were lost.
	lookback = 16
	// awaited takes its place where those numbers are only waited for, which costs nothing.
	awaited = 64
)

// Config describes a track.
type Config struct {
	Codec media.Codec
	// Patience is how long a hole may hold up the packets behind it.
	Patience time.Duration
	// Persistence, if longer, takes its place while no keyframe has come behind the hole, so that waiting delays nothing.
	Persistence time.Duration
	// Tail, unless zero, is how long a frame may stand unfinished before its next packet is asked
	// for, which finds a lost last packet. It must exceed the pauses that pacing leaves in a frame.
	Tail time.Duration
	// AwaitStart treats a lost start as a browser does, which cannot know of packets before the
	// lowest that it has. They are not asked for, but are taken if they come before another keyframe.
	AwaitStart bool
	// Primed says that parameter sets came in the SDP, so the first keyframe need not bring them.
	Primed bool
	// Foreign says that any encoder may be sending, so its markers, repairs and jumps in numbering are checked before they are believed.
	Foreign bool
	// Deliver gets each decodable frame, which is good only until it returns.
	Deliver func(now mono.Time, frame *Frame)
	// Skip, unless nil, likewise gets the frames that are dropped for want of their chain.
	Skip func(now mono.Time, frame *Frame)
}

// Stats counts packets, except where it says frames.
type Stats struct {
	Received  uint64 // for the first time, as originals or as repairs
	Repaired  uint64 // filled a hole
	Lost      uint64 // were given up
	Garbled   uint64 // repairs that were noise
	Skipped   uint64 // frames
	Oversized uint64 // frames
}

// Assembler reassembles one track. It belongs to one goroutine.
type Assembler struct {
	config Config
	format codec.Format
	stats  Stats

	window *repair.Window[*packet] // nil until the first packet
	first  repair.Seq              // the lowest number received
	began  repair.Seq              // the number that came first
	keyAt  repair.Seq              // the highest number at which a decoder could start

	frames    framer
	screen    screen
	requests  requests
	reception reception
}

type packet struct {
	timestamp uint32
	last      bool // of its frame, by its marker
	beginsKey bool
	arrived   mono.Time
	payload   []byte
}

// set fills in the fields one by one. A literal is built elsewhere and copied, which stalls the processor for each packet.
func (p *packet) set(arrived mono.Time, timestamp uint32, last, beginsKey bool, payload []byte) {
	p.timestamp, p.last, p.beginsKey, p.arrived, p.payload = timestamp, last, beginsKey, arrived, payload
}

// held recycles the copies of packets that wait behind a hole.
var held = sync.Pool{New: func() any { return new(packet) }}

// New returns an assembler that waits for a keyframe.
func New(config Config) *Assembler {
	a := &Assembler{
		config:   config,
		format:   codec.FormatOf(config.Codec),
		requests: requests{roundTrip: firstRoundTrip},
	}
	if config.Foreign && config.Codec == media.H264 {
		a.frames.markers = untested
	}
	return a
}

// Push takes a packet of the track's own SSRC. The payload excludes RTP
// padding, so it is empty in a padding-only packet. Push does not keep it.
func (a *Assembler) Push(now mono.Time, header *rtp.Header, payload []byte) {
	if a.window == nil {
		a.start(now, header.SequenceNumber, payload)
	}
	if a.config.Foreign && !a.believesNumber(now, header, payload) {
		return
	}
	a.push(now, header, payload)
}

func (a *Assembler) push(now mono.Time, header *rtp.Header, payload []byte) {
	seq := a.window.End().Nearest(header.SequenceNumber)
	if !a.window.Fits(seq) {
		a.window.SkipTo(seq)
		a.interrupt()
	}
	if a.accept(now, seq, header, payload, false) {
		a.reception.received(now, header.Timestamp, a.config.Codec)
	}
}

// PushRTX takes a packet of the track's retransmission SSRC (RFC 4588).
func (a *Assembler) PushRTX(now mono.Time, header *rtp.Header, payload []byte) {
	const originalNumber = 2 // bytes; a shorter payload is only a bandwidth probe
	if a.window == nil || len(payload) < originalNumber {
		return
	}
	// A number that nobody can have asked for is part of a probe's filling, or noise.
	if seq := a.window.End().Nearest(binary.BigEndian.Uint16(payload)); seq <= a.window.End() || !a.config.Foreign {
		a.accept(now, seq, header, payload[originalNumber:], true)
	}
}

// NeedsKey reports whether the track has begun and nothing but a keyframe can be delivered next.
// It is false while a hole may yet be repaired, and while a keyframe is arriving.
func (a *Assembler) NeedsKey() bool {
	return a.window != nil && !a.frames.chained && !a.frames.startable && a.keyAt < a.window.Next()
}

// Break ends the chain, for an owner that could not use a frame. Deliver may call it.
func (a *Assembler) Break() { a.frames.chained = false }

// Reset drops all that is held and starts afresh at the next packet, without
// asking for those in between. Deliver and Skip must not call it.
func (a *Assembler) Reset() {
	a.window, a.reception, a.screen.stray = nil, reception{}, nil
	a.requests = requests{roundTrip: a.requests.roundTrip}
	a.interrupt()
}

// Stats returns the counts so far.
func (a *Assembler) Stats() Stats { return a.stats }

func (a *Assembler) start(now mono.Time, number uint16, payload []byte) {
	a.first = repair.Seq(number)
	a.began = a.first
	next := a.first
	if whole := a.format.BeginsKey(payload) || a.config.Primed && a.format.Begins(payload); !whole {
		next -= lookback
		if a.config.AwaitStart {
			next = a.first - awaited
		}
	}
	a.keyAt = next - 1
	a.window = repair.NewWindow[*packet](next, span)
	a.window.Expect(now, a.first)
}

// accept reports whether the packet was new.
func (a *Assembler) accept(now mono.Time, seq repair.Seq, header *rtp.Header, payload []byte, rtx bool) bool {
	resent := rtx || seq < a.window.End() || seq == a.window.End() && a.requests.tailRequests > 0
	if a.config.Foreign && resent && !a.believesRepair(payload) {
		return false
	}
	if !a.window.Wants(seq) {
		return false
	}
	var p packet
	p.set(now, header.Timestamp, header.Marker || a.config.Codec == media.Opus, a.format.BeginsKey(payload), payload)
	a.stats.Received++
	a.first = min(a.first, seq)
	if seq < a.window.End() {
		a.stats.Repaired++
		a.requests.filled(now, seq, rtx)
	} else {
		a.requests.advanced(now, !p.last && len(payload) > 0)
	}
	if p.beginsKey {
		a.keyAt = max(a.keyAt, seq)
	}

	if seq == a.window.Next() {
		a.window.SkipTo(seq + 1)
		a.consume(now, &p)
	} else {
		kept := held.Get().(*packet)
		kept.set(now, p.timestamp, p.last, p.beginsKey, append(kept.payload[:0], payload...))
		a.window.Put(now, seq, kept)
	}
	if a.window.Next() < a.window.End() {
		a.release(now)
	}
	return true
}

// release consumes the held packets that are next in order, giving up holes that are not worth waiting for.
func (a *Assembler) release(now mono.Time) {
	for a.window.Next() < a.window.End() {
		if p, ok := a.window.Pop(); ok {
			a.consume(now, p)
			held.Put(p)
			continue
		}
		hole := a.window.Next()
		since, _ := a.window.Blocked()
		// With no chain to save, nothing before the next keyframe is of any use.
		useless := !a.frames.chained && !a.frames.startable && a.keyAt > hole
		early := a.config.AwaitStart && hole < a.began && a.keyAt < hole
		useless = useless || a.screen.hopeless() && now.Sub(since) > 2*reorderWait
		patience := a.config.Patience
		if a.keyAt < hole {
			patience = max(patience, a.config.Persistence)
		}
		if !useless && (early || now.Sub(since) < patience) {
			return
		}
		if hole > a.first {
			a.stats.Lost++
		}
		a.window.SkipTo(hole + 1)
		a.interrupt()
	}
}

// Prefetch starts loading what a packet will touch beyond the Assembler itself.
func (a *Assembler) Prefetch() {
	prefetch.Value(a.window)
	prefetch.Closure(a.config.Deliver)
	payloads := a.frames.frame.Payloads
	prefetch.Slice(payloads[:min(cap(payloads), len(payloads)+16)])
	prefetch.Slice(a.frames.blocks[:min(1, cap(a.frames.blocks))])
}
