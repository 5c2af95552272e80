package repair

import "slices"

// maxQueued is more than a link that must queue repairs can send in the second for which they are of use.
const maxQueued = 128

// Queue holds the numbers of packets that have been asked for and must wait for the link, oldest first and each once.
type Queue []uint16

// Add enters a number, unless the queue is full.
func (q *Queue) Add(seq uint16) {
	if len(*q) == maxQueued {
		return
	}
	if at, found := slices.BinarySearchFunc(*q, seq, func(a, b uint16) int { return int(int16(a - b)) }); !found {
		*q = slices.Insert(*q, at, seq)
	}
}

// Pop takes the oldest. The queue must not be empty.
func (q *Queue) Pop() uint16 {
	seq := (*q)[0]
	*q = slices.Delete(*q, 0, 1)
	return seq
}
