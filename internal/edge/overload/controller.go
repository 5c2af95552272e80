package overload

import (
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/cache"
)

const (
	// Shedding goes so much further than it must.
	shedMargin = 0.04
	// The viewers' demand may be reckoned too high by so much.
	leastOverhead = 0.05
	// Recent viewers are a crowd once they are more than crowdViewers of all.
	crowdViewers = 0.25
	// While other work has just taken its cores, an edge's audience may grow by stallGrowth in a group.
	stallGrowth = 0.1
	// evacuateAfter is how long the lowest layers may be too much for the processor. Longer, and the viewers who wait would freeze for a second.
	evacuateAfter = 300 * time.Millisecond
)

// Sample is an edge over the time since the last one.
type Sample struct {
	Span     time.Duration
	Shards   []Shard
	Queued   time.Duration // the longest that a tick has waited for the path
	Ticks    int           // in which a viewer was served
	Sent     Rate          // in all; the packets are those of both directions
	Received int           // packets, from viewers
	Requests Rate          // what the node has exchanged by HTTP, both ways
	Feed     Rate          // what its link to a parent takes each second, on average
	Offers   float64       // a second, lately
	Feedback []*Feedback
	Viewers  []Viewer // oldest first

	Withheld    int // viewers who have lost their seats, and wait for room
	FreeSeats   int
	WholeSeats  int     // the viewers beyond which layers are lowered for want of seats; zero if there is no such limit
	SeatBitrate float64 // that a seat stands for at least
	Reserve     float64 // the share of its room that is kept for viewers who fail over
	Expected    Rate    // the lowest layers of those whom a lost zone may be about to leave to it
	Elsewhere   int     // how many more viewers other edges have room for
}

func (s *Sample) rate() Rate { return s.Sent.Times(1 / s.Span.Seconds()) }

// stalled reports whether the process stood still, which says nothing of what it or its path carries.
func (s *Sample) stalled() bool { return s.Span > 4*Interval }

// Decision is what an edge is to do until the next, beyond what the controller has noted in each Viewer.
type Decision struct {
	Tick time.Duration // how often a viewer is served
	Path Rate          // the most that may be sent; infinite where there is no limit
	// Pause holds all media back for so long. The burst that follows measures the path for newcomers who wait.
	Pause time.Duration

	Measured bool // the path's rate is known, and all that is sent keeps to it

	Lowered           int     // viewers who get less than they asked for. While there are any, joiners start low
	Newcomers, Movers Room    // beyond which they are refused
	Joins             float64 // a second, that the edge can afford; zero if there is no limit
	Spare             Spare   // what they may book of a stated path
	Pad               bool    // processor time is short and bits are not, so packets are padded to save sends
	Thrift            int     // short of that, the percentage of padding for links that have room to spare

	// MoversPath is what the viewers' lowest layers may take of the path before movers are refused. It is infinite where there is no limit.
	MoversPath Rate
	Heard      float64 // packets a second from each viewer, which count against it

	Pressure      pressure.Level // of the latest shard, by its mean lag in the sample
	PathShort     bool           // the path has too few bits or packets for all that was asked for
	PathBusy      float64        // the share of the path that all that would take
	ProcessorBusy float64        // and that of the processor
	Demand        float64        // the greatest of those, as a share of what newcomers may fill

	// Recovering says that the edge has been short of processor time for viewers who were already watching, and that lower layers
	// will end that at the next keyframes. Until then all viewers share the delay, and none gives up a frame.
	Recovering bool

	// PathRecovering says the same of the path.
	PathRecovering bool
	// Unhurried says that the layers being sent fit, so any that are lowered can wait for their next keyframe. One that was asked for would delay all viewers.
	Unhurried bool
	// Bursting says that not even the lowest layers fit, but only because a sender's bitrate has just risen. All viewers share that delay too.
	Bursting bool

	Groups, Grouped int // that are held to a bottleneck of their own, and the viewers in them

	Thinning       cache.Thinning // of every viewer's video
	ViewersPerSeat float64        // on their lowest layers; one or more
	KeyframeWait   time.Duration  // for the last viewer's copy on a full path

	HandOver  int // viewers to pass on to edges with room
	Spill     int // the same, but only to backups that have room for all their layers
	WholeRoom int // for further viewers with all the layers that they want; very large unless the path is known
	Evacuate  int // viewers to pass on at once if their backups have room, the newest first, because they would soon be shed
	Shed      int // how many viewers are marked to be sent away

	rush rushRoom
}

// Controller decides who is served how. shortage.go has the order of its responses.
type Controller struct {
	Stated
	// LowersWhenFull has all viewers give up their higher layers for newcomers, who are otherwise refused.
	LowersWhenFull bool

	queue        queue
	burst        burst
	costs        costs
	path         path
	groups       groups
	tick         time.Duration
	savingSends  bool      // the processor is busy enough for that
	rushed       bool      // its packets are paced for a rush, or for the backlog of one
	received     float64   // packets a second from each viewer, as a slow mean
	receivedFrom float64   // the viewers behind that mean, as a mean of the same kind
	extra        Rate      // a second, beyond what the viewers are reckoned to take
	beyond       groupMean // the same in each sample

	behindAt mono.Time     // when it was last late
	fairAt   mono.Time     // when the processor last had room for newcomers, or was measured to be full
	wholeAt  mono.Time     // when nobody was last lowered
	pausedAt mono.Time     // when media was last paused
	unfit    time.Duration // for how long the lowest layers have been too much
	handOver float64
	lastRoom Room  // for newcomers, in the last decision
	had      []int // scratch: the viewers' steps before they are allotted

	spilledAt  mono.Time
	relievedAt mono.Time // when viewers were last shed for want of processor time
}

// Idle returns the decision before the first sample.
func (c *Controller) Idle(shards int) Decision {
	path := c.capacity(Rate{})
	p := c.prices(path, path)
	return Decision{
		Tick: shortestTick, Newcomers: unlimited, Movers: unlimited, MoversPath: p.forMovers(path), Spare: unstated, Joins: c.joins(&p, load{}, shards), ViewersPerSeat: 1, WholeRoom: math.MaxInt32,
	}
}

func (m marks) forMovers(path Rate) Rate {
	return Rate{path.Bits * m.failover()[bits], path.Packets * m.failover()[packets]}
}

// Step takes the next sample.
func (c *Controller) Step(now mono.Time, s *Sample) (d Decision) {
	for _, shard := range s.Shards {
		d.Pressure = max(d.Pressure, pressure.Of(shard.Lag))
	}
	late := d.Pressure >= pressure.Late
	c.trimHidden(s)
	c.measure(now, s, late)
	capacity := c.capacity(s.Feed)
	if c.path.enforced() {
		capacity = capacity.atMost(c.path.forSeats())
	}
	p := c.prices(capacity, c.capacity(s.Feed))
	c.queue.measure(s, capacity)
	d.MoversPath, d.Heard, d.KeyframeWait = p.forMovers(capacity), c.received, c.queue.usualPeak()
	rank(now, c.wholeAt, s.Viewers, c.LowersWhenFull)
	viewers, t := len(s.Viewers), p.total(now, c.wholeAt, s.Viewers)

	d.PathShort, d.ProcessorBusy = t.wanted[bits] >= p.admit()[bits] || t.wanted[packets] >= admitLimit[packets], t.wanted[processor]
	d.PathBusy = max(t.wanted[bits], t.wanted[packets])
	d.Demand = max(t.wanted[bits]/p.admit()[bits], t.wanted[packets]/p.admit()[packets], t.wanted[processor]/p.admit()[processor])
	c.saveSends(&d, viewers/len(s.Shards), p.fitsPadding(t.wanted))

	heard := Rate{Packets: c.received * float64(viewers)}
	c.measureExtra(s, t.sending.atLeast(t.allotted).Plus(heard), handshake.Times(float64(t.connecting)))
	need := t.allotted.Plus(heard).Plus(c.extra)
	d.Measured = c.path.enforced()
	d.Path = c.pace(s.Feed).atMost(c.path.pace(s, need, late))
	d.Path.Packets = min(d.Path.Packets, c.packetsInARush(s, need))

	extra := c.extra
	if c.known() { // it is a slow mean, which has requests in it long after their crowd has left
		extra = extra.minus(charged(c.path.requests.gone())).atLeast(extra.atMost(Rate{}))
	}
	if c.Bitrate > 0 && !c.NoDoor { // and their handshakes, for which it would refuse newcomers and lower layers on a path that is half idle
		extra.Bits = min(extra.Bits, max(c.beyond.mean()[bits], 0)+leastOverhead*c.Bitrate)
	}
	unsent := Rate{Bits: max(-extra.Bits, 0)}
	if c.NoDoor { // it falls below zero while upgrades wait for a keyframe, and this path has no share for a door that would cover that
		extra = extra.atLeast(Rate{})
	}
	overhead := p.overhead(extra)
	lowest, sending := t.lowest.plus(1, overhead), p.of(t.sending).plus(float64(viewers-1), p.seat).plus(1, overhead)
	d.Bursting = c.burst.measure(min(s.Span, group), &t, lowest)
	t.promised = t.promised.plus(1, overhead).plus(1, c.burst.ahead)
	d.Thinning = t.thinning([...]time.Duration{processor: c.costs.latest, bits: s.Queued, packets: s.Queued}, d.KeyframeWait, overhead)
	t.discountForecast(c.costs.busy, lowest[processor])
	mark := c.newcomersMark(now, &t, sending)
	d.Newcomers, d.Movers, d.rush = c.newcomersRoom(&t, viewers, mark), t.moversRoom(lowest.plus(1, c.burst.ahead), s.Reserve), c.rushRoom(now, s, &t, lowest, mark)
	if d.rush.coming > 0 && viewers >= d.rush.newcomers.Viewers && s.Offers >= leastOffers && !late && c.path.clear() && now.Sub(c.pausedAt) >= pauseEvery {
		d.Pause, c.pausedAt = pauseFor, now
	}
	// Those who kept their seats may be too few for any keyframe of theirs to show that the others would fit again.
	if c.path.mayHaveWidened() && (s.Offers >= leastOffers || s.Withheld > 0) && !late && now.Sub(c.pausedAt) >= group {
		d.Pause, c.pausedAt = 2*pauseFor, now
	}
	if p.seat[processor] > 0 && c.costs.saturated() { // the prices are too low, or joins take what they leave
		d.Newcomers = Room{Limit: limits[processor]}
	}
	coming := min(t.arrivals, s.FreeSeats, max(d.Newcomers.Viewers-viewers, 0))
	reserved := load{}.plus(float64(coming)/float64(max(t.arrivals, 1)), t.arriving)
	c.had = c.had[:0]
	for i := range s.Viewers {
		c.had = append(c.had, s.Viewers[i].Steps)
	}
	used := lowest.plus(1, t.rise).plus(-1, c.path.beyondSeats(capacity))
	if c.NoDoor && !c.known() && c.path.settled() { // their demand has padding in it, which is seldom sent
		used = used.plus(-1, p.ofTraffic(unsent))
	}
	if c.known() { // more will follow those who are failing over, and the ledger admits them only once layers have been lowered
		for _, r := range []int{bits, packets} {
			used[r] += max(t.moving[r], p.ofTraffic(s.Expected)[r], s.Reserve/(1-s.Reserve)*t.lowest[r])
		}
	}
	if c.path.fellBelowItsLoad() {
		used = used.plus(c.path.pacer.trust(), narrowedMargin)
	}
	layers := budget{used: used, reserved: reserved, raiseTo: p.raiseMark(sending, now.Sub(c.wholeAt), d.Newcomers.Limit == limits[processor] && d.Newcomers.Viewers <= viewers)}
	d.ViewersPerSeat, layers.seatBits = t.seatRoom(s)
	p.allocate(s.Viewers, c.had, layers)
	if rate := c.path.forLayers(); rate != (Rate{}) {
		c.boundLayers(s.Viewers, rate, extra.Plus(heard))
	}
	d.Spare = c.spare(s, extra)
	d.Lowered = countLowered(s.Viewers)
	if !c.known() {
		c.path.ramp(s.Viewers) // that passes within a few groups, and is no shortage
	}
	d.Groups, d.Grouped = c.groups.limited()
	d.Recovering = c.costs.recovers(sending[processor], lowest[processor]) && t.mayShareDelay(viewers)
	d.Unhurried = p.fill > 0 && t.recent == 0 && load{}.fits(sending, p.shed().plus(-1, load{processor: priceError})) && t.rise == load{}
	d.PathRecovering = t.pathRecovers(lowest, overhead) && t.mayShareDelay(viewers) || t.recent == viewers && !c.known() && c.path.overflowPasses()
	p.markSurplus(s.Viewers, c.surplusMark(&d, p.shed()).plus(-1, overhead))
	d.Joins = c.joins(&p, sending, len(s.Shards))
	c.nameEstimates(&d, c.capacity(s.Feed))
	if d.HandOver = c.evenOut(now, s, &t, d.Lowered); d.Bursting {
		c.unfit = 0
	} else {
		d.Shed = c.shed(now, s, lowest, &t)
	}
	d.WholeRoom = t.wholeRoom(overhead, c.path.layersMark())
	d.Spill = c.spill(now, d.WholeRoom)
	if lowest[processor] > shedLimit[processor] && c.unfit >= evacuateAfter && c.costs.late() {
		d.Evacuate = p.evacuees(s.Viewers, lowest[processor])
	}
	return d
}

// newcomersMark returns how much may be promised. Headroom is kept only as far as all that is wanted does not fit.
// If the prices have kept the door shut for a group and no shard was full in that time, newcomers get the time that lies idle.
func (c *Controller) newcomersMark(now mono.Time, t *totals, sending load) load {
	mark := t.prices.admit()
	mark[processor] -= min(headroom*t.crowd, max(t.wanted[processor]-shedLimit[processor], 0))
	if t.promised[processor] < mark[processor]-leastRaise || c.costs.busy >= fullBusy {
		c.fairAt = now
	}
	mark[processor] -= t.headroomToCome(mark[processor])
	if now.Sub(c.fairAt) >= group {
		mark[processor] = max(mark[processor], fullBusy-max(sending[processor]-t.promised[processor], 0))
	}
	if c.path.enforced() && c.path.present-c.path.waryFrom < slotsIn(lapse) {
		mark = mark.plus(-c.path.pacer.trust(), wariness)
	}
	if c.path.enforced() && c.path.shaper.bounds(c.path.present) && c.path.hasLayers() {
		mark[bits] *= min(c.path.shaper.rate.Bits/c.path.capacity().Bits, 1)
	}
	return mark
}

// newcomersRoom returns the room under a mark, less what a sudden crowd could take of the earlier viewers' processor time.
func (c *Controller) newcomersRoom(t *totals, viewers int, mark load) Room {
	if t.arrivals == viewers { // an edge that fills from empty has nobody to protect, and its first viewers seem costly while they catch up
		c.lastRoom = Room{}
		return t.room(t.promised, mark)
	}
	mark[processor] *= c.costs.pricedShare() // a crowd takes all its room at once, so that must not rest on a discount
	most := t.room(t.promised, mark).most
	most[processor] = max(most[processor], c.roomInAStall(t, viewers, mark))
	room := t.roomUpTo(most)

	// It then gets no more until it has been measured. Its viewers count as soon as they connect, and their work only when it is done.
	// A shard that has no rest cannot be measured either: it sends more with each tick, so its viewers seem cheaper than they will be.
	filled := c.lastRoom.Limit == limits[processor] && viewers >= c.lastRoom.Viewers
	if filled && room.Viewers > viewers && (float64(t.arrivals) > crowdViewers*float64(viewers) || c.costs.busy >= fullBusy) {
		most[processor] = t.loadOf(viewers)[processor]
		room = t.roomUpTo(most)
	}
	c.lastRoom = room
	return room
}

// roomInAStall returns the processor time for the lowest layers at an edge that had room until other work took its cores. That often passes within a second or two.
// So it costs layers at once, but a slow stream of newcomers is refused only if it lasts, or if the lowest layers do not fit.
func (c *Controller) roomInAStall(t *totals, viewers int, mark load) float64 {
	if c.lastRoom.Viewers <= viewers {
		return 0
	}
	mark[processor] /= c.costs.lastingShare()
	grown := t.loadOf(int((1 + stallGrowth) * float64(viewers-t.arrivals)))
	return min(t.room(t.promised, mark).most[processor], admitLimit[processor], grown[processor])
}

// prices returns those of a path, which is the stated one unless the edge has found that it carries less.
func (c *Controller) prices(path, stated Rate) prices {
	p := c.pathPrices(path)
	if path.Bits >= stated.Bits {
		p.marks = c.statedMarks()
	}
	p.seat[processor], p.bit[processor], p.senders = c.costs.prices()
	return p
}

func (c *Controller) pathPrices(path Rate) prices {
	return prices{seat: load{packets: c.received / path.Packets}, bit: load{bits: 1 / path.Bits}, packet: load{packets: 1 / path.Packets}}
}

func (c *Controller) measure(now mono.Time, s *Sample, behind bool) {
	if c.Trusted() {
		c.path.stated = c.capacity(s.Feed)
	}
	if s.stalled() {
		c.path.observe(now, s, true)
		return
	}
	if c.path.requests.measure(s); behind {
		c.behindAt = now
	}
	playing, due, span := 0.0, 1.0, s.Span.Seconds()
	for i := range s.Viewers {
		due += s.Viewers[i].Sending.Bits
		switch v := &s.Viewers[i]; {
		case v.Playing && now.Sub(v.Since) < group: // it counts for more while it catches up
			playing += min(max(v.Sending.Bits/max(v.Demand[v.Steps].Bits, 1), 1), 3)
		case v.Playing:
			playing++
		}
	}
	// A shard that is far behind serves only a share of its seats, and they must not seem cheaper for that.
	// If it makes few ticks but sends more in each, its bits show that share.
	served := max(1.5*float64(s.Ticks)*c.tick.Seconds()/span, playing*s.rate().Bits/due)
	c.costs.measure(s, min(playing, served), behind)
	c.path.earlier, c.path.earlierSurcharge = lowestOfEarlier(now, s.Viewers, c.received)
	c.path.observe(now, s, c.costs.pressed)
	c.groups.step(now, s, &c.path, c.costs.pressed)
	if playing > 0 {
		share := weight(span) / 4
		if c.Packets > 0 { // a mean that rose slowly from zero would let a crowd overfill an edge that has just started
			c.receivedFrom += (playing - c.receivedFrom) * share
			share *= playing / c.receivedFrom
		}
		c.received += (float64(s.Received)/span/float64(len(s.Viewers)) - c.received) * share
	}
}

// measureExtra learns what the path carries beyond the viewers' layers: repairs, heartbeats, checks and the answers to them.
// Viewers who lose packets or hear nothing make far more of those. What connecting viewers have booked passes, and does not add to it.
func (c *Controller) measureExtra(s *Sample, expected, booked Rate) {
	if !s.stalled() { // over more than a group, or it would swing with the keyframes, and the layers with it
		beyond := s.rate().minus(expected)
		if c.beyond.add(load{bits: beyond.Bits}); c.Bitrate > 0 { // its marks lie closer together than even that swing
			beyond.Bits = c.beyond.mean()[bits]
		}
		change := beyond.minus(c.extra)
		if c.Trusted() {
			change = change.minus(booked).atLeast(change.atMost(Rate{}))
		}
		c.extra = c.extra.Plus(change.Times(weight(s.Span.Seconds() / 1.5)))
		c.extra = c.extra.atLeast(expected.Times(-leastOverhead)) // less may only mean that viewers are starting or the sender has stopped
	}
}

// evenOut returns how many to hand over, while viewers are kept low here and other edges have room.
func (c *Controller) evenOut(now mono.Time, s *Sample, t *totals, lowered int) int {
	if lowered == 0 {
		c.wholeAt = now
	}
	if now.Sub(c.wholeAt) < settledAfter/2 {
		return 0
	}
	// Other edges count their room in viewers of the lowest layers, and these are to have all that they want.
	room := math.Floor(float64(s.Elsewhere) * t.lowestShare())
	// One takes about a group to leave, and until then the room that it will take still shows.
	rate := min(float64(lowered), room) / (2 * group.Seconds())
	due, rest := math.Modf(c.handOver + rate*min(s.Span, group).Seconds())
	c.handOver = rest
	return int(due)
}
