package overload

import "spillway.example/spillway/internal/control/signal"

// confirmed reports whether the path's limit is a measurement: a probe has run into it, the path was full
// within the last group, and that was a group or more after the overflow which set the limit.
// A path that has carried clearly more is never confirmed, since it may widen again at any moment.
func (p *path) confirmed() bool {
	return p.enforced() && !p.narrowed() && !p.pacer.unsure && p.present-p.fullAt < slotsIn(group) && p.fullAt-p.waryFrom >= slotsIn(group)
}

// noteTrial notes whether the limit has been confirmed by the viewers' own traffic. Where a crowd's requests take most of it,
// they keep the path overflowing, so that a probe finds it full however far the limit understates it.
func (p *path) noteTrial() {
	if p.requests.held.exceeds(p.capacity().Times(crushShare)) {
		p.besiegedAt = p.present
	}
	p.triedAlone = p.enforced() && (p.triedAlone || p.confirmed() && p.fullAt > p.besiegedAt)
}

// narrowed reports whether the path has carried clearly more than its capacity.
func (p *path) narrowed() bool { return p.doubt.former.Bits > near*p.capacity().Bits }

// fellBelowItsLoad reports whether the path has narrowed to clearly less than its viewers were taking.
func (p *path) fellBelowItsLoad() bool {
	return p.enforced() && p.cutAt > 0 && p.narrowed() && p.usage.most.Bits > near*p.capacity().Bits
}

// mayHaveWidened reports whether a path that fell below its load has not been full for a group, and a probe is waiting for a burst.
func (p *path) mayHaveWidened() bool {
	return p.fellBelowItsLoad() && p.present-p.fullAt >= slotsIn(group) && p.pacer.resting <= 0 && !p.shaper.holds(p.present)
}

// mayFit reports whether it is too early to send viewers away whose lowest layers have some load.
// A limit may be on trial, or await a retry. Or it may be new, and too little only beside the repairs of its overflow, and by what a first measurement errs,
// which is more for packets, and more until a probe has run into it.
func (p *path) mayFit(lowest load) bool {
	fresh := p.enforced() && p.cutAt > 0 && p.present-p.waryFrom < slotsIn(2*group) && !p.requests.crowd(p.capacity())
	untried := p.pacer.unsure && !p.narrowed() && !p.shaper.bounds(p.present) && max(lowest[bits], lowest[packets]) < near
	return p.onTrial() || p.awaitsRetry() || fresh && untried || fresh && lowest[bits] < 1 && (lowest[packets] < 1 || lowest[packets] < near && p.cutAt == p.waryFrom)
}

// nameEstimates marks the limits in a decision that rest neither on the stated capacity nor on a confirmed measurement
// which the path's traffic bears out. It changes no number, only the reason that a refused viewer hears.
func (c *Controller) nameEstimates(d *Decision, stated Rate) {
	if d.rush.limit = signal.Rush; !c.path.enforced() && c.known() {
		return
	}
	if !c.path.confirmed() {
		d.rush.limit = signal.Estimate
	}
	learnt := c.path.capacity()
	for r, byLearnt := range [...]bool{bits: learnt.Bits < stated.Bits, packets: learnt.Packets < stated.Packets} {
		if byLearnt && (!c.path.confirmed() || !c.path.triedAlone || !c.path.usage.usedUp(learnt)) {
			d.Newcomers.rename(r, signal.Estimate)
			d.Movers.rename(r, signal.Estimate)
		}
	}
}
