package overload

import (
	"math"
	"slices"
	"time"
)

// A shaped rate is kept for firstHold. That doubles each time the path overflows at it again, up to longestHold.
const firstHold, longestHold = 40 * time.Second, 5 * time.Minute

// After that it grows by a factor of e in growthSpan, which is so slow that the next overflow is a slight one.
const growthSpan, hurriedSpan = time.Minute, 8 * time.Second

// shaper finds a path that passes bursts faster than it can go on, as a token bucket does.
//
// No probe tells that from a path that has widened, since the media that a probe holds back refills the bucket.
// So once such a path has overflowed, its bursts count no more, and later only a little more at a time.
type shaper struct {
	past
	before past  // as it was when the latest overflow began
	cutAt  int64 // the latest cut of that

	hold time.Duration
	// onlyBits lets its packets rise, as lower layers need. If it is those that are short, the next overflow cuts the bits to suit.
	onlyBits bool
	hurried  bool // the rate may be that of a link which only a few viewers share
}

// past is what a shaper remembers of a path.
type past struct {
	carried [5]float64 // bit/s, in the last group and those before
	taken   Rate       // the capacity that it was taken for
	rate    Rate       // of the last overflow
	left    Rate       // the capacity after the last cut
	until   int64      // the slot at which its hold ends
}

func (s *shaper) endGroup(bits float64) {
	copy(s.carried[1:], s.carried[:])
	s.carried[0] = bits
}

// overflowed takes the rate at which a standing queue was served in a slot, and the capacity that the path had been taken for.
// A path that has narrowed also falls short of its bursts. But it carries less than it did, and has not overflowed at that rate before.
// A bucket that is running dry is measured too high, so one overflow may take several cuts. Each is compared with what came before them all.
func (s *shaper) overflowed(at int64, rate, capacity Rate) {
	goesOn := s.cutAt > 0 && at-s.cutAt < slotsIn(group)
	if s.cutAt, s.taken = at, capacity; !goesOn {
		s.before = s.past
	} else if s.holds(at) && narrowedBy*rate.Bits > s.rate.Bits {
		s.rate = rate
		return
	}
	was := &s.before
	// Bits and packets must both show it, since the one that is not short rises freely.
	above := func(r Rate) bool { return !r.exceeds(was.taken.Times(admitLimit[bits])) }
	// But if the bits have risen since the last cut, and the path overflows at that cut's rate again, it is no wider, whichever is short.
	relapsed := was.taken.Bits > near*was.left.Bits && rate.Bits < outrunBy*was.left.Bits && was.left.Bits < outrunBy*rate.Bits
	if !above(rate) && !relapsed && !s.bounds(at) {
		return // the seats that it gave do fit
	}
	alike := rate.Bits < near*was.rate.Bits && was.rate.Bits < near*rate.Bits
	again := relapsed || alike && (s.bounds(at) || above(was.left) && at-was.until < slotsIn(firstHold))
	narrowed := narrowedBy*rate.Bits <= slices.Max(was.carried[:])
	switch outgrown := !narrowed && was.carried[1] > 0 && rate.Bits >= max(was.carried[0], was.carried[1]) && at-was.until >= slotsIn(firstHold); {
	case min(was.carried[3], was.carried[4]) > disproofRatio*rate.Bits: // it sustained far more before all this, so it has narrowed, and may widen as soon
		s.hold = 0
	case again:
		s.hold = min(max(2*s.hold, firstHold), longestHold)
	case outgrown:
		s.hold = firstHold
	default:
		s.hold = 0
	}
	s.rate, s.until, s.hurried, s.onlyBits = rate, at+slotsIn(s.hold), false, s.onlyBits && again
}

func (s *shaper) holds(at int64) bool { return at < s.until }

// policed takes the rate of a path that has dropped packets without queueing any.
func (s *shaper) policed(at int64, rate Rate) {
	if s.rate, s.onlyBits = rate, true; !s.holds(at) && near*rate.Bits >= slices.Max(s.carried[:]) {
		s.hold = max(s.hold, firstHold)
		s.until, s.hurried = at+slotsIn(s.hold), false
	}
}

// growth returns how many times its rate a shaped path may be taken for in a slot.
func (s *shaper) growth(at int64) float64 {
	span := growthSpan
	if s.hurried {
		span = hurriedSpan
	}
	return math.Exp(float64(max(at-s.until, 0)) / float64(slotsIn(span)))
}

// retry hurries the trying of a rate for which too few viewers have spoken, now that there are more.
func (s *shaper) retry(at int64) {
	if s.bounds(at) && !s.hurried {
		s.rate, s.until, s.hurried = s.rate.Times(s.growth(at)), at, true
	}
}

// bounds reports whether the path is held to its rate, or is still being tried at a little more.
func (s *shaper) bounds(at int64) bool { return s.hold > 0 && s.growth(at) < disproofRatio }

// bound returns how much of a burst's rate counts in a slot.
func (s *shaper) bound(at int64, burst Rate) Rate {
	if !s.bounds(at) {
		return burst
	}
	most := s.rate.Times(s.growth(at))
	if s.onlyBits {
		most.Packets = burst.Packets
	}
	return burst.atMost(most)
}
