//go:build audit

package audit

import (
	"bytes"
	"fmt"
	"time"

	"github.com/pion/rtp"
)

// leastJump is how far the numbers must jump to pass for a backup's takeover. No loss on loopback comes near that.
const leastJump = 1000

// packet is one RTP packet in the record.
type packet struct {
	At        time.Duration
	Note      string
	Timestamp uint32
	Sequence  uint16
	Size      uint16
	Marker    bool
}

func newPacket(note string, p *rtp.Packet) packet {
	return packet{now(), note, p.Timestamp, p.SequenceNumber, uint16(len(p.Payload)), p.Marker}
}

type frame struct {
	truth
	At        time.Duration
	Timestamp uint32
	Jumped    bool // it is the first from a backup that has taken over
}

// finding is a broken promise.
type finding struct{ promise, detail string }

// downTrack is one track of one session, as it came off the wire. Nothing is reordered or filtered but
// copies of a packet that has already come. Every viewer is a witness, since loopback loses nothing.
type downTrack struct {
	packets  []packet
	frames   []frame
	findings []finding
	copies   int

	ssrc      uint32
	newest    uint16
	timestamp uint32
	pending   [][]byte
	jumped    bool
}

func (l *downTrack) flaw(promise, format string, arguments ...any) {
	l.findings = append(l.findings, finding{promise, fmt.Sprintf("at %v: ", now()) + fmt.Sprintf(format, arguments...)})
}

// add reports whether the packet completed a frame.
func (l *downTrack) add(mimeType string, p *rtp.Packet, resent bool) bool {
	step := int16(p.SequenceNumber - l.newest)
	if len(l.packets) == 0 {
		step = 1
	}
	if resent {
		l.packets = append(l.packets, newPacket("rtx", p))
	} else {
		l.packets = append(l.packets, newPacket("rtp", p))
	}
	// Pion queues RTX apart, so a copy can be read before its original.
	if resent || step <= 0 {
		l.copies++
		return false
	}
	switch {
	case step > leastJump:
		l.pending, l.jumped = nil, true
	case step > 1:
		l.flaw("P1 hole", "packet %d came after %d", p.SequenceNumber, l.newest)
	}
	l.ssrc, l.newest = p.SSRC, p.SequenceNumber
	if len(p.Payload) == 0 {
		return false
	}
	if len(l.pending) > 0 && p.Timestamp != l.timestamp {
		l.flaw("P1 damage", "frame %d has no end", l.timestamp)
		l.pending = nil
	}
	l.timestamp, l.pending = p.Timestamp, append(l.pending, p.Payload)
	if !p.Marker && mimeType != opus.MimeType {
		return false
	}
	coded := depacketize(mimeType, l.pending)
	l.pending = nil
	t, whole := readTruth(coded)
	if !whole {
		l.flaw("P1 damage", "frame %d is not as sent: %.60q", p.Timestamp, coded)
		return false
	}
	if mimeType == h264.MimeType && t.key() && (!bytes.HasPrefix(coded, []byte(nalSPS)) || !bytes.Contains(coded, []byte(nalPPS))) {
		l.flaw("P1 parameter sets", "keyframe %+v has none", t)
	}
	l.frames, l.jumped = append(l.frames, frame{t, now(), p.Timestamp, l.jumped}), false
	return true
}
