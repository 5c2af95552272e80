package egress

import "slices"

// nextTrain chooses the packets of the next send, and returns the size to pad them to.
// A send costs as much as ten packets, so a session that can spare the bytes has just one.
func (b *Batch) nextTrain(generous bool) (size int) {
	b.train = b.train[:0]
	if generous {
		return b.takeAll()
	}
	return b.takeAlike()
}

// takeAll takes every packet. Sound, which is gathered first, goes last: the end of a train needs no padding.
func (b *Batch) takeAll() (size int) {
	video := max(slices.IndexFunc(b.queues, func(q queue) bool { return b.packets[q.next].line.history != nil }), 0)
	split := b.queues[video].next
	for _, packets := range [...][]packet{b.packets[split:], b.packets[:split]} {
		for i := range packets {
			b.train, size = append(b.train, &packets[i]), max(size, packets[i].size)
		}
	}
	return size
}

// takeAlike takes from the heads of the queues all that a little padding brings to
// one size, and then one shorter packet to end the train.
func (b *Batch) takeAlike() (size int) {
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
