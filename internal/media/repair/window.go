// Package repair puts numbered packets back in order and says which to ask for again.
package repair

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Seq is an unwrapped sequence number.
type Seq int64

// Nearest returns the number closest to s whose low 16 bits are wire.
func (s Seq) Nearest(wire uint16) Seq { return s + Seq(int16(wire-uint16(s))) }

// Window releases packets strictly in order. It holds those that arrive behind
// a hole until the hole is filled, or until its owner gives up and skips it.
type Window[T any] struct {
	slots []slot[T] // a ring whose length is a power of two, grown on demand
	span  Seq       // the most that end may lead next
	next  Seq       // the first number not yet released
	end   Seq       // one past the highest number known to exist
}

type slot[T any] struct {
	packet  T
	present bool
	missed  mono.Time // when the hole was noticed
	asked   mono.Time // when it was last asked for; zero if never
}

// NewWindow returns a window that expects first next and spans at most span numbers.
func NewWindow[T any](first Seq, span int) *Window[T] {
	return &Window[T]{slots: make([]slot[T], 8), span: Seq(span), next: first, end: first}
}

// Next returns the first number not yet released.
func (w *Window[T]) Next() Seq { return w.next }

// End returns one past the highest number known to exist.
func (w *Window[T]) End() Seq { return w.end }

// Fits reports whether seq is near enough to be held. If not, the owner must skip ahead.
func (w *Window[T]) Fits(seq Seq) bool { return seq < w.next+w.span }

// Expect records that all numbers below end exist, so that a lost last packet becomes a hole.
func (w *Window[T]) Expect(now mono.Time, end Seq) {
	end = min(end, w.next+w.span)
	for Seq(len(w.slots)) < end-w.next {
		w.grow()
	}
	for ; w.end < end; w.end++ {
		*w.at(w.end) = slot[T]{missed: now}
	}
}

// Wants reports whether Put would take seq.
func (w *Window[T]) Wants(seq Seq) bool {
	return seq >= w.next && w.Fits(seq) && (seq >= w.end || !w.at(seq).present)
}

// Put stores a packet. It reports false for a repeat, and for one that does not fit.
func (w *Window[T]) Put(now mono.Time, seq Seq, packet T) bool {
	if !w.Wants(seq) {
		return false
	}
	w.Expect(now, seq+1)
	*w.at(seq) = slot[T]{packet: packet, present: true}
	return true
}

// Pop releases the next packet, if it is here.
func (w *Window[T]) Pop() (packet T, ok bool) {
	if w.next == w.end || !w.at(w.next).present {
		return packet, false
	}
	packet = w.at(w.next).packet
	w.SkipTo(w.next + 1)
	return packet, true
}

// Blocked reports whether a hole holds up the window, and when it was noticed.
func (w *Window[T]) Blocked() (since mono.Time, blocked bool) {
	if w.next == w.end || w.at(w.next).present {
		return 0, false
	}
	return w.at(w.next).missed, true
}

// SkipTo gives up every number below seq.
func (w *Window[T]) SkipTo(seq Seq) {
	for ; w.next < min(seq, w.end); w.next++ {
		*w.at(w.next) = slot[T]{}
	}
	w.next = max(w.next, seq)
	w.end = max(w.end, seq)
}

// Holes returns how many numbers are missing.
func (w *Window[T]) Holes() (count int) {
	for seq := w.next; seq < w.end; seq++ {
		if !w.at(seq).present {
			count++
		}
	}
	return count
}

// Hole returns when a hole was noticed, and whether it has been asked for.
func (w *Window[T]) Hole(seq Seq) (missed mono.Time, asked bool) {
	return w.at(seq).missed, w.at(seq).asked != 0
}

// Unasked returns how many holes were noticed by a time and have never been asked for, and the highest of them.
func (w *Window[T]) Unasked(by mono.Time) (count int, highest Seq) {
	for seq := w.next; seq < w.end; seq++ {
		if hole := w.at(seq); !hole.present && hole.asked == 0 && hole.missed <= by {
			count, highest = count+1, seq
		}
	}
	return count, highest
}

// LastUnasked returns the lowest of the last so many holes that have never been asked for, up to a number.
func (w *Window[T]) LastUnasked(highest Seq, count int) (lowest Seq) {
	for lowest = highest; lowest > w.next; lowest-- {
		if hole := w.at(lowest); !hole.present && hole.asked == 0 {
			if count--; count == 0 {
				break
			}
		}
	}
	return lowest
}

// Schedule says when a hole is worth a request.
type Schedule struct {
	Reorder time.Duration // the wait before the first request, in case the packet is only late
	Retry   time.Duration // the wait between requests: a little over a round trip
	MaxAge  time.Duration // holes that were noticed longer ago are passed over; zero is no limit
	Skip    Seq           // how many of the window's first numbers to pass over
	Limit   int           // the most holes to ask for at once
}

// Due appends the holes to ask for now, lowest first, and notes that they were asked for.
func (w *Window[T]) Due(holes []Seq, now mono.Time, s Schedule) []Seq {
	for seq, left := w.next+s.Skip, s.Limit; seq < w.end && left > 0; seq++ {
		hole := w.at(seq)
		if age := now.Sub(hole.missed); hole.present || age < s.Reorder || s.MaxAge > 0 && age > s.MaxAge || now.Sub(hole.asked) < s.Retry {
			continue
		}
		hole.asked = now
		holes = append(holes, seq)
		left--
	}
	return holes
}

func (w *Window[T]) at(seq Seq) *slot[T] { return &w.slots[seq&Seq(len(w.slots)-1)] }

func (w *Window[T]) grow() {
	slots := make([]slot[T], 2*len(w.slots))
	for seq := w.next; seq < w.end; seq++ {
		slots[seq&Seq(len(slots)-1)] = *w.at(seq)
	}
	w.slots = slots
}
