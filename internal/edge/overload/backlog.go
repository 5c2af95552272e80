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
	// Some receivers take the queue that a cut leaves behind for their own delay. Between their trains and those of the others it seems to
	// grow all at once, as on a path with next to no rate. So for a while only a queue that has grown over several rounds is believed.
	leastSlots := int64(1)
	if p.enforced() && p.present-p.cutAt < slotsIn(burstVote) {
		leastSlots = 2 * round
	}
	wait, rate, over, grew := p.backlog(max(p.soundFrom, p.cutAt+round), leastSlots)
	// Small packets are charged for more bits than they have, and those of a keyframe are not. A rate that may be
	// mostly a keyframe's does not show that lowest layers of small packets are too much, so that is left to the rounds.
	if p.earlier.Bits <= leastCharge*p.earlier.Packets && rate.Bits < p.earlier.Bits {
		return
	}
	if c := p.capacity(); grew && (!p.enforced() || rate.share(c)*near <= 1) {
		p.heardAt, p.queue.longest = p.present, wait
		p.overflowed(rate.Times(cruiseGain), p.limited() && p.sending().share(c) > holdFrom)
		p.measured = over
	}
}

// stretch is the slots over which a rate was measured, and the loss that had been reported of them by then.
type stretch struct {
	first, last int64
	loss        float64
}

// correctBacklog cuts the limit again once it is known that the queue dropped much of what it seemed to serve.
// A train that is lost whole is reported only after the next has passed the queue.
func (p *path) correctBacklog() {
	m := p.measured
	if m.last == 0 || p.present-m.first >= int64(len(p.slots)) || !p.limited() {
		return
	}
	t := p.sum(m.first, m.last)
	if share := (1 - t.loss()) / (1 - m.loss); share*near < 1 {
		p.queue.longest = p.slot(m.last).witness().wait
		p.overflowed(p.cutWith.Times(share), false)
		p.measured = stretch{m.first, m.last, t.loss()}
	}
}

// backlog follows a queue back from the latest timed slot, as far as another. It returns the present wait and the rate at which the queue
// was served, if it has grown by the allowance while trains kept arriving. Receivers that stall make long waits too, but after a pause.
func (h *history) backlog(from, leastSlots int64) (wait time.Duration, rate Rate, over stretch, grew bool) {
	var first, last int64
	var pause, longest time.Duration
	for n := h.present; n >= max(from, h.present-slotsIn(deepestQueue)); n-- {
		s := h.slot(n)
		if s.timed == 0 {
			continue
		}
		// A keyframe's first trains may meet no queue, and its last ones a full one.
		began := s.witness().wait < leastQueue
		if began && (last == 0 || s.passedAt().Sub(s.witness().leftAt()) < allowance/2) {
			break
		}
		if last == 0 {
			last = n
		} else {
			pause = max(pause, h.slot(first).quickest[0].leftAt().Sub(s.passedAt()))
		}
		first, longest = n, max(longest, s.witness().wait)
		if began {
			break
		}
	}
	if last-first < leastSlots {
		return 0, Rate{}, stretch{}, false
	}
	head, tail, t := h.slot(first).witness(), h.slot(last).witness(), h.sum(first, last)
	took := tail.leftAt().Sub(head.leftAt())
	steady := took >= leastServed && pause < took/3 && t.timed >= 2*leastTrains
	if wait, rate = tail.wait, t.over(took); steady && t.loss() < leastLoss { // a queue that loses packets can grow no more
		wait = h.presentWait(last, rate)
	}
	return wait, rate, stretch{first, last, t.loss()}, steady && tail.wait-head.wait >= allowance && tail.wait >= longest*2/3
}

// presentWait returns what the wait of a timed slot has grown to with all that was sent since, on a path of some rate.
// The queue may not hold that much, so it counts as twice as long at most.
func (h *history) presentWait(n int64, rate Rate) time.Duration {
	wait, sent := h.slot(n).witness().wait, h.sum(n, h.present).sent
	growth := time.Duration(sent.Bits/max(rate.Bits, 1)*float64(time.Second)) - startOf(h.present).Sub(startOf(n))
	return wait + min(max(growth, 0), wait)
}
