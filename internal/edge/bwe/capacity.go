package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// packetSize is the largest datagram that an edge sends.
	packetSize = 1200
	// minRate and maxRate bound the estimate. Faster links are all alike: maxRate
	// is one maxBurst in every burstTime.
	minRate = 100e3
	maxRate = 102e6
	// clockSlack allows for the rounding of two arrival times.
	clockSlack = 2 * deltaUnit
	// shortTrain is the fewest bytes whose spread counts for the estimate, and longTrain
	// against it. slowTrains is how many long ones in a row must be slow to lower it.
	shortTrain = packetSize * 3 / 2
	longTrain  = 4 * packetSize
	slowTrains = 12
	// evenMargin is how much faster than the rate an even train may be, and still confirm it.
	evenMargin = 1.2
	// A spell is long enough to be measured after leastSpell and spellJitters times the jitter.
	leastSpell, spellJitters = 60 * time.Millisecond, 2
	// Behind the viewer's own bottleneck, over one part in ownSpreadOneIn of a spell passes within trains.
	ownSpreadOneIn = 4
	// firmSpan is how long a measured rate is more than a lower bound: a usual group of pictures and a bit.
	firmSpan = 2500 * time.Millisecond
	// luckyMargin is how much faster than a firm rate the best of many trains may look.
	luckyMargin = 1.12
)

// capacity estimates the rate of the link's bottleneck, from three kinds of evidence.
//
// A train is quick, and exact on a quiet link. But Wi-Fi and busy browsers bunch arrivals, which makes a slow link
// look fast, and jitter makes a fast one look slow. Nothing makes a packet arrive early, so the estimate rises only to
// a rate at which a train arrived, counted from when it could first have begun to. It falls only when many
// trains in a row were slow, and only to the fastest of them.
//
// A busy spell is a run of trains that queued behind each other for much longer than the jitter. What arrived in it is the
// rate itself, on any link. And whatever arrived in a longer time, busy or not, is a lower bound that jitter hardly moves.
type capacity struct {
	rate   float64   // zero until a train has been measured
	firmAt mono.Time // when the bottleneck last showed through the noise

	busy, flow spell
	proof      proof   // the train that last raised the rate
	slow       int     // long trains in a row that were slower than the rate
	fastest    float64 // of those
}

// spell is the bytes that arrived after some packet.
type spell struct {
	sentAt  mono.Time // of that packet; zero if there is none
	arrival time.Duration
	bytes   int
	spread  time.Duration // the part of its time that passed within trains
	lost    int32
}

func spellAfter(t *result) spell { return spell{sentAt: t.sentAt, arrival: t.latest} }

// overflowed reports whether a spell that took so long kept a queue of its own full. Such a queue cannot grow, and drops packets instead.
// A bottleneck that others share is much faster than this viewer's part of it, so there a train's packets arrive close together.
func (s *spell) overflowed(took, queue time.Duration) bool {
	return s.lost > 0 && queue >= longQueue && s.spread > took/ownSpreadOneIn
}

// proof is a train's claim that the link has at least some rate.
type proof struct {
	bytes int
	delay time.Duration // of its last packet
}

func (p proof) rate(least time.Duration) float64 {
	return rateOf(p.bytes, max(p.delay-least, 0)+clockSlack)
}

// firm reports whether the rate has lately been measured. Otherwise it is only a lower bound.
func (c *capacity) firm(at mono.Time) bool { return c.firmAt != 0 && at.Sub(c.firmAt) < firmSpan }

func (c *capacity) observe(t *passage, d *delays) {
	if d.baseline.Young() && c.proof.bytes > 0 {
		// The first packets may all have been held up, which flattered their train.
		c.set(min(c.rate, c.proof.rate(t.least)))
	}
	if t.stalled {
		c.busy, c.flow = spellAfter(t.result), spell{}
		return
	}
	bytes := t.share(t.received)
	if t.received > 1 && bytes >= shortTrain {
		c.measureTrain(t, bytes, d)
	}
	if t.overflowed() { // to wait for more trains would only lose their repairs too
		if rate := rateOf(bytes-t.head, t.latest-t.earliest-clockSlack); rate*evenMargin < c.rate {
			c.proof = proof{}
			c.set(rate)
		}
	}
	if c.rate < maxRate {
		c.measureFlow(t, bytes, d.jitter)
	}
	c.measureBusy(t, bytes, d.noise())
}

// interrupt ends the busy spell, since it is not known what arrived in it.
func (c *capacity) interrupt() { c.busy = spell{} }

func (c *capacity) measureTrain(t *passage, bytes int, d *delays) {
	spread := t.latest - t.earliest
	claim := proof{bytes, t.delay(t.latest)}
	// The head's own time on the wire is not part of the spread, and its size is unknown.
	behindHead := bytes - packetSize
	if bytes >= longTrain {
		behindHead = bytes - t.head
		c.doubt(rateOf(bytes-t.head/2, max(spread-d.jitter-clockSlack, 1)))
		if spread > hostJitter {
			c.confirm(t, bytes, d)
		}
	} else {
		// A short train magnifies every error, in the head's size and in the least delay.
		claim.delay += d.jitter / 4
	}
	// The best of many short spreads is one that noise has shortened.
	slack := max(hostNoise-spread/10, deltaUnit)
	rate, needed := min(claim.rate(t.least), rateOf(behindHead, spread+slack)), c.rate
	if c.firm(t.sentAt) && !d.baseline.Young() {
		needed *= luckyMargin
	}
	if rate > needed {
		c.proof, c.firmAt = claim, 0
		c.set(rate)
	}
}

// confirm takes a long train. If its spread stands out from the jitter and is about what the estimate expects, it refines that.
func (c *capacity) confirm(t *passage, bytes int, d *delays) {
	spread := t.latest - t.earliest
	rate := rateOf(bytes-t.head, spread)
	if rate > evenMargin*c.rate {
		return
	}
	even := t.even()
	if even && t.queue < hostJitter {
		d.evenAt = t.sentAt
	}
	if (even || d.measured()) && spread > 3*d.jitter+hostNoise {
		// The head may be smaller than the mean.
		if c.firmAt = t.sentAt; rate*evenMargin > c.rate {
			c.set(c.rate + (min(max(c.rate, rate), rateOf(bytes, spread))-c.rate)/8)
		}
	}
}

// doubt takes the highest rate that a long train's spread allows.
func (c *capacity) doubt(rate float64) {
	c.slow, c.fastest = c.slow+1, max(c.fastest, rate)
	if c.fastest >= c.rate || c.slow >= slowTrains {
		c.set(min(c.rate, c.fastest))
		c.slow, c.fastest = 0, 0
	}
}

func (c *capacity) measureFlow(t *passage, bytes int, jitter time.Duration) {
	f := &c.flow
	f.bytes += bytes
	if f.sentAt != 0 {
		// Packets that are released together arrive faster than any link carried them, but left no faster.
		took := max(t.latest-f.arrival, t.sentAt.Sub(f.sentAt))
		if took < 2*(leastSpell+spellJitters*jitter) {
			return
		}
		if rate := rateOf(f.bytes, took); rate > c.rate && c.rate > 0 {
			if c.proof = (proof{}); rate > luckyMargin*c.rate {
				c.firmAt = 0
			}
			c.set(rate)
		}
	}
	*f = spellAfter(t.result)
}

func (c *capacity) measureBusy(t *passage, bytes int, jitter time.Duration) {
	b := &c.busy
	if b.bytes += bytes; !t.behind || b.sentAt == 0 {
		// The head of a train meets less jitter than a tail, which also waits for all before it.
		*b = spell{sentAt: t.sentAt, arrival: t.earliest + jitter/4, bytes: bytes - t.head}
	}
	b.spread, b.lost = b.spread+t.latest-t.earliest, b.lost+t.lost
	took := t.latest - b.arrival
	if took < leastSpell+spellJitters*jitter || b.bytes < shortTrain {
		return
	}
	// A queue that our packets do not lengthen may be somebody else's. Then they arrive as they were sent, however slowly.
	if grew := took - t.sentAt.Sub(b.sentAt); grew > jitter+hostJitter || b.overflowed(took, t.queue-jitter) {
		rate, noise := rateOf(b.bytes, took), jitter/2+hostNoise
		least, most := rateOf(b.bytes, took+noise), rateOf(b.bytes, took-noise)
		c.proof, c.firmAt = proof{}, t.sentAt
		c.set(min(max((c.rate+rate)/2, least), most))
	} else if t.behind && t.queue > 2*jitter {
		c.firmAt = t.sentAt
	}
	*b = spellAfter(t.result)
}

// packetTime returns how much later than a tiny packet a full one may arrive.
func (c *capacity) packetTime() time.Duration {
	if c.rate == 0 {
		return 0
	}
	return timeFor(packetSize, c.rate)
}

func (c *capacity) set(rate float64) { c.rate = min(max(rate, minRate), maxRate) }
