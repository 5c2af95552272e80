package overload

import (
	"cmp"
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// Fewer than leastViewers may well share a link of their own, so it costs them layers and never a seat.
	// For fewer than fewViewers, each one's own pacing will do.
	leastViewers, fewViewers = 50, 2 * leastTrains
	// Slots are judged a round at a time, with the window before them. It takes leastTrains timed trains to tell anything.
	round, window, leastTrains = int64(Interval / slotSpan), 3 * round, 12
	// Viewers are silent if they also time fewer than one train in silentShare.
	silentShare = 8
	// slack is added to the time over which a rate is measured, for what a token bucket passes at once.
	slack = 5 * time.Millisecond
	// A shorter wait than leastQueue is noise, and so is less loss than leastLoss.
	leastQueue, leastLoss = 15 * time.Millisecond, 0.04
	// A round of a few viewers may lose strayLoss packets by chance, which would be a large share of it.
	strayLoss = 2
	// A burst has outrun the path if it was faster by outrunBy.
	outrunBy = 1.1
	// From its offer, a viewer takes about joinTime to be sent its first train.
	joinTime = 300 * time.Millisecond
)

// path estimates the bottleneck that an edge's viewers share, much as BBR does for one connection.
//
// When a train has passed a queue, so has all that was sent before it. That gives a rate which the path has at least, and
// has exactly if the train had to wait. Keyframes fall due for everyone at once, so they measure a path long before viewers
// fill it. The best such rate becomes a limit once a burst has outrun it, and only a lasting overflow cuts it.
// Feedback cannot tell whether bits or packets are short, so both are limited.
type path struct {
	history
	judged    int64 // the first slot that has yet to be
	soundFrom int64 // the first whose waits can be believed, after a shard was last starved

	best   [4]Rate // delivered, in this group and those before
	state  pathState
	stated Rate // zero unless the operator has stated the path, and no front door shares it
	// attested says that many viewers have met the limit. Until it is enforced, a provisional one sets only the pace and the layers.
	attested, provisional bool
	lapsed                bool // its last limit is no longer run into, but has yet to be disproved
	// triedAlone says that its limit has been confirmed at a time when requests did not take most of it.
	triedAlone bool
	// These are all viewers' present layers, those that they have been allotted, their highest and their lowest.
	playing, allotted, wanted, lowest Rate

	audience int     // the viewers who do not abstain
	proven   float64 // the most bit/s that it has sustained since the last cut

	earlier Rate // what the earlier viewers take on their lowest layers
	// earlierSurcharge is the part of those bits that is only charged.
	earlierSurcharge float64

	// The latest slots that had enough feedback, found the path full, met a wait that the traffic does not explain,
	// lost packets behind a queue, and saw a cut.
	heardAt, fullAt, noiseAt, overflowAt, cutAt int64
	// The latest in which a burst met a queue or loss that the traffic explains, and both.
	queuedAt, spiltAt int64
	strainedAt        int64 // the same for a wait that is too short to count as a queue
	lossAt            int64 // the latest that lost more than the viewers' own links explain
	burstLostAt       int64 // and in which that was much of a burst
	crushedAt         int64 // the latest in which new requests took most of a limit
	besiegedAt        int64 // the same for all requests, new or lasting
	grownAt           int64 // when an audience that needs most of a limit became large enough to enforce it
	enforcedAt        int64
	fellAt            int64   // the latest cut that was more than a correction
	probedAt          int64   // the latest in which the pace was beyond the limit
	retryAt           int64   // the first of the latest retry
	cutWith           Rate    // what was served at the last cut
	measured          stretch // by the last cut, if the backlog caused it
	// waryFrom is the first cut of the latest overflow, which may take several within a group.
	waryFrom int64
	// slowAt is the present slot when a round that was about as fast as any was last found to have queued.
	slowAt int64
	// By firstAt the oldest viewers were being sent to, and there were enough of them to time a round.
	firstAt mono.Time
	// sharedAt is when a limit was last enforced on leastViewers or more.
	sharedAt mono.Time

	pattern  pattern
	links    links
	doubt    doubt
	requests requests
	vote     vote
	queue    standingQueue
	policer  policer
	drops    drops
	shaper   shaper
	pacer    pacer
	usage    usage
}

func (p *path) capacity() (c Rate) {
	for _, best := range p.best {
		c = c.atLeast(best)
	}
	return c
}

// observe takes a sample, and judges the rounds on which feedback has come.
// A shard that is starved of processor time stamps its packets early and reads late, so what it sent then shows nothing.
func (p *path) observe(now mono.Time, s *Sample, starved bool) {
	p.playing, p.allotted, p.wanted, p.lowest, p.audience = Rate{}, Rate{}, Rate{}, Rate{}, 0
	for i := range s.Viewers {
		v := &s.Viewers[i]
		if !v.abstains(now) {
			p.audience++
		}
		p.playing, p.allotted = p.playing.Plus(v.Sending), p.allotted.Plus(v.Demand[v.Steps])
		p.wanted, p.lowest = p.wanted.Plus(v.Demand[0]), p.lowest.Plus(v.Demand[Bottom])
	}
	p.vote = countVotes(now, s.Viewers, p.quorum(s.Viewers))
	if len(s.Viewers) > 0 {
		p.firstAt = s.Viewers[min(len(s.Viewers)-1, leastTrains)].Since.Add(joinTime)
	}
	p.measureQueue(s.Feedback, p.vote.standing)
	if p.record(now, s.Feedback); starved || p.judged == 0 {
		p.judged, p.queue = (p.present+window)/round*round+round, standingQueue{}
		p.soundFrom = p.judged
	}
	p.correctBacklog()
	p.boundBacklog()
	for ; startOf(p.judged+round+1) <= p.reported(now); p.judged += round {
		p.judge(p.judged, p.judged+round)
	}
	reported := slotAt(p.reported(now))
	latest := p.sum(reported-round, reported)
	p.usage.add(latest.over(Interval).Plus(p.requests.latest))
	if !p.limited() && p.swamped(reported) {
		p.findLimit()
		p.fullAt, p.pacer = p.present, pacer{ceiling: p.capacity(), resting: cruiseFor, unsure: true}
		p.doubt.filled(p.capacity())
	}
	if p.present-max(p.fullAt, p.grownAt) >= slotsIn(lapse) && !p.requests.crowd(p.capacity()) && !p.shaper.bounds(p.present) {
		p.lapsed = p.lapsed || p.limited()
		p.liftLimit()
	}
	if !p.limited() {
		p.doubt.former, p.lapsed = p.capacity(), p.lapsed && p.capacity().Bits < disproofRatio*p.pacer.ceiling.Bits
	} else if p.doubt.disproves(p.pacer.ceiling, p.capacity(), p.judged-p.fullAt) {
		p.liftLimit()
		p.lapsed = false
		p.queuedAt = p.present // the audience grows warily all the same
	}
	p.settleDrops()
	p.attested = p.limited() && (p.attested || p.vote.many)
	if p.audience >= p.quorum(s.Viewers) && p.credible() {
		if p.state == limitFound && !p.attested {
			p.shaper.retry(p.present)
		}
		if p.state == limitFound && p.wanted.Bits > holdFrom*p.capacity().Bits {
			p.grownAt = p.present
		}
		p.enforceLimit()
	}
	p.provisional = p.state == limitFound && p.audience >= leastTrains && p.credible()
	if p.enforced() && p.audience >= leastViewers {
		p.sharedAt = now
	}
	p.noteTrial()
}

// quorum returns how many viewers it takes for a bottleneck that most of them meet to count as the edge's.
// Enough to time a round will do, if most are left over from an audience that has shown the edge to have one.
func (p *path) quorum(viewers []Viewer) int {
	if n := len(viewers); n > 0 && p.audience < leastViewers && viewers[n/2].Since < p.sharedAt {
		return leastTrains
	}
	return leastViewers
}

// swamped reports whether a crowd has taken the traffic, up to a slot, well beyond all that the path was seen to carry, and most viewers lose much.
// That needs no waits, which a short queue hides and a starved shard cannot time.
func (p *path) swamped(to int64) bool {
	t, c := p.sum(to-window, to), p.capacity()
	offered := t.sent.Plus(Rate{Packets: t.heard}).Times(1 / (time.Duration(window) * slotSpan).Seconds())
	return p.vote.standing && t.loss() > heavyLoss+p.links.loss && c.Bits > 0 && offered.exceeds(c.Times(near)) && p.requests.crowd(c)
}

// pace returns the rate at which to send for an Interval. It is infinite where there is no limit.
// On a path that is not stated, the first sign of an overflow slows everything for a moment.
// A limit may have lapsed only because the pace kept bursts from running into it, so those stay near it.
func (p *path) pace(s *Sample, need Rate, behind bool) Rate {
	switch {
	case p.enforced():
		return p.requests.makeWay(p.nextPace(s, need, behind).atLeast(p.retry()), need)
	case p.provisional:
		return p.nextPace(s, need, behind).atLeast(p.lowest.Plus(need.minus(p.allotted).atLeast(Rate{})).Times(outrunBy))
	case p.present-p.overflowAt < 2*window && p.audience >= p.quorum(s.Viewers) && p.stated == Rate{}:
		return need.Times(drainGain)
	case (p.spilling() || p.lapsed && p.stated == Rate{} && !p.requests.crowd(p.capacity())) && p.audience >= leastTrains:
		return Rate{max(near*p.capacity().Bits, leastGain*max(need.Bits, p.playing.Bits)), math.Inf(1)}
	case p.wary():
		return Rate{max(blindBurst*p.capacity().Bits, leastGain*max(need.Bits, p.playing.Bits)), math.Inf(1)}
	}
	return Rate{math.Inf(1), math.Inf(1)}
}

func (p *path) nextPace(s *Sample, need Rate, behind bool) Rate {
	if p.shaper.bounds(p.present) && p.pacer.queued < Interval/2 { // a probe would only draw on its bucket
		return p.shaper.bound(p.present, p.capacity().Times(near)).Times(cruiseGain)
	}
	c := p.forPace()
	if p.requests.crush(c) {
		p.crushedAt = p.present
		p.pacer.resting = max(p.pacer.resting, cruiseFor) // a probe on top of them would only lose packets
	}
	p.pacer.gentle = p.exact()
	pace := p.pacer.next(c, s.rate().Plus(p.requests.latest), need, behind)
	if pace.Bits > c.Bits {
		p.probedAt = p.present + round
	}
	// Lower layers have more packets for their bits. Those are not held back for a limit that only larger packets have run into.
	smaller := p.cutWith.Packets*need.Bits*outrunBy <= need.Packets*p.cutWith.Bits && need.Bits*c.Packets*outrunBy < need.Packets*c.Bits
	if smaller && !p.requests.crowd(c) {
		pace.Packets *= max(min(leastGain*need.Packets/c.Packets, near), 1)
	}
	return pace
}

// rate returns the least at which the path must run, for all that was sent before a slot to have passed it by some time.
// The best of many short spans would be the noisiest, so none counts as very short, and only a whole Interval can raise a limit.
func (p *path) rate(n int64, by mono.Time) (least Rate) {
	var t tally
	shortest := 2 * leastQueue
	if p.limited() {
		shortest = Interval
	}
	for from := n - 1; from >= n-window; from-- {
		t.add(p.slot(from).tally)
		least = least.atLeast(t.over(max(by.Sub(startOf(from)), shortest) + slack))
	}
	return least
}

// reading is what the timed slots of a round show.
type reading struct {
	delivered, offered Rate // at best; and had the waits been only noise
	timed, queued      int
	first, last        int64
	strained           bool // some trains that left together all waited a little
}

// read measures the slots from one up to another. Receivers that read late together make waits too, but whatever was sent.
func (p *path) read(from, to int64) (r reading) {
	lately := p.sum(to-window, to)
	overflows := p.queue.from > 0 || lately.loss() > heavyLoss
	// A full queue drops the reports of its loss too. Without a limit, a rate that rose on those would hide that a crowd has swamped the path.
	overstates := overflows && (p.limited() || p.vote.standing && p.links.lossy(lately) && p.capacity().Bits > 0 && p.requests.crowd(p.capacity()))
	for n := from; n < to; n++ {
		if p.slot(n).timed == 0 {
			continue
		}
		w := p.slot(n).witness()
		if lately.loss() <= heavyLoss {
			p.links.measureScatter(p.slot(n))
		}
		// A very short queue is full before anything has waited for long.
		spilt := w.wait >= fullQueue/2+scatterTimes*p.links.scatter && p.slot(n).missing > strayLoss && p.slot(n).loss() > heavyLoss+p.links.loss
		own := w.wait >= leastQueue && p.links.explainWait(&p.history, n)
		if !overstates {
			r.delivered = r.delivered.atLeast(p.rate(n, w.leftAt()))
			p.best[0] = p.best[0].atLeast(p.shaper.bound(p.present, r.delivered))
			if !own {
				r.offered = r.offered.atLeast(p.rate(n, w.sentAt.Add(leastQueue)))
			}
		}
		if own {
			continue
		}
		r.strained = r.strained || w.wait >= fullQueue && p.slot(n).timed > 1
		if r.timed, r.last = r.timed+1, n; w.wait >= leastQueue || spilt {
			r.queued, r.first = r.queued+1, cmp.Or(r.first, n)
		}
	}
	for n := from; n < to && !p.limited(); n++ {
		if p.slot(n).timed > 0 && p.slot(n).witness().wait > leastQueue+2*p.expectedWait(n) {
			p.noiseAt = to
		}
	}
	return r
}

// expectedWait returns the queue that a slot's witness would have met on a path of just the capacity.
func (p *path) expectedWait(n int64) (wait time.Duration) {
	ahead, c := p.slot(n).sent.Times(1.0/quickShare), p.capacity()
	for from := n; from > n-window; from-- {
		wait = max(wait, time.Duration(ahead.share(c)*float64(time.Second))-time.Duration(n-from)*slotSpan)
		ahead = ahead.Plus(p.slot(from - 1).over(time.Second))
	}
	return wait
}

// slowedLately reports whether a round that was about as fast as any has just met a queue.
func (p *path) slowedLately() bool { return p.slowAt > 0 && p.present-p.slowAt < slotsIn(standingVote) }

// queuedLately reports whether one of the last few keyframes has met a queue.
func (p *path) queuedLately() bool { return p.present-p.queuedAt < slotsIn(burstVote) }

// clear reports whether they have not, nor most viewers any trouble, of which a queue too short to count is one.
func (p *path) clear() bool { return !p.queuedLately() && !p.vote.bursts }

func (p *path) nears(r Rate) bool { return r.Times(near).exceeds(p.capacity()) }

// judge takes the feedback on one round of slots. It may find a limit or cut one, but never lifts one.
func (p *path) judge(from, to int64) {
	r, t, lately := p.read(from, to), p.sum(from, to), p.sum(to-window, to)
	p.proven = max(p.proven, p.sustained(to))
	if t.timed >= leastTrains {
		p.heardAt = to
	}
	c, mean := p.capacity(), lately.over(time.Duration(window)*slotSpan)
	heeded := to-p.heardAt < 2*slotsIn(group) && p.vote.bursts
	// A full path drops feedback too. But nor are trains timed while joiners probe their own links, and those are reported to have arrived.
	arrived := lately.received > lately.sent.Packets/2 && !p.links.lossy(lately)
	silent := heeded && p.vote.standing && lately.timed < min(leastTrains, lately.trains/silentShare) && !arrived
	lossy, slow := p.links.beyondUsual(r, t)
	p.pattern.note(startOf(from), r.queued > r.timed/2 || (r.queued > 0 || r.strained || lossy) && p.vote.standing)
	if lossy && t.lost > strayLoss {
		p.lossAt = to
	}
	if lossy && t.known > leastViewers && t.missing > (heavyLoss+p.links.loss)*t.known && p.nears(r.delivered) && t.sent.Bits > disproofRatio*p.playing.Bits*Interval.Seconds() {
		p.burstLostAt = to
	}
	// A short queue drops what a long one would have delayed.
	spilt := r.queued > 0 && lossy && r.delivered.Times(outrunBy).exceeds(c)
	if spilt && heeded && to-p.noiseAt > round {
		p.spiltAt = to
	}
	// Viewers' own links can spill a keyframe too, so that counts if most of the round waited, or else once a crowd has come.
	spilt = spilt && r.queued > r.timed/2 || !p.limited() && to-p.spiltAt < slotsIn(burstVote) && p.requests.crowd(c)
	outrun := heeded && to-p.noiseAt > round && (spilt || r.offered.exceeds(c.Times(outrunBy))) || silent && mean.exceeds(c.Times(near))
	// A crowd's requests fill a path together with the media, which alone may outrun nothing. A stated rate also keeps it from that.
	if slow && to-p.noiseAt > round && p.nears(r.delivered) {
		p.slowAt = p.present
	}
	if !p.limited() && p.slowedLately() && p.vote.standing && p.requests.crowd(c) {
		outrun, p.heardAt = true, to
	}
	if (r.queued > 0 || lossy && t.lost > strayLoss) && to-p.noiseAt > round && p.nears(r.delivered) {
		p.queuedAt = to
	}
	if (r.strained || lossy && t.lost > strayLoss) && to-p.noiseAt > round && p.nears(r.delivered) {
		p.strainedAt = to
	}
	if p.lapsed && !p.limited() && heeded && p.queuedAt == to { // its bursts are paced, so none outruns it by much
		outrun = true
	}
	if outrun && !p.limited() {
		p.findLimit()
		p.pacer = pacer{unsure: true} // a short burst understates the path
	}
	brimful := r.strained && p.exact() && p.vote.bursts // a short queue is full before its waits count
	atPace := p.limited() && mean.share(c) > holdFrom
	if outrun || (p.vote.bursts || p.vote.timed) && (atPace || p.nears(r.delivered)) && (r.queued > 0 || lossy || brimful) {
		p.fullAt = to
		p.doubt.filled(c.atMost(r.delivered.atLeast(mean)))
		if outrun || lossy || !p.pacer.awaitsBurst() || p.requests.crowd(c) { // or a few viewers' own queues could put every probe off
			p.pacer.rest(p.forPace())
		}
	} else {
		p.doubt.passed = p.doubt.passed.atLeast(r.delivered)
	}

	if heeded && p.vote.standing && r.queued > r.timed/2 && t.loss() > heavyLoss {
		p.overflowAt = p.present
	}

	switch {
	case silent && atPace && to-max(p.heardAt, p.cutAt) > window+round:
		p.cut(c.Times(drainGain))
	case p.vote.standing && (r.queued > r.timed*2/3 || r.timed > 0 && p.queue.from > 0 && lately.loss() > heavyLoss):
		if rate, full := p.queue.follow(&p.history, cmp.Or(r.first, r.last), r.last, atPace); full && heeded {
			if p.links.lossy(lately) { // loss is reported late, so the rate seems higher than it is
				rate = rate.Times(cruiseGain)
			}
			p.overflowed(rate, atPace)
		}
	case r.timed > 0 || p.queue.from == 0:
		// If all viewers are new, the first of them will do: they came before the others made a queue.
		p.queue, p.calmAt = standingQueue{}, max(startOf(from).Add(-time.Second), min(p.firstAt, startOf(to+window)))
	}

	if brimful && t.missing > strayLoss {
		p.trim(t)
	}
	p.followDrops(to, lossy && t.missing > strayLoss)
	if p.policer.add(t); to%slotsIn(group) == 0 {
		p.endGroup(to)
		p.shaper.endGroup(p.policer.mean / Interval.Seconds())
	}
}

// endGroup forgets the oldest group's rate, if the latest has measured the path as well.
func (p *path) endGroup(at int64) {
	if rate, policed := p.policer.endGroup(); policed && p.vote.bursts {
		p.cut(rate)
	} else if p.best[0].Bits > 0 && p.queue.from == 0 && (!p.limited() || at-p.fullAt < slotsIn(group) && !p.requests.crowd(p.capacity())) {
		was := p.capacity()
		copy(p.best[1:], p.best[:])
		if p.best[0] = (Rate{}); p.limited() { // a keyframe's large packets say little of how many small ones pass
			p.best[1] = was.Times(p.capacity().share(was))
		}
	}
}
