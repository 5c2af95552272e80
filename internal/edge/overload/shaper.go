package overload

import (
	"slices"
	"time"
)

// A shaped rate is kept for firstHold. That doubles each time the path overflows at it again, up to longestHold.
const firstHold, longestHold = 40 * time.Second, 5 * time.Minute

// shaper finds a path that passes bursts faster than it can go on, as a token bucket does.
//
// No probe tells that from a path that has widened, since the media that a probe holds back refills the bucket.
// Only seats do, and those cannot be taken back. So once such a path has overflowed, its bursts count no more.
type shaper struct {
	carried [5]float64 // bit/s, in the last group and those before
	rate    Rate       // of the last overflow
	left    Rate       // the capacity after the last cut
	until   int64      // the slot at which its hold ends
	hold    time.Duration
}

func (s *shaper) endGroup(bits float64) {
	copy(s.carried[1:], s.carried[:])
	s.carried[0] = bits
}

// overflowed takes the rate at which a standing queue was served in a slot, and the capacity that the path had been taken for.
// A path that has narrowed also falls short of its bursts. But it carries less than it did, and has not overflowed at that rate before.
func (s *shaper) overflowed(at int64, rate, capacity Rate) {
	// Bits and packets must both show it, since the one that is not short rises freely.
	above := func(r Rate) bool { return !r.exceeds(capacity.Times(admitLimit[bits])) }
	// But if the bits have risen since the last cut, and the path overflows at that cut's rate again, it is no wider, whichever is short.
	relapsed := capacity.Bits > near*s.left.Bits && rate.Bits < outrunBy*s.left.Bits && s.left.Bits < outrunBy*rate.Bits
	if !above(rate) && !relapsed {
		return // the seats that it gave do fit
	}
	again := relapsed || above(s.left) && rate.Bits < near*s.rate.Bits && s.rate.Bits < near*rate.Bits && at-s.until < slotsIn(firstHold)
	narrowed := narrowedBy*rate.Bits <= slices.Max(s.carried[:])
	switch outgrown := !narrowed && s.carried[1] > 0 && rate.Bits >= max(s.carried[0], s.carried[1]) && at-s.until >= slotsIn(firstHold); {
	case again:
		s.hold = min(max(2*s.hold, firstHold), longestHold)
	case outgrown:
		s.hold = firstHold
	default:
		s.hold = 0
	}
	s.rate, s.until = rate, at+slotsIn(s.hold)
}

func (s *shaper) holds(at int64) bool { return at < s.until }

// bound returns how much of a burst's rate counts in a slot.
func (s *shaper) bound(at int64, burst Rate) Rate {
	if s.holds(at) {
		return burst.atMost(s.rate)
	}
	return burst
}
