package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
)

const (
	// hostNoise is the error in timing that any two machines have.
	hostNoise = time.Millisecond
	// hostJitter is the most that was seen between overloaded machines on a quiet link.
	hostJitter = 5 * time.Millisecond
	// baselineSpan is how long the least delay is remembered, at least. It is short so
	// that a longer route, or a drifting clock, soon stops looking like a queue.
	baselineSpan = 2 * time.Second
	// The jitter is a mean of jitterSamples. Until there are that many, a link may have usualJitter.
	// No sample exceeds the mean by much more, or maxJitter, so that one stall counts for little.
	jitterSamples          = 32
	usualJitter, maxJitter = 30 * time.Millisecond, 100 * time.Millisecond
	// roughJitters is the most that jitter can exceed the roughness, when packets are so close that they hold each other up.
	roughJitters = 8
	// stallGap is a silence that only the thinnest bottleneck makes, and then between all packets alike.
	// Otherwise the viewer's process or its radio stood still.
	stallGap = 65 * time.Millisecond
	// evenSpan is how long an even train is believed. Only keyframes may make long trains, and a late viewer spoils most.
	evenSpan = 20 * time.Second
)

// delays splits the delay of each train into the path's own, a queue and jitter.
//
// A queue and jitter both make packets late. They differ in that the edge knows when its packets can have
// queued: not if the last train had time to leave the bottleneck. So jitter is measured on the other trains alone.
type delays struct {
	baseline  recent.Least[time.Duration] // of the delay
	clock     mono.Time                   // the baseline's, which stands while our own packets hide it
	jitter    time.Duration               // about the most that it adds: twice its mean
	roughness time.Duration               // the mean difference between the time from tail to tail, and the time on the wire
	queue     time.Duration               // that the last train met
	spacing   time.Duration               // between the packets of the last train that had several

	lastAt  mono.Time     // when the last train left
	arrival time.Duration // of its last packet
	idleAt  mono.Time     // when it should have left the bottleneck
	evenAt  mono.Time     // when a long train last came evenly spaced, at about the link's rate
	samples int32
}

// passage is a train of which something arrived, and what its delay means.
type passage struct {
	*result
	least   time.Duration // the delay of a packet that does not wait
	queue   time.Duration // how much longer its head took
	head    int           // the bytes of its first packet, as far as they are known
	behind  bool          // it reached the bottleneck before the last train had left it, whatever the jitter
	metered bool          // a slow link has spaced its packets evenly
	stalled bool          // it met a stall, so it measures nothing
}

// overflowed reports whether the train found the viewer's own queue full: it waited, was spread out by a slow link, and lost packets.
func (p *passage) overflowed() bool { return p.lost > 0 && p.metered && p.queue > queueChange/2 }

// meters reports whether a train's packets came one by one, as from a slow link. Two packets show that only if the last train's were as far apart.
func (d *delays) meters(t *result) bool {
	if t.received < 2 {
		return false
	}
	last := d.spacing
	if d.spacing = (t.latest - t.earliest) / time.Duration(t.received-1); t.received > 2 {
		last = t.gap
	}
	return t.latest-t.earliest > 2*hostJitter && (last-d.spacing).Abs() < d.spacing/4
}

// observe takes a train of which something arrived, and the time that the bottleneck takes over a full packet.
func (d *delays) observe(t *result, packetTime time.Duration) passage {
	delay, pause, interval := t.delay(t.earliest), t.earliest-d.arrival, t.sentAt.Sub(d.lastAt)
	if unqueued := packetTime + d.jitter/2 + hostNoise; pause > unqueued || delay-d.baseline.Value() < unqueued || d.baseline.Young() {
		d.clock = d.clock.Add(interval)
	}
	d.baseline.Add(d.clock, baselineSpan, delay)
	least := d.baseline.Value()
	queue := delay - least
	seen := passage{
		result: t, head: t.share(1), least: least, queue: queue, behind: d.lastAt != 0 && t.delay(d.arrival)-least > d.noise(),
		metered: d.meters(t), stalled: max(min(pause-interval, queue), t.gap) > max(stallGap, 2*packetTime) && !t.even(),
	}
	d.queue = max(queue-packetTime, 0) // the least delay may be a tiny packet's
	if t.sentAt >= d.idleAt && !seen.behind {
		d.samples = min(d.samples+1, jitterSamples)
		d.jitter += (min(2*d.queue, 2*d.jitter+usualJitter, maxJitter) - d.jitter) / time.Duration(max(d.samples, 4))
	} else if unexplained := min(d.queue, pause-packetTime, maxJitter); unexplained > d.jitter {
		d.jitter += (unexplained - d.jitter) / 8 // it came long after the packet before it, so that did not hold it up
	}
	onWire := packetTime * time.Duration(t.share(t.received)) / packetSize
	// A backlog leaves no train to measure by. Then arrivals that keep the bottleneck's time show that the jitter has gone.
	d.roughness += (min((t.latest-d.arrival-onWire).Abs(), maxJitter/roughJitters) - d.roughness) / jitterSamples * 2
	d.jitter = min(d.jitter, roughJitters*d.roughness)
	d.lastAt, d.arrival, d.idleAt = t.sentAt, t.latest, min(max(d.idleAt, t.sentAt).Add(onWire), mono.Time(t.latest-least))
	return seen
}

// measured reports whether the jitter is known.
func (d *delays) measured() bool { return d.samples == jitterSamples }

// noise returns the most that the jitter may be.
func (d *delays) noise() time.Duration {
	return min(d.jitter+usualJitter*time.Duration(jitterSamples-d.samples)/jitterSamples, roughJitters*d.roughness)
}

// radioJitter returns the jitter that busy machines do not explain. Only that hints at a deep queue.
// Nor does it count while trains show the bottleneck through it: then it is the viewer that is late.
func (d *delays) radioJitter() time.Duration {
	if d.evenAt != 0 && d.lastAt.Sub(d.evenAt) < evenSpan {
		return 0
	}
	return max(d.jitter-hostJitter, 0)
}

// even reports whether a train's packets came one by one, as from a bottleneck. Jitter lets them come in clumps.
func (r *result) even() bool {
	spread := r.latest - r.earliest
	return spread > hostJitter && r.gap < min(spread/time.Duration(r.received-1)+hostNoise, spread/3)
}
