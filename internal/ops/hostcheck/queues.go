package hostcheck

import "sync"

// QueueDrops counts the packets that the send queues of the machine's network interfaces drop, whichever program sent them.
// A socket cannot count those, because Linux reports such a send as a success (journal/bugs/queue-drops-not-counted.md).
type QueueDrops struct {
	mu    sync.Mutex
	last  map[queueID]uint32 // nil before the first reading
	total uint64
}

// queueID names the send queue of one interface.
type queueID struct {
	link   int
	handle uint32
}

// Count returns the drops since its first call. It never falls, even if a queue is replaced or removed.
func (d *QueueDrops) Count() (uint64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	drops, err := readQueueDrops()
	if err != nil {
		return 0, err
	}
	if d.last == nil {
		d.last = drops
	}
	for queue, count := range drops {
		if count >= d.last[queue] {
			count -= d.last[queue]
		}
		d.total += uint64(count)
	}
	d.last = drops
	return d.total, nil
}
