package egress

import (
	"math"
	"slices"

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

// Sent describes what a batch sent.
type Sent struct {
	Numbered int // packets that took a transport number
	Fresh    int // packets that were not repairs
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
	if seq == l.history.frames[0].first {
		l.opened = repaired
	}
	b.add(l.packet(f, int(seq-f.first), !l.exact))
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

// Send writes and empties the batch. Its packets take transport numbers from first on.
func (b *Batch) Send(w Writer, first repair.Seq) Sent {
	var sent Sent
	for left := len(b.packets); left > 0; left -= len(b.train) {
		size := b.makeTrain()
		for i, p := range b.train {
			if i == len(b.train)-1 || p.rigid() {
				p.send(w, p.size, first, &sent)
			} else {
				p.send(w, size, first, &sent)
			}
		}
	}
	b.packets, b.queues, b.bytes = b.packets[:0], b.queues[:0], 0
	return sent
}

// makeTrain takes from the heads of the queues all that padding can bring to one
// size, which it returns. A train may end in one shorter packet, which is how sound rides for free.
func (b *Batch) makeTrain() (size int) {
	b.train = b.train[:0]
	for i, q := range b.queues {
		if b.ready(i) {
			size = max(size, b.packets[q.next].size)
		}
	}
	smallest := size
	var last *queue
	for i := range b.queues {
		if !b.ready(i) {
			continue
		}
		for q := &b.queues[i]; q.next < q.end; q.next++ {
			p := &b.packets[q.next]
			if max(size, p.size)-min(smallest, p.size) > maxPadding {
				if p.size < size && (last == nil || p.size < b.packets[last.next].size) {
					last = q
				}
				break
			}
			size, smallest = max(size, p.size), min(smallest, p.size)
			b.train = append(b.train, p)
		}
	}
	if last != nil {
		b.train = append(b.train, &b.packets[last.next])
		last.next++
	}
	return size
}

// ready reports whether a queue has packets, and no earlier queue has any of the same line.
func (b *Batch) ready(i int) bool {
	q := b.queues[i]
	return q.next < q.end && !slices.ContainsFunc(b.queues[:i], func(earlier queue) bool {
		return earlier.next < earlier.end && b.packets[earlier.next].line == b.packets[q.next].line
	})
}

func (p *packet) send(w Writer, size int, first repair.Seq, sent *Sent) {
	l, number := p.line, first+repair.Seq(sent.Numbered)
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
		if l.opened == 0 {
			l.opened = number
		}
		if p.seq == uint16(l.seq-1) {
			l.tail = number
		}
	}
	if p.rtx {
		l.rtx++
	} else {
		sent.Fresh++
		l.packets, l.octets = l.packets+1, l.octets+uint32(len(p.payload))
	}
}
