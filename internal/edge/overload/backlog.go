package overload

import "time"

const (
	// allowance is the longest queue that the edge lets grow on its path. The usual wait for feedback covers a shorter one.
	allowance = 200 * time.Millisecond
	// Feedback is awaited behind a queue of up to deepestQueue.
	deepestQueue = 2500 * time.Millisecond
	// A queue must have been served for leastServed to show a rate.
	leastServed = 250 * time.Millisecond
)

// boundBacklog cuts the limit as soon as the path holds more than the allowance of what has been sent.
//
// Rounds are too slow for that. A path with a fifth of the rate takes half a second to serve one, and the edge sends five more meanwhile.
// So this goes by the latest trains to have arrived. They give a rougher rate, so it leaves a limit that is nearly right to the rounds.
func (p *path) boundBacklog() {
	if !p.vote.standing || !p.mayOverrule() {
		return
	}
	wait, rate, grew := p.backlog(max(p.soundFrom, p.cutAt+round))
	// Small packets are charged for more bits than they have, and those of a keyframe are not. A rate that may be
	// mostly a keyframe's does not show that lowest layers of small packets are too much, so that is left to the rounds.
	if p.earlier.Bits <= leastCharge*p.earlier.Packets && rate.Bits < p.earlier.Bits {
		return
	}
	if c := p.capacity(); grew && (!p.enforced() || rate.share(c)*near <= 1) {
		p.heardAt, p.queue.longest = p.present, wait
		p.overflowed(rate.Times(cruiseGain), p.limited() && p.sending().share(c) > holdFrom)
	}
}

// backlog follows a queue back from the latest timed slot, as far as another. It returns the latest wait and the rate at which the queue
// was served, if it has grown by the allowance while trains kept arriving. Receivers that stall make long waits too, but after a pause.
func (h *history) backlog(from int64) (wait time.Duration, rate Rate, grew bool) {
	var first, last int64
	var pause, longest time.Duration
	for n := h.present; n >= max(from, h.present-slotsIn(deepestQueue)); n-- {
		s := h.slot(n)
		if s.timed == 0 {
			continue
		}
		if s.witness().wait < leastQueue {
			break
		}
		if last == 0 {
			last = n
		} else {
			pause = max(pause, h.slot(first).quickest[0].leftAt().Sub(s.quickest[len(s.quickest)-1].leftAt()))
		}
		first, longest = n, max(longest, s.witness().wait)
	}
	if first == last {
		return 0, Rate{}, false
	}
	head, tail, t := h.slot(first).witness(), h.slot(last).witness(), h.sum(first, last)
	took := tail.leftAt().Sub(head.leftAt())
	steady := took >= leastServed && pause < took/3 && t.timed >= 2*leastTrains
	return tail.wait, t.over(took), steady && tail.wait-head.wait >= allowance && tail.wait >= longest*2/3
}
