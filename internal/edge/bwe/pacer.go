package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// The pace until the first feedback is openingGain times the lowest layers, from openingRate to fastestOpening.
	// Their keyframes then take as long to leave for four streams as for one, and fill as much of a link that just carries them.
	openingGain, openingRate, fastestOpening = 2.5, 1.9e6, 5e6
	// That pace lasts for openingTime, or openingBytes at least, by when a near viewer's first feedback has come.
	// A far one may be on a thin link, where more would only hold up the repairs of its first keyframe.
	// So the rest goes at waitingRate.
	openingTime, openingBytes, waitingRate = 100 * time.Millisecond, 32_000, 400e3
	// burstTime is how much of the bottleneck's queue the edge may fill. The link's jitter is added,
	// since its queue must be that deep anyway, and a shorter one could not be told from the noise.
	burstTime = 10 * time.Millisecond
	// minBurst is enough packets to measure any link by. maxBurst is a late tick's
	// media or a usual keyframe, and fits the socket buffer that a browser gets on Linux.
	minBurst = 8 * packetSize
	maxBurst = 128_000
	// On a thin link minBurst would overflow the queue, so a train there lasts thinBurstTime, or is two packets.
	thinBurstTime = 80 * time.Millisecond
	// It lasts half of that after overflowLoss, in case the queue is shorter still.
	overflowLoss = 0.04
	// It lasts half of a queue that has overflowed. None counts as shallower than shallowestQueue.
	shallowestQueue = 50 * time.Millisecond
	// gentleBurst lets a reader be 20 ms late with the kernel's default buffer, which holds about 90 packets.
	gentleBurst = 32_000
	// lateBurst is what a narrow link may be sent at once when the edge returns late to
	// a backlog. It strains a short queue, but small trains that come late starve the link.
	lateBurst = 3 * minBurst
	// An edge whose last tick was also over lastingLag late is busy, and has not merely stalled once.
	// A tick may then send as much as the media needs until the next, up to deepestLateTrain of the queue.
	lastingLag, deepestLateTrain = 20 * time.Millisecond, 160 * time.Millisecond
	// longestPause bounds the harm of one wrong measurement.
	longestPause = 500 * time.Millisecond
	// minInterval bounds the sends that pacing may cost.
	minInterval = 5 * time.Millisecond
)

// pacer follows the queue at the link's bottleneck, and lets no more into it than a burst. So a backlog
// waits at the edge, where repairs can pass it and stale frames can be dropped. Between reports
// the queue is reckoned from the rate; each report corrects that, whatever is wrong with the rate.
type pacer struct {
	idleAt   mono.Time     // when the queue will be empty
	at       mono.Time     // the latest moment that it was asked about
	returnAt mono.Time     // when the edge was asked to come back to a backlog; zero if there is none
	tick     time.Duration // how often the viewer is served without a backlog
	depth    depth
	fullAt   time.Duration // the wait at which the queue has last overflowed; zero if it never has
	wasLate  bool          // the edge came back over lastingLag late to the last backlog
	rate     float64
	lateRate float64 // what late ticks must keep up with: the media's rate, or zero if the queue overflows
	burst    int32
	longest  int32 // the most that burst may be

	busySince mono.Time // when the backlog began
}

func newPacer(now mono.Time) pacer {
	return pacer{rate: openingRate, burst: minBurst, longest: maxBurst, idleAt: now, at: now, busySince: now}
}

// set takes the pace, the link's jitter, the rate of the media, and the share of it that is lost.
func (p *pacer) set(rate float64, jitter time.Duration, media, loss float64) {
	span := thinBurstTime
	if loss > overflowLoss {
		span /= 2
	}
	if p.fullAt > 0 {
		span = min(span, p.fullAt/2)
	}
	least := min(minBurst, max(bytesIn(span, rate), 2*packetSize))
	usual, wanted := max(bytesIn(burstTime+jitter, rate), least), min(tickMargin*bytesIn(p.tick, media), bytesIn(deepestTrain, rate))
	p.rate, p.burst = rate, min(p.depth.burst(int32(usual), int32(wanted)), p.longest)
	if p.lateRate = media; loss > lossyShare {
		p.lateRate = 0
	}
}

// queue returns how long a packet would wait now.
func (p *pacer) queue() time.Duration { return max(p.idleAt.Sub(p.at), 0) }

// room returns the bytes that the queue has room for, which are negative after an overshoot.
func (p *pacer) room() int { return int(p.burst) - int(bytesIn(p.queue(), p.rate)) }

// allowance saves up for two packets, because single ones would never show that the pace is too slow.
func (p *pacer) allowance() int {
	room := p.room() + p.lagRoom()
	if room < shortTrain {
		return 0
	}
	return room
}

// lag returns how late the edge has come back to a backlog, beyond the slack that interval leaves it.
func (p *pacer) lag() time.Duration {
	if p.returnAt == 0 {
		return 0
	}
	return max(p.at.Sub(p.returnAt)-timeFor(int(p.burst)/4, p.rate), 0)
}

// lagRoom returns the bytes that the queue may hold beyond a burst in a late tick.
// The next tick will probably be as late, and the link must have enough to carry until then.
func (p *pacer) lagRoom() int {
	lag, most := p.lag(), lateBurst
	if lag == 0 {
		return 0
	}
	if p.wasLate {
		most = max(most, int(min(tickMargin*bytesIn(p.tick+lag, p.lateRate), bytesIn(deepestLateTrain, p.rate), float64(p.longest))))
	}
	return max(min(int(bytesIn(lag, p.rate)), most-int(p.burst)), 0)
}

func (p *pacer) spend(bytes int) {
	if p.returnAt == 0 || p.at.Sub(p.returnAt) > longestPause {
		p.busySince = p.at
	}
	p.idleAt = min(max(p.idleAt, p.at).Add(timeFor(bytes, p.rate)), p.at.Add(timeFor(maxBurst, p.rate)+longestPause))
}

// correct takes when the queue will be empty, as feedback has it.
func (p *pacer) correct(idleAt mono.Time) { p.idleAt = min(idleAt, p.at.Add(longestPause)) }

// interval returns to a backlog before the queue is empty, so that a late wake-up wastes none of the link.
func (p *pacer) interval(tick time.Duration) time.Duration {
	if p.returnAt != 0 {
		p.wasLate = p.lag() > lastingLag
	}
	if p.tick = tick; p.room() >= shortTrain {
		p.returnAt = 0
		return tick
	}
	wait := min(max(p.queue()-timeFor(int(p.burst)/4, p.rate), minInterval), tick)
	p.returnAt = p.at.Add(wait)
	return wait
}
