package overload

import (
	"math"
	"time"
)

const (
	// The pace cycles as BBR's does: it probes for an Interval, drains the queue that this made, and cruises for cruiseFor.
	probeGain, drainGain, cruiseGain, cruiseFor = 1.2, 0.85, 0.96, 6
	// Behind a queue that is beyond the allowance, the pace is deepDrainGain. Sending more brings no frame sooner, and keeps the edge's reports from its feed.
	deepDrainGain = 0.1
	// A settled limit is probed by settledGain, which a queue of fullQueue holds.
	settledGain = 1 + float64(fullQueue)/float64(Interval)
	// It cruises only so much faster than the viewers need, since others use the path too, such as a crowd at the front door.
	needGain = 1.12
	// A probe waits for a burst. If none comes and the viewers need holdFrom of the capacity, it holds media back to make one:
	// soon if the capacity is unsure, and otherwise once it is clear that no keyframe does. Media that is behind is a burst already.
	holdFrom = 0.65
)

// pacer chooses the rate at which bursts leave. Probes are made with media that is due anyway, and never with seats.
type pacer struct {
	ceiling Rate          // the capacity when the path was last full
	queued  time.Duration // on the path at a cut. Until that is drained it drops feedback, and receivers take it for their own delay
	unsure  bool          // no probe has found the path full
	probed  bool
	gentle  bool // it probes by settledGain
	probes  int  // since the path was last full
	resting int  // intervals until the next probe; below zero, those since
}

// rest puts the next probe off, as the path is full.
func (p *pacer) rest(capacity Rate) {
	p.ceiling, p.resting, p.unsure, p.probes = capacity, cruiseFor, p.unsure && !p.probed, 0
	if !p.unsure {
		p.resting *= 2
	}
}

// awaitsBurst reports whether a probe is due, and has had nothing to send yet.
func (p *pacer) awaitsBurst() bool { return p.resting < 0 }

// trust returns how much of the room that is kept for caution is still kept. It halves with each probe after the first that finds
// the path not full. Otherwise that room could leave the viewers too few for any burst of theirs to show a limit wrong.
func (p *pacer) trust() float64 { return math.Pow(0.5, float64(max(p.probes-1, 0))) }

// next returns the pace for an Interval, given the rate of the last and the mean that viewers need.
func (p *pacer) next(capacity, sent, need Rate, behind bool) Rate {
	share, gain := need.share(capacity), probeGain
	if p.gentle {
		gain = settledGain
	}
	switch p.resting--; {
	case p.queued >= allowance:
		if p.queued -= time.Duration((1 - deepDrainGain) * float64(Interval)); p.queued < allowance {
			p.queued = 0 // a deep queue is a forecast, and seldom too short
		}
		return Rate{capacity.Bits * deepDrainGain, capacity.Packets}
	case p.queued >= Interval/2:
		p.queued -= Interval / 2
		return capacity.Times(0.5)
	case p.resting > 0 && behind:
		return capacity.Times(cruiseGain)
	case p.resting > 0:
		return capacity.Times(min(max(needGain*share, 1/near), cruiseGain))
	case p.resting < 0 && sent.share(capacity) > (1+gain)/2:
		p.resting, p.probed, p.probes = cruiseFor, true, p.probes+1
		return capacity.Times(drainGain)
	case share > holdFrom && !behind && (p.unsure && p.resting < -1 || p.resting < -int(group/Interval)):
		p.resting, p.unsure, p.probed = 1, true, true
		return capacity.Times(share / 2)
	}
	// The further the capacity has risen since it was last full, and the more probes have passed, the likelier that the path has widened.
	probe := func(c, ceiling float64) float64 {
		return c * min(gain*max(c*c/(ceiling*ceiling), math.Pow(gain, float64(p.probes))), 2)
	}
	return Rate{probe(capacity.Bits, p.ceiling.Bits), probe(capacity.Packets, p.ceiling.Packets)}
}
