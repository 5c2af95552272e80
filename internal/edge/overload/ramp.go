package overload

import "time"

// Layers rise at a keyframe, which comes for all viewers at once, and can fall again only at the next. A policer gives no warning before it drops.
// So on a path with no known limit, they rise only so far that an overflow is one which the viewers can wait out. See journal/unstated-links.md.

const (
	// firstRamp is the bit/s that any path is taken to carry.
	firstRamp = 20e6
	// Layers rise to rampGrowth times what a path has sustained. Less freezes fewer viewers behind a policer, but keeps all others low for longer.
	rampGrowth = 1.5
	// usualBucket is for how long a policer is taken to save up its rate.
	usualBucket = Interval
)

// sustained returns the bit/s that a path must have, even with a bucket, to have passed all that was sent in the second before a slot.
func (h *history) sustained(to int64) (least float64) {
	var t tally
	for from := to - 1; from >= to-slotsIn(time.Second); from-- {
		t.add(h.slot(from).tally)
		least = max(least, t.over(time.Duration(to-from)*slotSpan+usualBucket+h.queued).Bits)
	}
	return least
}

// overflowPasses reports whether the path has just overflowed, or is behind its viewers' layers, and will carry their lowest.
func (p *path) overflowPasses() bool {
	c := p.capacity().Bits
	return p.limited() && p.lowest.Bits < c && (p.cutAt > 0 && p.present-p.waryFrom < slotsIn(group) || p.playing.Bits > c)
}

// ramp takes back those of the allotted layers that the viewers do not have yet, and that would go too far beyond what the path has sustained.
// The oldest viewers rise first.
func (p *path) ramp(viewers []Viewer) {
	if len(viewers) < leastTrains {
		return
	}
	left := max(firstRamp, rampGrowth*p.proven)
	for i := range viewers {
		v := &viewers[i]
		left -= v.Demand[max(v.Steps, v.Below)].Bits
	}
	for i := range viewers {
		v := &viewers[i]
		for ; v.Steps < v.Below; v.Steps++ {
			if more := v.Demand[v.Steps].Bits - v.Demand[v.Below].Bits; more <= max(left, 0) {
				left -= more
				break
			}
		}
	}
}
