package check

import (
	"fmt"
	"slices"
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

	torn      bool          // a cut may have dropped part of the frame that is being read
	unchained bool          // or the frame that the next whole one depends on
	resumedAt record.Millis // when a packet last came after a cut, if one has
	beforeCut uint32        // the last frame accepted before that cut
}

// Packet judges a video packet at a witness, as it arrives: decrypted, without
// padding, and not a retransmission. The session is the one that Admitted returned.
// Once the witness's own link has lost a packet, the wire proves nothing and is ignored.
func (v *Viewer) Packet(now time.Time, session, line int, header *rtp.Header, payload []byte) {
	v.packet(now, session, line, header, payload, (*synth.Reader).Add)
}

// PacketAV1 is Packet for one with that payload type.
func (v *Viewer) PacketAV1(now time.Time, session, line int, header *rtp.Header, payload []byte) {
	v.packet(now, session, line, header, payload, (*synth.Reader).AddAV1)
}

func (v *Viewer) packet(now time.Time, session, line int, header *rtp.Header, payload []byte, add func(*synth.Reader, []byte)) {
	v.update(now, func(at record.Millis) {
		if v.lossy {
			return
		}
		w := v.wire(session, line)
		flaw := func(kind record.FlawKind, frame uint32, detail string) {
			v.flaw(record.Flaw{At: at, Kind: kind, Stream: v.account.Lines[line].Stream, Frame: int64(frame), Wire: true, Detail: detail})
		}
		if !v.advance(at, w, header, flaw) || len(payload) == 0 {
			return
		}
		if w.midFrame && header.Timestamp != w.timestamp {
			cut, _ := w.reader.Finish() // it is flawed whatever the reader says
			flaw(record.Damaged, cut.Frame, "its last packet never came")
		}
		add(&w.reader, payload)
		w.timestamp, w.midFrame = header.Timestamp, !header.Marker
		if header.Marker {
			v.finishWireFrame(w, flaw)
		}
	})
}

type flawFunc func(kind record.FlawKind, frame uint32, detail string)

// advance follows the sequence numbers, and reports whether the packet is new.
func (v *Viewer) advance(at record.Millis, w *wire, header *rtp.Header, flaw flawFunc) bool {
	if !w.started {
		v.carryOver(at, w, header)
	}
	step := int16(header.SequenceNumber - w.sequence)
	switch {
	case !w.started:
		if v.cuts.touched(w.session, longAgo) {
			v.resume(at, w)
		}
	case step == 0: // parameter sets are sent twice under one number, and every receiver drops the copy
		return false
	case step < 0:
		flaw(record.Reorder, w.chain.last.Frame, fmt.Sprintf("packet %d came after packet %d", header.SequenceNumber, w.sequence))
		return false
	case step > 1:
		dropped := v.cuts.explain(w.sequence+1, packetID{v.account.Sessions[w.session].Edge, header.SSRC, header.SequenceNumber})
		if missing := int(step) - 1 - dropped; missing > 0 {
			flaw(record.Hole, w.chain.last.Frame, fmt.Sprintf("%d packets are missing after it, from number %d", missing, w.sequence+1))
		}
		if dropped > 0 {
			v.resume(at, w)
		}
	}
	w.started, w.sequence = true, header.SequenceNumber
	return true
}

// carryOver lets a migrated session's wire go on from the last edge's, if its first packet has the very next number.
// The decoder then sees one unbroken stream, whose next frame need not be a keyframe. As within a session, packets that a cut has dropped may be missing.
func (v *Viewer) carryOver(at record.Millis, w *wire, header *rtp.Header) {
	for session := w.session; session > 0; session-- {
		if s := &v.account.Sessions[session]; !s.Migrated && s.Admitted != record.Never { // an offer that is under way ends nothing
			return
		}
		i := slices.IndexFunc(v.wires, func(last wire) bool { return last.session == session-1 && last.line == w.line })
		if i < 0 {
			continue // that edge sent nothing on this line
		}
		last := &v.wires[i]
		missing := int(header.SequenceNumber - last.sequence - 1)
		dropped := v.cuts.explain(last.sequence+1, packetID{v.account.Sessions[last.session].Edge, header.SSRC, header.SequenceNumber})
		if last.chain.begun && missing == dropped && (missing > 0 || !last.midFrame) {
			w.chain, w.first, w.sequence, w.started = last.chain, last.chain.last.Frame+1, header.SequenceNumber-1, true
			w.torn, w.unchained = last.torn, last.unchained
			if missing > 0 {
				v.resume(at, w)
			}
		}
		return
	}
}

// resume takes up a wire after a cut. Repairs do not show on it, so the chain begins again at the next whole frame.
func (v *Viewer) resume(at record.Millis, w *wire) {
	_, _ = w.reader.Finish() // the cut has spoilt that frame
	w.midFrame, w.torn, w.unchained = false, true, true
	if w.resumedAt == 0 || at-w.resumedAt > searchTime {
		w.beforeCut = w.chain.last.Frame
	}
	w.resumedAt, v.cuts.lastAt[w.session] = at, at
}

// leftForCut reports whether the viewer asked for its next session because of a cut. The old edge cannot know where that one begins.
func (v *Viewer) leftForCut(w *wire) bool {
	return w.resumedAt != 0 && v.account.Sessions[w.session+1].Asked <= w.resumedAt+searchTime
}

// lastBeforeMove returns the last frame of an old session that the next one has to come after.
func (v *Viewer) lastBeforeMove(w *wire) uint32 {
	if v.leftForCut(w) {
		return w.beforeCut
	}
	return w.chain.last.Frame
}

func (v *Viewer) finishWireFrame(w *wire, flaw flawFunc) {
	begun, hasParameterSets := w.chain.begun, w.reader.HasParameterSets()
	truth, err := w.reader.Finish()
	torn, unchained := w.torn, w.unchained
	if w.torn = false; torn && err != nil || unchained && !begun && err == nil && !truth.Key {
		return
	}
	if w.unchained = false; unchained && begun {
		w.chain.assumeReference(truth)
	}
	if kind, detail := w.chain.accept(truth, err); kind != "" {
		flaw(kind, truth.Frame, detail)
		return
	}
	if !begun {
		w.first = truth.Frame
		if !hasParameterSets && !unchained {
			flaw(record.Damaged, truth.Frame, "the session's first keyframe has no parameter sets")
		}
	}
	// Two sessions overlap during a move, so their packets may interleave, but their frames may not.
	for i := range v.wires {
		other := &v.wires[i]
		switch {
		case other.line != w.line || !other.chain.begun:
		case other.session < w.session && truth.Frame <= v.lastBeforeMove(other):
			flaw(record.Repeat, truth.Frame, fmt.Sprintf("the previous edge had already sent frame %d", v.lastBeforeMove(other)))
		case other.session > w.session && truth.Frame >= other.first && !v.leftForCut(w):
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
