package cache

import (
	"math/bits"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Frames were most of an edge's garbage, and each collection makes a busy edge late. So their memory is used again (journal/reused-frames.md).

const (
	// Smaller frames are not worth a loan.
	leastLoan = 1024
	// Sizes are rounded up to their first classBits binary digits, so by an eighth at most.
	classBits = 4
	// recallAfter is how long a frame that has left its track can still be repaired. Only a viewer who was catching up has just been sent one.
	recallAfter = time.Second
)

// lender gives frames their memory, and takes it back. It belongs to the store's writer.
type lender struct {
	// restedSince reports whether every reader has rested since a moment. While it is nil, nothing is lent.
	restedSince func(mono.Time) bool

	free     [bits.UintSize << classBits]sync.Pool // by class
	evicted  loans
	recalled loans
}

// loans is a queue, in the order of the time at which each joined it.
type loans []queuedLoan

type queuedLoan struct {
	*media.Loan
	at mono.Time
}

func (q *loans) pop() *media.Loan {
	first := (*q)[0].Loan
	(*q)[0], *q = queuedLoan{}, (*q)[1:]
	return first
}

// Reuse has the store lend memory for video frames. The function reports whether all who read their payloads have rested since a moment.
// Call it before the first frame.
func (s *Store) Reuse(restedSince func(mono.Time) bool) { s.lender.restedSince = restedSince }

// Lend returns memory of at least so many bytes for a video frame that only this store will be given, or nil.
func (s *Store) Lend(size int) *media.Loan {
	l := &s.lender
	if l.restedSince == nil || size < leastLoan {
		return nil
	}
	// Memory of up to half as much again will do. Each class would otherwise keep spares for its own busiest moment.
	for next := size; next <= size+size/2; {
		class, rounded := classOf(next)
		if memory, found := l.free[class].Get().(*[]byte); found {
			return &media.Loan{Memory: memory}
		}
		next = rounded + 1
	}
	_, rounded := classOf(size)
	return &media.Loan{Memory: new(make([]byte, rounded))}
}

// classOf returns the number of a size's class, and the largest size in that.
func classOf(size int) (class, rounded int) {
	shift := bits.Len(uint(size-1)) - classBits
	digits := (size - 1) >> shift
	return shift<<classBits | digits, (digits + 1) << shift
}

// evict notes that a frame has left its track.
func (l *lender) evict(now mono.Time, f *media.Frame) {
	if f.Loan != nil {
		l.evicted = append(l.evicted, queuedLoan{f.Loan, now})
	}
}

// reclaim recalls the loans that are due, and takes back those that nobody can be reading.
func (l *lender) reclaim(now mono.Time) {
	for len(l.recalled) > 0 && l.restedSince(l.recalled[0].at) {
		if loan := l.recalled.pop(); !loan.Kept() {
			class, _ := classOf(len(*loan.Memory))
			l.free[class].Put(loan.Memory)
		}
	}
	for len(l.evicted) > 0 && now.Sub(l.evicted[0].at) >= recallAfter {
		loan := l.evicted.pop()
		loan.Recall()
		l.recalled = append(l.recalled, queuedLoan{loan, mono.Now()}) // a reader may have taken it up since now was read
	}
}
