package egress

import (
	"encoding/binary"
	"slices"

	"spillway.example/spillway/internal/media/repair"
)

// loggedPackets is how far back Pion asks.
const loggedPackets = 512

// repairLog says how a track's latest packets have been repaired. A packet is forgotten when another takes its place.
type repairLog [loggedPackets]struct {
	seq    uint32
	number uint16 // transport-wide, of its latest repair
	tries  uint8
}

func (g *repairLog) note(seq, number repair.Seq) {
	entry := &g[seq%loggedPackets]
	if entry.seq != uint32(seq) {
		entry.seq, entry.tries = uint32(seq), 0
	}
	entry.number, entry.tries = uint16(number), max(entry.tries+1, entry.tries)
}

// Repaired returns how often a packet has been sent again as RTX, and the transport number of the last time, if the track has those.
// The track keeps that only from the first call on, since few viewers need it.
func (l *DownTrack) Repaired(wire uint16) (tries int, number repair.Seq) {
	if l.repairs == nil {
		l.repairs = new(repairLog)
	}
	seq := l.seq.Nearest(wire)
	if seq < 0 || l.repairs[seq%loggedPackets].seq != uint32(seq) {
		return 0, 0
	}
	entry := l.repairs[seq%loggedPackets]
	return int(entry.tries), l.tail.Nearest(entry.number)
}

// Skip ends the batch with an empty repair for each packet of the frame that a packet is part of, and returns how many those are.
// A receiver that takes them goes on as if the frame had never been. It does nothing unless the frame is disposable and has left whole.
//
// The last packet's goes first. A browser might otherwise take the slices that it has, behind a hole that is now filled, for a picture.
func (b *Batch) Skip(l *DownTrack, wire uint16) (packets int) {
	f, _ := l.recall(wire)
	if f.Frame == nil || !f.Disposable || l.exact || f.first+repair.Seq(len(f.Payloads)) > l.seq {
		return 0
	}
	for i := range slices.Backward(f.Payloads) {
		start := len(b.copies)
		b.copies = binary.BigEndian.AppendUint16(b.copies, uint16(f.first)+uint16(i))
		b.payloads = append(b.payloads, b.copies[start:])
		b.probes = append(b.probes, run{track: l, payloads: b.payloads[len(b.payloads)-1:], rtx: true, probe: true})
		r := &b.probes[len(b.probes)-1]
		r.header.set(l, &f, true)
		r.padded = int(r.header.size) + rtxPrefix
	}
	return len(f.Payloads)
}
