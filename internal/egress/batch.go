package egress

import (
	"math"

	"spillway.example/spillway/internal/repair"
)

// Unlimited is a limit that no batch reaches.
const Unlimited = math.MaxInt

// Writer encrypts and queues packets. A transport.Conn is one.
type Writer interface {
	NewRTP(size int) []byte
	SendRTP(packet []byte)
}

// Batch gathers all that is due to one viewer, and sends it as trains of equal packets.
// It is scratch space: a shard needs only one, and after the first few uses it allocates nothing.
type Batch struct {
	packets []packet
	queues  []queue   // one for each run of a line's packets, which must keep their order
	train   []*packet // the one being made up
	bytes   int
}

// queue is a stretch of packets.
type queue struct{ next, end int }

// Account is what a session carries from one batch to the next. The zero Account is a new session's.
type Account struct {
	numbered repair.Seq // the latest transport-wide number
	padding  int        // the bytes that it may spend on saving sends
}

const (
	// paddingPercent is the share of its bytes that a session may spend on padding.
	// With all headers, 7 Mbit/s of media then takes under 1.15 times that on the wire.
	paddingPercent = 7
	maxSaved       = 8000
)

// Sent describes what a batch sent.
type Sent struct {
	First    repair.Seq // the first transport number
	Numbered int        // packets that took one
	Fresh    int        // packets that were not repairs
	Bytes    int
}

// Bytes returns the size of what has been gathered.
func (b *Batch) Bytes() int { return b.bytes }

// Take gathers the line's frame in hand, or as much of it as brings the batch to limit bytes.
func (b *Batch) Take(l *Line, limit int) {
	for !l.Idle() && b.bytes < limit {
		b.add(l.packet(&l.sending, l.offset, false))
		l.seq++
		if l.offset++; l.offset == len(l.sending.Payloads) {
			l.sending = sentFrame{}
		}
	}
}

// Repair gathers a packet that the viewer asks for again, and reports whether the line still has it.
func (b *Batch) Repair(l *Line, wire uint16) bool {
	seq := l.seq.Nearest(wire)
	if l.history == nil || seq >= l.seq {
		return false
	}
	f := l.history.find(seq)
	if f == nil {
		return false
	}
	if seq == l.key {
		l.opened = repaired
	}
	p := l.packet(f, int(seq-f.first), !l.exact)
	p.repair = true
	b.add(p)
	return true
}

func (b *Batch) add(p packet) {
	if n := len(b.packets); n == 0 || b.packets[n-1].line != p.line {
		b.queues = append(b.queues, queue{n, n})
	}
	b.packets = append(b.packets, p)
	b.queues[len(b.queues)-1].end++
	b.bytes += p.size
}

// Send writes and empties the batch.
func (b *Batch) Send(w Writer, account *Account) Sent {
	sent := Sent{First: account.numbered + 1}
	for left := len(b.packets); left > 0; left -= len(b.train) {
		size := b.nextTrain(account.padding > 0)
		for i, p := range b.train {
			if i < len(b.train)-1 && p.stretches(size) {
				p.send(w, size, &sent)
			} else {
				p.send(w, p.size, &sent)
			}
		}
	}
	account.numbered += repair.Seq(sent.Numbered)
	account.padding = min(max(account.padding+b.bytes*paddingPercent/100-(sent.Bytes-b.bytes), -maxSaved), maxSaved)
	b.packets, b.queues, b.bytes = b.packets[:0], b.queues[:0], 0
	return sent
}

func (p *packet) send(w Writer, size int, sent *Sent) {
	l, number := p.line, sent.First+repair.Seq(sent.Numbered)
	copies := 1
	if p.twice {
		copies = 2
	}
	for range copies {
		out := w.NewRTP(size)
		p.write(out, uint16(number))
		w.SendRTP(out)
		sent.Bytes += size
	}
	if l.Numbered() {
		sent.Numbered++
		if l.opened == 0 && p.seq == uint16(l.key) {
			l.opened = number
		}
		if p.seq == uint16(l.seq-1) {
			l.tail = number
		}
	}
	if !p.repair {
		sent.Fresh++
	}
	if p.rtx {
		l.rtx++
	} else {
		l.packets, l.octets = l.packets+1, l.octets+uint32(len(p.payload))
	}
}
