package downstream

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

// A parent that sends more than its link carries starves all of its children, whose requests then keep the link full.
// So it notices when most of them suffer at once, takes what still arrived as the link's capacity, and gives seats to only
// as many as fit. The others are told so in its beats, and look elsewhere. See journal/full-parents.md.
// All rates here are in chunks a second.
const (
	// A child's link is judged over sampleTime or more, if minSampleChunks were sent in it.
	sampleTime, minSampleChunks = 80 * time.Millisecond, 30
	// A child suffers if it loses more than heavyLoss of its chunks, or its round trip shows a queue that neither node's lateness explains.
	heavyLoss = 0.2
	// lossMemory is how many chunks its usual loss is averaged over.
	lossMemory = 2000
	// overflowRounds in a row make an overflow, where one may be a keyframe passing. A link that has just carried
	// its present load well is doubted only after doubtRounds, since the children may be short of processor time.
	overflowRounds, doubtRounds = 2, 15
	// An overflow leaves seats for cutShare of the capacity, so that their holders can catch up.
	// Seats are then added up to safeShare, one lot every growInterval. Repairs may fill the link to repairShare.
	cutShare, safeShare, repairShare, growInterval = 0.8, 0.9, 0.97, time.Second
	// settleTime allows for catching up, after an overflow or on getting a seat.
	settleTime = 2 * time.Second
	// steadyAfter is how long a node must have been fed before it judges its link. One that is behind sends too little, and then too much.
	steadyAfter = time.Second
	// The capacity is believed for firstHold, and for twice as long after each further overflow.
	// Then more seats are tried, since the trouble may have passed, or have been the children's.
	firstHold, longestHold = 2 * time.Second, 32 * time.Second
	// calmBeforeTrial is how long the link must not have been full before that trial. It outlasts the usual keyframe interval.
	calmBeforeTrial = 3 * time.Second

	// repairRate bounds what all children together get on request, at about half a core.
	// A crowd of cold children then waits its turn, and the live stream does not.
	repairRate, repairBurst = 250_000, 16 * time.Millisecond
	// minRepairBurst chunks may go at once at any rate: what a keyframe loses to a short queue.
	minRepairBurst = 8 * hop.RequestBurst
	// Strays share one child's worth of repairs, or minStrayRepairs if that is more.
	minStrayRepairs = 1000
	// repairCredit is how much further ahead each rank of children may use up the repairs.
	repairCredit = 100 * time.Millisecond
)

// flow is what a child's reports say of the chunks that it is sent.
type flow struct {
	sent     int64 // in all, repairs included
	leastRTT time.Duration
	last     struct { // the totals at the latest sample
		clock                mono.Time
		sent, received, lost int64
	}

	sendRate, arriveRate float64
	loss                 float64 // the share of the chunks, over the last lossMemory of them
	judged, suffers      bool
	clean                int // samples in a row in which all arrived, without a queue
}

// sample takes a report, and the parent's own lateness. It finds no loss in a round in which either end stood still.
func (f *flow) sample(now mono.Time, report *wire.Report, own *hop.Lateness) {
	last := &f.last
	span := report.Clock.Sub(last.clock)
	if span < sampleTime {
		return
	}
	f.leastRTT = min(report.RTT, f.leastRTT+span/100) // it rises, since a path may get longer
	sent, received, lost := float64(f.sent-last.sent), float64(report.Received-last.received), float64(report.Lost-last.lost)
	blind := report.Dropping || own.Recovering(now)
	if blind {
		received, lost = sent, 0
	}
	f.sendRate, f.arriveRate, f.judged = sent/span.Seconds(), received/span.Seconds(), sent >= minSampleChunks
	f.suffers = lost > heavyLoss*(received+lost) || report.RTT-report.Late-own.InRoundTrip() > f.leastRTT+hop.StandingQueue
	if sent > 0 {
		f.loss += (min(max(lost, 0)/sent, 1) - f.loss) * min(sent/lossMemory, 1)
		if f.clean++; lost > 0 || f.suffers || blind {
			f.clean = 0
		}
	}
	last.clock, last.sent, last.received, last.lost = report.Clock, f.sent, report.Received, report.Lost
}

// unharmed reports whether the child is fed over the uplink, and has been getting all that it is sent.
func (c *child) unharmed() bool { return c.fed() && !c.own && c.flow.clean >= overflowRounds }

// precedence is lower for the children on which more depends: trunks, then branches, then edges.
func (c *child) precedence() int {
	if c.trunk {
		return 2*int(c.tier) - 1
	}
	return 2 * int(c.tier)
}

// uplink is what a parent knows of its own link.
type uplink struct {
	steadyAt   mono.Time // when the node will have been fed for long enough
	reviewedAt mono.Time
	pushed     float64 // new chunks since then, for the average child
	feedRate   float64 // what the average child takes
	proven     float64 // what the children have lately taken without trouble
	arrived    float64 // in the last round
	peak       float64 // the best that two rounds have delivered since the last cut; keyframes measure it at no extra cost
	strained   int     // rounds in which it was full; a quiet one halves the count
	strainedAt mono.Time

	seats, taken int  // how many children may be fed, where zero is no limit, and how many are
	byProcessor  bool // the limit is that of the processors, and not of the link
	capacity     float64
	holdFor      time.Duration // how long that is believed
	testedAt     mono.Time
	cutAt        mono.Time
	growAt       mono.Time

	repairsSpentTo mono.Time // the repairs sent so far use up their rate until then
}

func (u *uplink) limited() bool { return u.seats != 0 }

// repairTerms returns the time that one repair to a child uses up, how much may go at once, and how far the child may overdraw.
// Just after an overflow, and for a newcomer, repairs get only what the fed children leave: relays first, and newcomers last.
// An origin does not wait for an overflow, since edges come to it together and far behind, and would fill its link at once.
func (d *Children) repairTerms(now mono.Time, c *child) (cost, burst, credit time.Duration) {
	u, perSecond := &d.uplink, float64(repairRate)
	settled := now.Sub(c.unseatedAt) > settleTime
	if u.limited() && (!settled || now.Sub(u.cutAt) < settleTime) {
		perSecond = min(perSecond, max(repairShare*u.capacity-float64(u.taken)*u.feedRate, (1-safeShare)*u.capacity))
	}
	ranked := u.limited() || d.self.Tier == topology.Origin
	if ranked && settled {
		credit += repairCredit
	}
	if ranked && c.tier == topology.Relay {
		credit += 2 * repairCredit
	}
	if d.isStray(now, c.tier, c.own) {
		perSecond = min(perSecond, max(u.feedRate, minStrayRepairs))
	}
	// On a full link a newcomer's seeding must not come in a burst, which would push the others' chunks out of a short queue.
	cost = time.Duration(float64(time.Second) / perSecond)
	if burst = max(repairBurst, cost); settled || !u.limited() {
		burst = max(repairBurst, minRepairBurst*cost)
	}
	return cost, burst, credit
}

// ReviewUplink changes the number of seats by what the last round showed. Ready says whether the node is fed.
func (d *Children) ReviewUplink(now mono.Time, ready bool) {
	u := &d.uplink
	pushRate := u.pushed / now.Sub(u.reviewedAt).Seconds()
	if u.reviewedAt, u.pushed = now, 0; !ready {
		u.steadyAt = now.Add(steadyAfter)
	}
	if now < u.steadyAt {
		return
	}
	if u.feedRate == 0 {
		u.feedRate = pushRate
	} else if pushRate > 0 {
		u.feedRate += (pushRate - u.feedRate) / 10
	}
	arriving, suffering, losing := d.survey(now)
	full := suffering && losing
	if full {
		u.strained, u.strainedAt = u.strained+1, now
	} else {
		u.strained /= 2
	}
	load := float64(u.taken) * u.feedRate
	if !suffering && !losing {
		u.proven += (min(load, arriving) - u.proven) / 10
	}
	delivered := (arriving + u.arrived) / 2
	u.peak, u.arrived = max(u.peak, delivered), arriving
	overflows := full && u.strained >= overflowRounds && (load > u.proven+u.feedRate/2 || u.strained >= doubtRounds)
	switch {
	case d.work.exhausted(load) && now.Sub(u.cutAt) >= growInterval:
		u.cutForProcessor(now, d.work.rate)
		d.work.busy = 1
		d.warnings.Do(func() { d.log.Warn("this node is out of processor time, so it feeds fewer children", "limit", u.seats) })
	case overflows && !u.limited() && d.moveUnharmedLast(now):
	case u.byProcessor && (now.Sub(u.cutAt) < settleTime || d.work.backlogged > 0): // the children's reports tell of that backlog
	case overflows:
		u.cut(now, delivered)
		// Each child that has shown that it fits keeps its seat, at the front of its kind.
		slices.SortStableFunc(d.all, func(a, b *child) int { return trueFirst(a.unharmed(), b.unharmed()) })
		u.seats = max(u.seats, d.count((*child).unharmed))
		d.warnings.Do(func() { d.log.Warn("this node's link is full, so it feeds fewer children", "limit", u.seats) })
	case !u.limited():
	case full:
		u.growAt = now.Add(growInterval)
	case now >= u.growAt && u.byProcessor:
		u.growForProcessor(now, d.work.busy)
	case now >= u.growAt:
		u.grow(now, slices.ContainsFunc(d.all, func(c *child) bool { return c.active && c.full }))
	}
	d.giveSeats()
}

// survey returns the rate at which chunks reach the children, and whether that is much less than is sent (losing).
// They are suffering from the parent's link, and not their own, if most suffer; or, where its queue is short, those that are sent to last.
// One that suffers although a later one is unharmed has a bad path of its own.
func (d *Children) survey(now mono.Time) (arriving float64, suffering, losing bool) {
	var sending float64
	var judged, sufferers int
	var lastSuffers, laterUnharmed bool
	for _, c := range slices.Backward(d.all) {
		if c.own || now.Sub(c.heardAt) >= childSilence {
			continue
		}
		if arriving += c.flow.arriveRate; laterUnharmed {
			sending += c.flow.arriveRate
			continue
		}
		if sending += c.flow.sendRate; c.flow.judged {
			if c.flow.suffers {
				sufferers, lastSuffers = sufferers+1, lastSuffers || judged == 0
			}
			judged++
		}
		laterUnharmed = c.unharmed()
	}
	u := &d.uplink
	suffering = sufferers > max(judged/2, 1) || lastSuffers && (sufferers > 1 || u.limited() && u.taken > u.fit(safeShare))
	return arriving, suffering, arriving < (1-heavyLoss/2)*sending
}

// cut limits the seats to what arrived through a full link. While overflows follow each other it keeps the
// highest measurement: on a link that is merely lossy, each cut would otherwise lead to a deeper one.
func (u *uplink) cut(now mono.Time, arriving float64) {
	if now.Sub(u.cutAt) < settleTime {
		u.capacity = max(u.capacity, arriving)
	} else {
		u.capacity, u.holdFor = max(arriving, minSampleChunks), min(max(2*u.holdFor, firstHold), longestHold)
	}
	u.proven, u.peak, u.byProcessor = min(u.proven, u.capacity), 0, false
	share := cutShare
	if u.seats > u.fit(safeShare) {
		share, u.strained = safeShare, 0 // only a trial has failed, and the next reports still tell of it
	}
	u.seats, u.cutAt, u.growAt = u.fit(share), now, now.Add(growInterval)
}

// grow adds seats after a quiet while. It goes past the capacity only if a child is waiting, having nowhere else to go,
// and only once those that are fed have shown that they fit. A link that their keyframes still fill needs no such trial.
func (u *uplink) grow(now mono.Time, waiting bool) {
	u.capacity, u.growAt = max(u.capacity, u.proven, u.peak), now.Add(growInterval)
	more := u.seats + 1 + u.seats/16
	switch since := now.Sub(u.cutAt); {
	case !waiting && since > 2*longestHold:
		u.seats, u.holdFor = 0, 0
	case waiting && since > u.holdFor && now.Sub(u.strainedAt) >= calmBeforeTrial && u.proven > (float64(u.taken)-0.25)*u.feedRate:
		u.seats = more
	default:
		u.seats = max(u.seats, min(more, u.fit(safeShare)))
	}
}

// fit returns how many children a share of the capacity feeds.
func (u *uplink) fit(share float64) int {
	return max(int(min(share*u.capacity/max(u.feedRate, 1), MaxChildren)), 1)
}

// moveUnharmedLast tests whether it is the last place or the last children that suffer, and reports whether it could.
func (d *Children) moveUnharmedLast(now mono.Time) bool {
	fed := slices.DeleteFunc(slices.Clone(d.all), func(c *child) bool { return !c.fed() || c.own })
	for _, c := range slices.Backward(fed) {
		if c.unharmed() && c.precedence() == fed[len(fed)-1].precedence() && now.Sub(d.uplink.testedAt) > settleTime {
			d.uplink.testedAt = now
			d.seatLast(c)
			return true
		}
	}
	return false
}

// seatLast puts a child after the others of its kind.
func (d *Children) seatLast(c *child) {
	d.unlist(c)
	d.all = append(d.all, c)
	d.giveSeats()
}

// giveSeats deals the seats to the children that ask, in order of precedence. A standby is told whether a safe one is free.
// The edge in the node's own process needs none.
func (d *Children) giveSeats() {
	slices.SortStableFunc(d.all, func(a, b *child) int {
		return cmp.Or(cmp.Compare(a.precedence(), b.precedence()), trueFirst(a.active, b.active))
	})
	u := &d.uplink
	u.taken = 0
	for _, c := range d.all {
		if c.own {
			continue
		}
		full := u.limited() && (u.taken >= u.seats || !c.active && u.taken >= u.fit(safeShare))
		if c.full, c.beatDue = full, c.beatDue || full != c.full; c.fed() {
			u.taken++
		} else {
			c.unseatedAt = u.reviewedAt
		}
	}
}

// trueFirst compares two booleans for sorting.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
