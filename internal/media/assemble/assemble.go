// Package assemble turns one RTP track into whole frames, in order, each chained to a keyframe.
//
// It decides from standard headers alone, so an origin uses it on a sender's
// packets and a viewer on an edge's. A packet that arrives in order is copied
// at most once and costs no allocation.
package assemble

import (
	"bytes"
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
	// longestHole is the most packets in a row that a browser asks for. A backup edge that takes over skips more.
	longestHole = 1000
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
	// The same holds after a jump in the numbers, as when a backup edge takes over.
	AwaitStart bool
	// Primed says that parameter sets came in the SDP, so the first keyframe need not bring them.
	Primed bool
	// Foreign says that any encoder may be sending, so its markers, repairs and jumps in numbering are checked before they are believed.
	Foreign bool
	// ExactMarkers says that a foreign sender has vouched for its markers, which are then believed until one proves early.
	ExactMarkers bool
	// Repairs is how a foreign sender answers requests.
	Repairs Repairs
	// Examine, unless nil, decides whether a marker ends a foreign sender's frame. It gets the payloads so far of a frame that can be
	// delivered, at each marker and at each Settle and Poll after that. The frame then goes to Deliver or Skip before any other comes here.
	Examine func(payloads [][]byte) Extent
	// Deliver gets each decodable frame, which is good only until it returns.
	Deliver func(now mono.Time, frame *Frame)
	// Skip, unless nil, likewise gets all that is dropped: frames without their chain, and parts of frames.
	Skip func(now mono.Time, frame *Frame)
}

// Repairs is a way of sending lost packets again.
type Repairs uint8

const (
	// RTX repairs begin with the number that was asked for, which noise would not.
	RTX Repairs = iota
	// Plain repairs have nothing to show that they are true, so the first wait until the sender has been tried.
	Plain
	// NoRepairs are asked for.
	NoRepairs
)

// Stats counts packets, except where it says frames.
type Stats struct {
	Received  uint64 // for the first time, as originals or as repairs
	Repaired  uint64 // filled a hole
	Lost      uint64 // were given up
	Forgone   uint64 // those of them for whose repair the uplink had no room
	Garbled   uint64 // repairs that were noise
	Skipped   uint64 // frames
	Oversized uint64 // frames
}

// Assembler reassembles one track. It belongs to one goroutine.
type Assembler struct {
	config  Config
	format  codec.Format
	framing codec.Framing
	stats   Stats

	window *repair.Window[*packet] // nil until the first packet
	first  repair.Seq              // the lowest number received
	lowest repair.Seq              // the same, since the last jump whose start was awaited
	began  repair.Seq              // the number that came first, likewise
	keyAt  repair.Seq              // the highest number at which a decoder could start

	newest uint32 // the timestamp of the highest number
	inKey  bool   // that is part of a keyframe
	resume bool   // the numbers before the next packet's are not to be asked for

	frames    framer
	screen    screen
	trial     trial
	budget    budget
	requests  requests
	reception reception
}

type packet struct {
	timestamp uint32
	last      bool // of its frame, by its marker
	beginsKey bool
	void      bool // it is an edge's empty repair, which says that no frame needs this one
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
		budget:   budget{left: leastBudget},
		format:   codec.FormatOf(config.Codec),
		framing:  codec.FramingOf(config.Codec),
		requests: requests{roundTrip: firstRoundTrip},
	}
	if config.Foreign && a.framing == codec.BySlices && !config.ExactMarkers {
		a.frames.markers = untested
	}
	if config.Repairs == Plain {
		a.trial.owed = 1
	}
	return a
}

// Push takes a packet of the track's own SSRC. The payload excludes RTP
// padding, so it is empty in a padding-only packet. Push does not keep it.
func (a *Assembler) Push(now mono.Time, header *rtp.Header, payload []byte) {
	if a.window == nil {
		a.start(now, header, payload)
	}
	if a.config.Foreign && !a.believesNumber(now, header, payload) {
		return
	}
	a.push(now, header, payload)
	a.recall(now)
}

func (a *Assembler) push(now mono.Time, header *rtp.Header, payload []byte) {
	seq := a.number(header)
	if a.resume && seq >= a.window.End() {
		a.skipTo(now, seq)
		a.resume, a.first, a.lowest, a.reception = false, seq, seq, reception{}
	} else if !a.window.Fits(seq) || !a.config.Foreign && seq > a.window.End()+longestHole {
		a.jumpTo(now, seq, payload)
	}
	if a.accept(now, seq, header, payload, false) {
		a.reception.received(now, header.Timestamp, a.config.Codec)
	}
}

// jumpTo goes on at a packet that is far ahead. If that is no place to start, the packets just before it may yet come.
func (a *Assembler) jumpTo(now mono.Time, seq repair.Seq, payload []byte) {
	if a.config.AwaitStart && !a.format.BeginsKey(payload) {
		a.lowest, a.began = seq, seq
		seq -= awaited
	}
	a.skipTo(now, seq)
}

// skipTo gives up all that is below seq.
func (a *Assembler) skipTo(now mono.Time, seq repair.Seq) {
	a.interrupt(now, int(seq-a.window.Next()))
	a.window.SkipTo(seq)
}

// PushRTX takes a packet of the track's retransmission SSRC (RFC 4588).
func (a *Assembler) PushRTX(now mono.Time, header *rtp.Header, payload []byte) {
	const originalNumber = 2 // bytes; a shorter payload, or one of zeros, is only a bandwidth probe
	if a.window == nil || len(payload) < originalNumber || a.config.Foreign && len(bytes.TrimLeft(payload, "\x00")) == 0 {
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

// Discard drops all that is held and goes on at the next new packet, without asking for those
// in between. What it has had before, it still refuses. Deliver and Skip must not call it.
func (a *Assembler) Discard(now mono.Time) {
	if a.window != nil {
		a.skipTo(now, a.window.End())
		a.resume, a.screen.stray, a.requests.tailSince = true, nil, 0
	}
}

// Reset is Discard for a source with numbers of its own.
func (a *Assembler) Reset(now mono.Time) {
	a.Discard(now)
	a.interrupt(now, span) // nobody knows how many it has sent
	a.window, a.trial = nil, trial{verdict: a.trial.verdict}
	a.requests = requests{roundTrip: a.requests.roundTrip}
}

// Stats returns the counts so far.
func (a *Assembler) Stats() Stats { return a.stats }

func (a *Assembler) start(now mono.Time, header *rtp.Header, payload []byte) {
	a.first, a.newest = repair.Seq(header.SequenceNumber), header.Timestamp
	a.lowest, a.began = a.first, a.first
	next := a.first
	if whole := a.format.BeginsKey(payload) || a.config.Primed && a.format.Begins(payload); !whole && !a.resume {
		next -= lookback
		if a.config.AwaitStart {
			next = a.first - awaited
		}
	}
	a.keyAt, a.requests.highest, a.requests.tail = next-1, next-1, next-1
	a.window = repair.NewWindow[*packet](next, span)
	a.window.Expect(now, a.first)
}

// accept reports whether the packet was new.
func (a *Assembler) accept(now mono.Time, seq repair.Seq, header *rtp.Header, payload []byte, rtx bool) bool {
	if a.config.Foreign {
		if !a.window.Wants(seq) {
			a.repeated(now, seq, payload)
			if !a.trial.garbles { // else every hole is given up before its repair comes, and the trial must go on
				return false
			}
		}
		a.budget.gauge.filled(now, seq)
		asked := seq <= a.requests.highest || seq == a.requests.tail
		if (rtx || asked) && !a.trial.sampled(seq) && !a.believesRepair(seq, header, payload, rtx) {
			return false
		}
	}
	return a.take(now, seq, header, payload, rtx)
}

// take is accept for a packet that is believed.
func (a *Assembler) take(now mono.Time, seq repair.Seq, header *rtp.Header, payload []byte, rtx bool) bool {
	if !a.window.Wants(seq) {
		return false
	}
	var p packet
	p.set(now, header.Timestamp, header.Marker || a.config.Codec == media.Opus, a.format.BeginsKey(payload), payload)
	p.void = rtx && len(payload) == 0 && !a.config.Foreign
	a.stats.Received++
	a.first, a.lowest = min(a.first, seq), min(a.lowest, seq)
	if seq < a.window.End() {
		a.stats.Repaired++
		missed, asked := a.window.Hole(seq)
		if !rtx && (!asked || a.config.Repairs == RTX) {
			a.requests.overtaking.note(now, now.Sub(missed))
		}
		a.requests.filled(now, seq, now.Sub(missed), rtx)
	} else {
		a.requests.advanced(now, !p.last && len(payload) > 0)
		if len(payload) > 0 && a.config.Foreign {
			a.advance(now, seq, &p)
		}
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
		kept.void = p.void
		a.window.Put(now, seq, kept)
	}
	if a.window.Next() < a.window.End() {
		a.release(now)
	}
	return true
}

// advance notes a foreign sender's packet that is above all before it.
func (a *Assembler) advance(now mono.Time, seq repair.Seq, p *packet) {
	a.budget.earn(now, int(seq-a.window.End()), a.inKey)
	a.inKey = a.config.Codec != media.Opus && (p.beginsKey || a.inKey && p.timestamp == a.newest)
	a.newest, a.trial.latest = p.timestamp, sample{seq: seq, payload: append(a.trial.latest.payload[:0], p.payload...)}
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
		useless = useless || a.trial.garbles && now.Sub(since) > 2*reorderWait
		patience := a.config.Patience + min(a.budget.putOff(since), a.config.Patience/2)
		if a.keyAt < hole {
			patience = max(patience, a.config.Persistence)
		}
		if !useless && (early || now.Sub(since) < patience) {
			return
		}
		a.giveUp(now)
	}
}

// giveUp skips the hole that is next in order.
func (a *Assembler) giveUp(now mono.Time) {
	hole := a.window.Next()
	if hole > a.lowest {
		a.stats.Lost++
	}
	a.skipTo(now, hole+1)
}

// Prefetch starts loading what a packet will touch beyond the Assembler itself.
func (a *Assembler) Prefetch() {
	prefetch.Value(a.window)
	prefetch.Closure(a.config.Deliver)
	payloads := a.frames.frame.Payloads
	prefetch.Slice(payloads[:min(cap(payloads), len(payloads)+16)])
	prefetch.Slice(a.frames.blocks[:min(1, cap(a.frames.blocks))])
}
