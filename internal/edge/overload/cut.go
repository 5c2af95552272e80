package overload

import (
	"math"

	"spillway.example/spillway/internal/base/mono"
)

// overflowed takes the rate at which a full queue is served, and whether the edge was sending at the pace of a limit.
func (p *path) overflowed(rate Rate, atPace bool) {
	c, least := p.capacity(), p.leastForLowest(rate)
	p.shaper.overflowed(p.present, rate, c.minus(Rate{Packets: p.requests.held.Packets})) // requests explain a shortfall too
	if atPace && p.present-p.cutAt > 2*slotsIn(group) {
		rate = rate.Times(max(1/near/rate.share(c), 1)) // other traffic may have caused it, and be gone by now
	}
	if p.limited() {
		rate = rate.Plus(c.Times(p.requests.burst().share(c)))
	}
	p.cutSparing(rate, least)
}

// cut takes the rate at which a queue was served for all that the path has.
func (p *path) cut(served Rate) { p.cutSparing(served, Rate{}) }

// cutSparing is a cut that leaves some rate at least.
func (p *path) cutSparing(served, least Rate) {
	if served.Bits == 0 || !p.mayOverrule() {
		return
	}
	to := p.limitFor(served).atLeast(least)
	p.shaper.rate = p.shaper.rate.atLeast(Rate{least.Bits, to.Packets})
	if to = p.shaper.bound(p.present, to); p.present-p.waryFrom >= slotsIn(group) {
		p.waryFrom = p.present
	}
	if !p.enforced() || alike*to.Bits < p.capacity().Bits {
		p.fellAt = p.present
	}
	p.findLimit()
	p.proven = min(p.proven, to.Bits)
	p.best, p.cutAt, p.fullAt = [len(p.best)]Rate{to}, p.present, p.present
	p.doubt.filled(to)
	p.cutWith, p.measured = served, stretch{}
	p.shaper.left = to
	p.judged = p.present / round * round // what was sent before says nothing of the new limit
	p.queue, p.pacer = standingQueue{from: p.judged + round}, pacer{ceiling: to, queued: p.queue.longest, resting: 2 * cruiseFor, unsure: true}
}

// limitFor returns the limit for a path that has served a rate. Of bits and packets, the one that came nearer its limit is likely
// the short one, and the other falls little further: viewers who ask for repairs crowd out the bits of a path that is short of packets.
//
// Lower layers have more packets for their bits, and large packets do not show that those would be too many.
// So the bits are blamed before an earlier viewer loses its seat for want of packets. If that is wrong, the next cut shows it.
func (p *path) limitFor(served Rate) Rate {
	c, to := p.capacity(), served
	if p.limited() {
		alike := c.Times(min(to.share(c), 1))
		to = Rate{alike.Bits * math.Pow(to.Bits/alike.Bits, 0.25), alike.Packets * math.Pow(to.Packets/alike.Packets, 0.25)}.atMost(c)
	}
	if p.earlier.Packets*served.Bits <= near*served.Packets*p.earlier.Bits { // the packets were about as small already
		return to
	}
	if small := min(c.Packets, outrunBy*p.earlier.Packets*min(served.Bits/p.earlier.Bits, near)); small > to.Packets {
		return Rate{min(to.Bits, served.Bits), small}
	}
	return to
}

// leastForLowest returns the limit that lowest layers of small packets are left by a path that has served a rate.
// They are charged far more bits than they have, so a rate that was measured with larger packets is compared with their true size.
// If it is the packets that are short, the next cut shows that, as it is measured with those layers.
func (p *path) leastForLowest(served Rate) Rate {
	const spare = 1.15 // so that repairs and checks cost no seat
	size, servedSize := p.earlier.Bits-p.earlierSurcharge, served.Bits*p.surcharges.sentShare()
	if p.earlier.Bits <= near*size {
		return Rate{}
	}
	return p.earlier.Times(min(servedSize/size, spare)).atMost(p.capacity())
}

// lowestOfEarlier returns what the earlier viewers take on their lowest layers, if each sends so many packets a second, and the surcharge in that.
func lowestOfEarlier(now mono.Time, viewers []Viewer, heard float64) (sum Rate, surcharge float64) {
	for i := range viewers {
		if v := &viewers[i]; now.Sub(v.Since) >= earlierAfter {
			sum, surcharge = sum.Plus(v.Demand[Bottom]).Plus(Rate{Packets: heard}), surcharge+v.Surcharge
		}
	}
	return sum, surcharge
}
