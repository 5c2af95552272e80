package overload

import (
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// conditions are what a bottleneck is told of its viewers in each Interval.
type conditions struct {
	viewers int
	need    float64 // what they are being sent
	least   float64 // below which it is of no use to pace them
	young   bool    // no keyframe may have passed yet, so the fastest burst says nothing of the rate
	starved bool    // what they report just now is not this bottleneck's doing
	// own reports whether trouble in a slot is this bottleneck's.
	own func(slot int64) bool
}

// bottleneck treats the viewers behind one link as one connection (journal/one-connection.md).
// Its flight is told what is sent and reported. Each step reads that, and sets the pace.
//
// The link is busy while the quickest trains wait or packets are lost, and what it delivers meanwhile is its rate.
// Nothing is paced until that has happened. Rates are in bit/s, since a link in the network is not short of packets.
type bottleneck struct {
	flight
	estimate
	conditions
	links   ownLinks
	pattern pattern

	busy   []probe // those that have found the link busy, without a calm one since
	grew   bool    // their wait has
	latest measurement
	trial  trial
	readAt mono.Time     // the sending of the latest probe
	queue  time.Duration // on the link, and yet to be drained
	pace   float64
}

// measurement is the rate between two trains, while the link was busy.
type measurement struct {
	first, last probe
	rate        float64
	at          mono.Time
}

func (m measurement) took() time.Duration { return m.last.leftAt().Sub(m.first.leftAt()) }

// trial finds out whether loss without a queue is a policer's, which ends at the measured rate. Only the pace falls meanwhile.
type trial struct {
	from   int64 // its first slot, or zero
	loss   float64
	undone estimate // what was known before it
}

// step reads what has been acknowledged since the last, and sets the pace.
func (b *bottleneck) step(now mono.Time, c conditions) {
	if b.conditions = c; c.starved || b.readAt == 0 {
		b.read, b.readAt, b.busy = b.present+slotsIn(Interval), now, b.busy[:0]
	}
	b.acknowledge(max(c.viewers/2, leastWitnesses))
	from := b.read
	for p, scatter, ok := b.next(); ok; p, scatter, ok = b.next() {
		b.judge(now, p, scatter)
	}
	for n := from; n < b.read && !b.limited() && len(b.busy) == 0; n++ { // a few viewers' burst may lie between two of those trains
		if probes := b.at(n).probes; len(probes) > 0 && len(probes) < leastWitnesses {
			b.prove(b.leastRate(slices.MinFunc(probes, byWait), shortestSpan, true))
		}
	}
	b.remeasure(now)
	b.endTrial(now)
	lastGroup, sending := b.sum(b.acked-slotsIn(group), b.acked), b.sum(b.present-slotsIn(Interval)-1, b.present-1)
	b.age(now, lastGroup.passed(group, lastGroup.loss()), sending.passed(Interval, 0), b.pace)

	if b.pace = math.Inf(1); b.limited() {
		drained := min(b.queue, Interval*2/5)
		b.pace, b.queue = b.probing(now)*(1-drained.Seconds()/Interval.Seconds()), b.queue-drained
	}
	if b.trial.from != 0 {
		b.pace = min(b.pace, b.latest.rate/alike)
	}
	b.pace = max(b.pace, b.least)
}

// judge takes the next train that stands for some slots.
func (b *bottleneck) judge(now mono.Time, p probe, scatter time.Duration) {
	lately, span := b.lately(b.read)
	excess, timed := b.links.excess(&lately, b.viewers), p.wait >= 0
	if !timed && len(b.busy) > 0 {
		p.wait = b.busy[len(b.busy)-1].wait
	}
	p.wait = max(p.wait, 0)
	queued, elapsed := timed && p.wait >= fullQueue+b.links.scatter, min(max(p.sentAt.Sub(b.readAt), 0), longestSpan)
	if b.readAt = p.sentAt; lately.reports == 0 {
		return
	}
	if (queued || excess > 0) && !b.own(p.slot()) {
		b.busy, b.grew = b.busy[:0], false
		return
	}
	b.pattern.note(p.sentAt, queued || excess > 0)
	shortest := shortestSpan
	if b.limited() {
		shortest = Interval
	}
	passed, atPace := b.leastRate(p, shortest, true), near*lately.passed(span, 0) > b.pace
	if !queued && (excess == 0 || !b.limited()) {
		b.links.learn(&lately, scatter, elapsed, excess == 0 && !atPace)
	}
	if !queued && excess == 0 {
		if b.busy, b.grew = b.busy[:0], false; timed {
			b.prove(passed)
		}
		return
	}
	for len(b.busy) > 1 && p.leftAt().Sub(b.busy[1].leftAt()) >= longestSpan {
		b.busy = b.busy[1:]
	}
	b.busy = append(b.busy, p)
	b.grew = b.grew || p.wait > b.busy[0].wait+fullQueue/2+b.links.scatter
	if !b.limited() && lately.loss() < heavyLoss || b.rate() == 0 { // a heavier loss is reported too late to be measured by
		b.prove(passed)
	}
	switch offered := b.leastRate(probe{p.sentAt, fullQueue}, shortestSpan, false); {
	case b.measure(now, measurement{first: b.busy[0], last: p, at: now}):
	case b.limited() && atPace:
		b.backOff(now)
	case !b.limited() && !b.young && near*passed > b.rate() && offered > alike*b.rate():
		b.fill(now, max(b.rate(), passed), 0) // the burst was too short to measure by, but it has outrun all that ever arrived
	}
}

// measure takes a time for which the link has been busy, and reports whether that showed its rate. A rate that lowers anybody takes longer.
func (b *bottleneck) measure(now mono.Time, m measurement) bool {
	c := b.sum(m.first.slot(), m.last.slot())
	excess := b.links.excess(&c, b.viewers)
	// Receivers that stall make long waits too. But those end all at once, and a longer route makes one that does not change.
	if changing := b.grew && (m.last.wait-m.first.wait).Abs() > fullQueue/2; m.took() < 2*shortestSpan || !changing && excess == 0 || c.bits == 0 {
		return false
	}
	m.rate = b.delivered(m)
	harmless := (!b.young || b.limited()) && (near*m.rate > b.rate() || !b.limited() && m.rate >= near*b.need)
	switch firm, queued := m.took() >= firmSpan, m.last.wait >= fullQueue/2+b.links.scatter; {
	case queued && (harmless || firm):
		b.latest, b.trial.from = m, 0
		b.fill(now, m.rate, m.took())
		if b.queue = b.backlog(m.last, b.rate()); m.last.wait >= 2*fullQueue {
			b.policedUntil = 0
		}
	case !queued && excess > 0 && b.trial.from == 0 && (harmless || firm && excess > 2*fullLoss):
		b.latest, b.trial = m, trial{b.present + 1, c.loss(), b.estimate}
	default:
		return false
	}
	return true
}

// delivered returns the rate of a measurement, by the reports that have come so far.
func (b *bottleneck) delivered(m measurement) float64 {
	c := b.sum(m.first.slot(), m.last.slot())
	rate := c.passed(m.took(), max(c.loss()-b.links.usual(), 0))
	if c.loss() > heavyLoss && b.limited() {
		return min(rate, b.rate())
	}
	return rate
}

// remeasure corrects the latest measurement. A train that is lost whole is reported only once another has arrived, so at first a rate seems too high.
func (b *bottleneck) remeasure(now mono.Time) {
	m := &b.latest
	if m.at == now || now.Sub(m.at) > longestSpan || m.first.slot() < b.oldest() {
		return
	}
	rate := b.delivered(*m)
	switch {
	case rate >= usedShare*usedShare*m.rate:
		return
	case b.trial.from != 0 && rate*alike < m.rate:
		c := b.sum(m.first.slot(), m.last.slot())
		b.trial.from, b.trial.loss = b.present+1, c.loss()
	case b.trial.from == 0 && b.limited():
		b.fill(now, rate, m.took())
	}
	m.rate = rate
}

// endTrial judges a trial once enough of it has been acknowledged. Loss that it has not ended is the viewers' own,
// unless it is heavy, or the link is known to have a limit. Others may be filling it then.
func (b *bottleneck) endTrial(now mono.Time) {
	t := &b.trial
	if t.from == 0 || b.acked < t.from+slotsIn(firmSpan) && b.present < t.from+slotsIn(group/2) {
		return
	}
	c := b.sum(t.from, b.acked)
	if ended := c.reports > 0 && c.loss() < (t.loss+b.links.loss)/2; ended || b.links.excess(&c, b.viewers) > 0 && (c.loss() > heavyLoss || t.undone.limited() && b.latest.rate > b.least) {
		b.fill(now, b.latest.rate, firmSpan)
		b.policedUntil = now.Add(2 * lapse)
	} else {
		b.estimate, b.links.loss = t.undone, max(c.loss(), b.links.loss)
	}
	t.from, b.busy, b.grew, b.latest = 0, b.busy[:0], false, measurement{}
}
