package egress

import (
	"encoding/binary"
	"math"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/gcm"
)

// Unlimited is a limit that no batch reaches.
const Unlimited = math.MaxInt

// Writer encrypts and queues packets, and keeps none of them. A transport.Conn is one.
type Writer interface {
	WriteRTP(packets []gcm.Packet)
}

// Batch gathers all that is due to one viewer, and sends it as trains of equal packets.
// It is scratch space: a shard needs only one, and after the first few uses it allocates nothing.
type Batch struct {
	runs   []run
	bytes  int
	probes []run

	// A repair's payload begins with its original sequence number, so it is a copy.
	copies   []byte
	payloads [][]byte

	resends []*gcm.Packet // audio packets to send again. Some may be written only with this batch
	red     redCache

	row     []slot
	cuts    []cutting
	packets []gcm.Packet
}

// Account is what a session carries from one batch to the next. The zero Account is a new session's.
type Account struct {
	Padding Padding

	numbered repair.Seq // the latest transport-wide number
	padding  int        // the bytes that it may spend on saving sends
}

// Sent describes what a batch sent.
type Sent struct {
	First     repair.Seq // the first transport number
	Numbered  int        // packets that took one
	Fresh     int        // packets that were not repairs
	SmallHead bool       // the first packet held only parameter sets, without padding
	Bytes     int
	Video     int // of those, the payload of fresh video
}

// Bytes returns the size of what has been gathered.
func (b *Batch) Bytes() int { return b.bytes }

// Take gathers the track's frame in hand, or as much of it as brings the batch to limit bytes.
func (b *Batch) Take(l *DownTrack, limit int) {
	for !l.Idle() && b.bytes < limit {
		taken := len(b.add(l, &l.sending, l.offset, limit, false).payloads)
		l.seq += repair.Seq(taken)
		if l.offset += taken; l.offset == len(l.sending.Payloads) {
			l.finish()
		}
	}
	l.hold()
}

// Repair gathers a packet that the viewer asks for again, and reports whether the track still has it.
func (b *Batch) Repair(l *DownTrack, wire uint16) bool {
	f, seq := l.recall(wire)
	if f.Frame == nil || f.Loan.Recalled() {
		return false
	}
	if seq == l.key {
		l.opened = repaired
	}
	r := b.add(l, &f, int(seq-f.first), 0, !l.exact)
	if r.repair = true; r.rtx {
		start := len(b.copies)
		b.copies = append(binary.BigEndian.AppendUint16(b.copies, wire), r.payloads[0]...)
		b.payloads = append(b.payloads, b.copies[start:])
		r.payloads, r.twice = b.payloads[len(b.payloads)-1:], false
		r.size, r.bytes, b.bytes = r.size+rtxPrefix, r.bytes+rtxPrefix, b.bytes+rtxPrefix
	}
	return true
}

// add gathers a run from a frame's packet on. It has more than that one only while the batch is below limit bytes.
func (b *Batch) add(l *DownTrack, f *sentFrame, index, limit int, rtx bool) *run {
	// It is filled in place, since copying a struct that has just been written field by field stalls the processor.
	b.runs = append(b.runs, run{})
	r, video := &b.runs[len(b.runs)-1], f.Track != media.Audio
	r.track, r.seq, r.rtx = l, f.first+repair.Seq(index), rtx
	r.header.set(l, f, rtx)
	if r.twice = index == 0 && f.Preamble; r.twice {
		limit = 0
	}
	r.extend(f.Payloads[index:], limit-b.bytes)
	r.marker = video && index+len(r.payloads) == len(f.Payloads)
	b.bytes += r.bytes
	return r
}

// Send writes and empties the batch.
func (b *Batch) Send(w Writer, account *Account) Sent {
	sent := Sent{First: account.numbered + 1}
	if len(b.runs)+len(b.resends)+len(b.probes) == 0 {
		return sent
	}
	row := b.lineUp()
	b.cutIntoTrains(row, account.price())
	if len(row) > 0 {
		head := &b.runs[row[0].run]
		sent.SmallHead = head.twice && head.padded == head.size
	}
	for _, s := range row {
		b.write(&b.runs[s.run], &sent)
	}
	for _, p := range b.resends {
		b.packets = append(b.packets, *p)
		sent.Bytes += p.Size()
	}
	account.settle(b.bytes, sent.Bytes)
	for i := range b.probes {
		b.write(&b.probes[i], &sent)
	}
	w.WriteRTP(b.packets)
	account.numbered += repair.Seq(sent.Numbered)
	b.runs, b.resends, b.probes, b.bytes = b.runs[:0], b.resends[:0], b.probes[:0], 0
	b.copies, b.payloads, b.packets = b.copies[:0], b.payloads[:0], b.packets[:0]
	return sent
}

func (b *Batch) write(r *run, sent *Sent) {
	start := len(b.packets)
	b.packets = slices.Grow(b.packets, r.packets())[:start+r.packets()]
	r.write(b.packets[start:], sent)
	if kept := r.track.audio.at(r.seq); kept != nil {
		kept.packet = b.packets[start]
	}
}
