package overload

// A path that has just failed the viewers whom it used to carry may only have stalled, as on a host that steals time.
// So before any loses its seat, the rate that they need is tried once more (journal/bugs/stalled-host-sheds-viewers.md).

const (
	// A retry begins retryAfter the cut at the earliest, and lasts for retryFor, in slots. The shortest rate that can raise a limit takes a round.
	retryAfter, retryFor = 2 * round, 2 * round
	// retryGain times the lowest layers shows that they fit, with their repairs and with what a measurement lacks.
	retryGain = 1.3
)

// needsRetry reports whether a new limit is too low for earlier viewers whom the path has carried, and has not been tried beyond that.
func (p *path) needsRetry() bool {
	fresh := p.enforced() && p.cutAt > 0 && p.present-p.waryFrom < slotsIn(group) && (p.retryAt == 0 || p.present-p.retryAt >= slotsIn(2*group))
	failed := p.narrowed() && p.earlier.share(p.capacity()) > admitLimit[bits] && outrunBy*p.usage.most.Bits > p.earlier.Bits
	return fresh && failed && !p.requests.crowd(p.doubt.former) && !p.shaper.bounds(p.present)
}

// retry returns the pace of a retry, which it begins if one is due, or else zero.
func (p *path) retry() Rate {
	if p.needsRetry() && p.present-p.cutAt >= retryAfter && p.pacer.queued < Interval/2 {
		p.retryAt = p.present
	}
	if p.retryAt == 0 || p.present-p.retryAt >= retryFor || p.cutAt > p.retryAt {
		return Rate{}
	}
	return p.earlier.Times(retryGain)
}

// awaitsRetry reports whether one is due, or its feedback has yet to be judged.
func (p *path) awaitsRetry() bool {
	return p.needsRetry() || p.retryAt > 0 && p.judged <= p.retryAt+retryFor
}
