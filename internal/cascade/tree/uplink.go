package tree

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
)

// A parent that sends more than its link carries starves all of its children, whose requests then keep the link full.
// So it notices when most of them suffer at once, takes what still arrived as the link's capacity, and feeds only as
// many as fit. The others are told so in its beats, and look elsewhere. See journal/full-parents.md.
const (
	// A child's link is judged over sampleTime or more, if leastChunks were sent in it.
	sampleTime  = 80 * time.Millisecond
	leastChunks = 30
	// A child suffers if it loses more than heavyLoss of its chunks, or its round trip has grown by standingQueue.
	heavyLoss     = 0.2
	standingQueue = 30 * time.Millisecond
	// overflowRounds in a row make an overflow, where one may be a keyframe passing.
	// A link that has just carried its present load well is doubted only after doubtRounds: the children may be short of processor time.
	overflowRounds, doubtRounds = 2, 15
	// An overflow leaves seats for cutShare of the capacity, so that their holders can catch up.
	// Seats are then added up to safeShare. Repairs may fill the link to repairShare.
	cutShare, safeShare, repairShare = 0.8, 0.9, 0.97
	// Edges at an origin share one feed's worth of repairs, or leastStrayRepairs a second if that is more.
	leastStrayRepairs = 1000
	// repairCredit is how much further ahead each rank of children may use up the repairs.
	repairCredit = 100 * time.Millisecond
	// settleTime allows for catching up, after an overflow or on getting a seat.
	settleTime = 2 * time.Second
	growEvery  = time.Second
	// The capacity is believed for firstHold, and for twice as long after each further overflow.
	// Then more seats are tried, since the trouble may have passed, or have been the children's.
	firstHold, longestHold = 2 * time.Second, 32 * time.Second
	// calmBeforeTrial is how long the link must not have been full before that trial. It outlasts the usual keyframe interval.
	calmBeforeTrial = 3 * time.Second
)

// flow is what a child's reports say of the chunks that it is sent. Rates, here and below, are in chunks a second.
type flow struct {
	sent     int64 // in all, repairs included
	leastRTT time.Duration
	last     struct { // the totals at the latest sample
		clock                mono.Time
		sent, received, lost int64
	}

	sendRate, arriveRate float64
	judged, suffers      bool
	clean                int // samples in a row in which all arrived, without a queue
}

func (f *flow) sample(report *wire.Report) {
	last := &f.last
	span := report.Clock.Sub(last.clock)
	if span < sampleTime {
		return
	}
	f.leastRTT = min(report.RTT, f.leastRTT+span/100) // it rises, since a path may get longer
	sent, received, lost := float64(f.sent-last.sent), float64(report.Received-last.received), float64(report.Lost-last.lost)
	f.sendRate, f.arriveRate, f.judged = sent/span.Seconds(), received/span.Seconds(), sent >= leastChunks
	f.suffers = lost > heavyLoss*(received+lost) || report.RTT > f.leastRTT+standingQueue
	if sent > 0 {
		f.clean = (f.clean + 1) * count(lost <= 0 && !f.suffers)
	}
	last.clock, last.sent, last.received, last.lost = report.Clock, f.sent, report.Received, report.Lost
}

// unharmed reports whether the child has been getting all that it is sent.
func (f *flow) unharmed() bool { return f.clean >= overflowRounds }

// uplink is what a parent knows of its own link.
type uplink struct {
	steadyAt mono.Time // when the node will have been fed for long enough
	reviewAt mono.Time
	pushed   int     // new chunks since then
	feedRate float64 // what one child takes
	proven   float64 // what the children have lately taken without trouble
	strained int     // rounds; a quiet one halves it
	arrived  float64 // in the last round

	// Keyframes fill the link for a moment, and so measure it at no extra cost.
	peak       float64   // the best rate that two rounds have delivered since the last cut
	strainedAt mono.Time // when the link was last seen full

	seats, taken int // how many children may be fed, where zero is no limit, and how many are
	capacity     float64
	hold         time.Duration
	testedAt     mono.Time
	cutAt        mono.Time
	growAt       mono.Time
}

// repairTerms returns the time that one repair to a child uses up, how much may go at once, and how far the child may overdraw. Just after an
// overflow, and then for newcomers, repairs get only what the fed children leave: relays first, and newcomers last.
// An origin does not wait for an overflow: edges come to it together and far behind, and would fill its link at once.
func (n *Node) repairTerms(now mono.Time, c *child) (cost, burst, credit time.Duration) {
	u, rate := &n.uplink, float64(repairRate)
	settled := now.Sub(c.unseatedAt) > settleTime
	if u.seats != 0 && (!settled || now.Sub(u.cutAt) < settleTime) {
		rate = min(rate, max(repairShare*u.capacity-float64(u.taken)*u.feedRate, (1-safeShare)*u.capacity))
	}
	if u.seats != 0 || n.Tier == Origin {
		credit = repairCredit * time.Duration(count(settled)+2*count(c.tier == Relay))
	}
	if n.isStray(now, c.tier, c.own) {
		rate = min(rate, max(u.feedRate, leastStrayRepairs))
	}
	// On a full link a newcomer's seeding must not come in a burst, which would push the others' chunks out of a short queue.
	cost = time.Duration(float64(time.Second) / rate)
	if burst = max(repairBurst, cost); settled || u.seats == 0 {
		burst = max(repairBurst, leastRepairBurst*cost)
	}
	return cost, burst, credit
}

// reviewUplink changes the number of seats by what the last round showed.
func (n *Node) reviewUplink(now mono.Time) {
	u := &n.uplink
	pushRate := float64(u.pushed) / now.Sub(u.reviewAt).Seconds()
	u.reviewAt, u.pushed = now, 0
	// A relay that is behind sends too little, and then too much, to learn anything.
	if !n.Ready(now) {
		u.steadyAt = now.Add(readyWithin)
	}
	if now < u.steadyAt {
		return
	}
	if u.feedRate == 0 {
		u.feedRate = pushRate
	} else if pushRate > 0 {
		u.feedRate += (pushRate - u.feedRate) / 10
	}
	arriving, suffering, losing := n.surveyChildren(now)
	if suffering && losing {
		u.strained, u.strainedAt = u.strained+1, now
	} else {
		u.strained /= 2
	}
	load := float64(u.taken) * u.feedRate
	if !suffering && !losing {
		u.proven += (min(load, arriving) - u.proven) / 10
	}
	delivered := (arriving + u.arrived) / 2
	u.peak = max(u.peak, delivered)
	overflows := suffering && losing && u.strained >= overflowRounds
	doubted := load > u.proven+u.feedRate/2 || u.strained >= doubtRounds
	switch {
	case overflows && doubted && u.seats == 0 && n.sendLastToAnUnharmed(now):
	case overflows && doubted:
		u.cut(now, delivered)
		n.spareTheUnharmed()
		n.refusals.Do(func() { n.Log.Warn("this node's link is full, so it feeds fewer children", "limit", u.seats) })
	case u.seats == 0:
	case suffering && losing:
		u.growAt = now.Add(growEvery)
	case now >= u.growAt:
		u.grow(now, slices.ContainsFunc(n.children, func(c *child) bool { return c.active && c.full }))
	}
	u.arrived = arriving
	n.giveSeats()
}

// surveyChildren returns the rate at which chunks reach the children, and whether that is much less than is sent.
// They suffer from the parent's link, and not their own, if most do; or, where its queue is short, those who are sent to last.
// One that suffers though a later one is unharmed has a bad path of its own.
func (n *Node) surveyChildren(now mono.Time) (arriving float64, suffering, losing bool) {
	var sending float64
	var judged, sufferers int
	var lastSuffers, laterUnharmed bool
	for _, c := range slices.Backward(n.children) {
		if c.own || now.Sub(c.heardAt) >= silence {
			continue
		}
		if arriving += c.arriveRate; laterUnharmed {
			sending += c.arriveRate
			continue
		}
		if sending += c.sendRate; c.judged {
			lastSuffers = lastSuffers || judged == 0 && c.suffers
			judged, sufferers = judged+1, sufferers+count(c.suffers)
		}
		laterUnharmed = c.fed() && c.unharmed()
	}
	suffering = sufferers > max(judged/2, 1) || lastSuffers && (sufferers > 1 || n.uplink.taken > n.uplink.fit(safeShare) && n.uplink.seats != 0)
	return arriving, suffering, arriving < (1-heavyLoss/2)*sending
}

// cut limits the seats to what arrived through a full link. While overflows follow each other it keeps the
// highest measurement: on a link that is merely lossy, each cut would otherwise lead to a deeper one.
func (u *uplink) cut(now mono.Time, arriving float64) {
	if now.Sub(u.cutAt) < settleTime {
		u.capacity = max(u.capacity, arriving)
	} else {
		u.capacity, u.hold = max(arriving, leastChunks), min(max(2*u.hold, firstHold), longestHold)
	}
	u.proven, u.peak = min(u.proven, u.capacity), 0
	share := cutShare
	if u.seats > u.fit(safeShare) {
		share, u.strained = safeShare, 0 // only a trial has failed, and the next reports still tell of it
	}
	u.seats, u.cutAt, u.growAt = u.fit(share), now, now.Add(growEvery)
}

// sendLastToAnUnharmed tests whether it is the last place or the last children that suffer, and reports whether it could.
func (n *Node) sendLastToAnUnharmed(now mono.Time) bool {
	fed := slices.DeleteFunc(slices.Clone(n.children), func(c *child) bool { return !c.fed() || c.own })
	for _, c := range slices.Backward(fed) {
		if c.unharmed() && c.precedence() == fed[len(fed)-1].precedence() && now.Sub(n.uplink.testedAt) > settleTime {
			n.uplink.testedAt = now
			n.seat(c)
			return true
		}
	}
	return false
}

// spareTheUnharmed keeps a seat for each child that has shown that it fits. They go to the front of their kind.
func (n *Node) spareTheUnharmed() {
	spared := func(c *child) int { return count(c.fed() && !c.own && c.unharmed()) }
	slices.SortStableFunc(n.children, func(a, b *child) int { return spared(b) - spared(a) })
	unharmed := 0
	for _, c := range n.children {
		unharmed += spared(c)
	}
	n.uplink.seats = max(n.uplink.seats, unharmed)
}

// grow adds seats after a quiet while. It goes past the capacity only for a child that is waiting, having nowhere else to go,
// and only once those that are fed have shown that they fit. A link that their keyframes still fill needs no such trial.
func (u *uplink) grow(now mono.Time, wanted bool) {
	u.capacity, u.growAt = max(u.capacity, u.proven, u.peak), now.Add(growEvery)
	more := u.seats + 1 + u.seats/16
	switch since := now.Sub(u.cutAt); {
	case !wanted && since > 2*longestHold:
		u.seats, u.hold = 0, 0
	case wanted && since > u.hold && now.Sub(u.strainedAt) >= calmBeforeTrial && u.proven > (float64(u.taken)-0.25)*u.feedRate:
		u.seats = more
	default:
		u.seats = max(u.seats, min(more, u.fit(safeShare)))
	}
}

// fit returns how many children a share of the capacity feeds.
func (u *uplink) fit(share float64) int {
	return max(int(min(share*u.capacity/max(u.feedRate, 1), MaxChildren)), 1)
}

// precedence is lower for the children on which more depends.
func (c *child) precedence() int { return 2*int(c.tier) - count(c.trunk) }

// seat puts a child that has come, or changed its wish, after the others of its kind.
func (n *Node) seat(c *child) {
	n.children = append(without(n.children, c), c)
	n.giveSeats()
}

// giveSeats deals the seats to the children that ask, in order of precedence. A standby is told whether a safe one is free.
// The edge in the node's own process needs none.
func (n *Node) giveSeats() {
	slices.SortStableFunc(n.children, func(a, b *child) int {
		return cmp.Or(cmp.Compare(a.precedence(), b.precedence()), count(b.active)-count(a.active))
	})
	u := &n.uplink
	u.taken = 0
	for _, c := range n.children {
		if c.own {
			continue
		}
		full := u.seats != 0 && (u.taken >= u.seats || !c.active && u.taken >= u.fit(safeShare))
		c.full, c.beatDue = full, c.beatDue || full != c.full
		if c.fed() {
			u.taken++
		} else {
			c.unseatedAt = u.reviewAt
		}
	}
}
