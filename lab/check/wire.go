package check

import (
	"fmt"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// wire is one line of one session as it reaches a witness, before the client
// has reordered, repaired or filtered anything.
type wire struct {
	session, line int
	reader        synth.Reader
	chain         chain
	first         uint32 // the first frame accepted
	started       bool
	sequence      uint16 // the highest number so far
	timestamp     uint32
	midFrame      bool
}

// Packet judges a video packet at a witness, as it arrives: decrypted, without
// padding, and not a retransmission. The session is the one that Admitted returned.
// Once the witness's own link or a cut has lost a packet, the wire proves nothing and is ignored.
func (v *Viewer) Packet(now time.Time, session, line int, header *rtp.Header, payload []byte) {
	v.update(now, func(at record.Millis) {
		if !v.lostNothing(session) {
			return
		}
		w := v.wire(session, line)
		flaw := func(kind record.FlawKind, frame uint32, detail string) {
			v.flaw(record.Flaw{At: at, Kind: kind, Stream: v.account.Lines[line].Stream, Frame: int64(frame), Wire: true, Detail: detail})
		}
		if !w.advance(header, flaw) || len(payload) == 0 {
			return
		}
		if w.midFrame && header.Timestamp != w.timestamp {
			cut, _ := w.reader.Finish() // it is flawed whatever the reader says
			flaw(record.Damaged, cut.Frame, "its last packet never came")
		}
		w.reader.Add(payload)
		w.timestamp, w.midFrame = header.Timestamp, !header.Marker
		if header.Marker {
			v.finishWireFrame(w, flaw)
		}
	})
}

type flawFunc func(kind record.FlawKind, frame uint32, detail string)

// advance follows the sequence numbers, and reports whether the packet is new.
func (w *wire) advance(header *rtp.Header, flaw flawFunc) bool {
	step := int16(header.SequenceNumber - w.sequence)
	switch {
	case !w.started:
	case step == 0: // parameter sets are sent twice under one number, and every receiver drops the copy
		return false
	case step < 0:
		flaw(record.Reorder, w.chain.last.Frame, fmt.Sprintf("packet %d came after packet %d", header.SequenceNumber, w.sequence))
		return false
	case step > 1:
		flaw(record.Hole, w.chain.last.Frame, fmt.Sprintf("%d packets are missing after it, from number %d", step-1, w.sequence+1))
	}
	w.started, w.sequence = true, header.SequenceNumber
	return true
}

func (v *Viewer) finishWireFrame(w *wire, flaw flawFunc) {
	begun, hasParameterSets := w.chain.begun, w.reader.HasParameterSets()
	truth, err := w.reader.Finish()
	if kind, detail := w.chain.accept(truth, err); kind != "" {
		flaw(kind, truth.Frame, detail)
		return
	}
	if !begun {
		w.first = truth.Frame
		if !hasParameterSets {
			flaw(record.Damaged, truth.Frame, "the session's first keyframe has no parameter sets")
		}
	}
	// Two sessions overlap during a move, so their packets may interleave, but their frames may not.
	for i := range v.wires {
		other := &v.wires[i]
		switch {
		case other.line != w.line || !other.chain.begun:
		case other.session < w.session && truth.Frame <= other.chain.last.Frame:
			flaw(record.Repeat, truth.Frame, fmt.Sprintf("the previous edge had already sent frame %d", other.chain.last.Frame))
		case other.session > w.session && truth.Frame >= other.first:
			flaw(record.Repeat, truth.Frame, fmt.Sprintf("the next edge had already begun at frame %d", other.first))
		}
	}
}

func (v *Viewer) wire(session, line int) *wire {
	for i := len(v.wires) - 1; i >= 0; i-- {
		if w := &v.wires[i]; w.session == session && w.line == line {
			return w
		}
	}
	v.wires = append(v.wires, wire{session: session, line: line, chain: chain{tag: v.pictures[line].video.tag}})
	return &v.wires[len(v.wires)-1]
}
