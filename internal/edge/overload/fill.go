package overload

import "math"

// blindBurst is how many times faster than a path has been seen to pass them bursts may leave, once it has shown signs of a limit.
const blindBurst = 1.5

// layersFill is the share of a settled limit up to which layers are raised.
const layersFill = 0.925

// settled reports whether a limit has stood for a while, and no crowd's requests add to the traffic.
func (p *path) settled() bool {
	return p.enforced() && p.present-max(p.fellAt, p.enforcedAt) > slotsIn(2*group) && !p.requests.crowd(p.capacity()) && !p.fellBelowItsLoad()
}

// exact reports whether a limit is settled, and the viewers' own jitter hides no queue of fullQueue.
func (p *path) exact() bool { return p.settled() && p.links.scatter < fullQueue/2 }

// forPace returns the capacity, and what a settled one lacks of the path's rate: only probes show that, and they are given slack.
// Bits are also measured by keyframes, which last longer.
func (p *path) forPace() Rate {
	const lack = float64(slack) / float64(Interval)
	c := p.capacity()
	if !p.settled() {
		return c
	}
	return Rate{c.Bits * (1 + lack/2), c.Packets * (1 + lack)}
}

// trim takes a round that has met a queue at a settled limit, and lost packets. If it kept to the limit, that is too high by what was lost.
// A short queue makes it so, since the loss of a probe is reported too late, and what it drops afterwards is too little for a cut.
func (p *path) trim(round tally) {
	lost, share := round.loss()-p.links.loss, round.sent.Times(1/Interval.Seconds()).Bits/p.forPace().Bits
	if lost > 0 && share > 1/alike && share <= 1 {
		for i := range p.best {
			p.best[i] = p.best[i].Times(1 - min(lost, fullLoss))
		}
	}
}

// forSeats returns the capacity. Behind a policer, no probe shows how many of the lowest layers' small packets would pass, so seats lead the way.
func (p *path) forSeats() Rate {
	c := p.capacity()
	if p.shaper.bounds(p.present) && p.shaper.onlyBits {
		c.Packets *= near
	}
	return c
}

// beyondSeats returns how much more of a capacity goes to layers than to seats, where that is a learnt path's. Layers can be taken back.
func (p *path) beyondSeats(capacity Rate) (more load) {
	if learnt := p.forSeats(); p.settled() {
		if capacity.Bits == learnt.Bits {
			more[bits] = layersFill - admitLimit[bits]
		}
		if capacity.Packets == learnt.Packets {
			more[packets] = layersFill - admitLimit[packets]
		}
	}
	return more
}

// layersMark returns the share of a limit that layers will fill once it has settled, or zero if there is none or the path has narrowed.
func (p *path) layersMark() load {
	if !p.enforced() || p.fellBelowItsLoad() {
		return load{}
	}
	return load{bits: layersFill, packets: layersFill}
}

// hasLayers reports whether higher layers could try a wider path, in place of seats.
func (p *path) hasLayers() bool { return p.wanted.Bits > disproofRatio*p.lowest.Bits }

// wary reports whether viewers want more than the path has been seen to pass, although most have had trouble with its fastest bursts.
func (p *path) wary() bool {
	strained := p.strainedAt > 0 && p.present-p.strainedAt < slotsIn(group+standingVote) && p.vote.bursts && p.present-p.soundFrom >= slotsIn(group)
	return strained && !p.limited() && p.stated == Rate{} && p.wanted.Bits > p.capacity().Bits && !p.requests.crowd(p.capacity())
}

// spilling reports whether much of the last keyframe was lost, on a path with no known limit. Those who get its largest copies may be too few for a vote.
func (p *path) spilling() bool {
	return p.burstLostAt > 0 && p.present-p.burstLostAt < slotsIn(group+standingVote) && !p.limited() && p.stated == Rate{} && !p.requests.crowd(p.capacity())
}

// forLayers returns a rate that bounds the layers although it costs no seat, or zero.
// They all rise at one keyframe, so a path that has shown signs of a limit is not left to find it then.
func (p *path) forLayers() Rate {
	switch {
	case p.provisional:
		return p.capacity()
	case p.wary():
		return Rate{near * max(p.capacity().Bits, p.playing.Bits), math.Inf(1)}
	}
	return Rate{}
}

// boundLayers takes away the layers that do not fit a rate beside some other traffic.
func (c *Controller) boundLayers(viewers []Viewer, rate, other Rate) {
	p := c.pathPrices(rate)
	for i := range viewers {
		viewers[i].otherSteps = viewers[i].Steps
	}
	p.allocate(viewers, c.had, budget{used: p.ofTraffic(c.path.lowest.Plus(other)), raiseTo: p.admit(), seatBits: math.Inf(1)})
	for i := range viewers {
		viewers[i].Steps = max(viewers[i].Steps, viewers[i].otherSteps)
	}
}
