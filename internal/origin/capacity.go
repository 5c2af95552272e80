package origin

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// The measurements behind these are in journal/origin-capacity.md.
const (
	// loadSampleEvery is how often the origin measures its senders' load, and loadMemory how long a sample counts.
	loadSampleEvery, loadMemory = 250 * time.Millisecond, time.Second
	// fullLoad is the load from which an origin takes no more senders. The rest is for keyframes that come together.
	fullLoad = 0.75
	// saturatedLoad shows that a backlog is building, and not by how much the senders are too many.
	saturatedLoad = 0.97
	// excessLoad is the demand from which a saturated origin closes sessions. Below it, the backlog is draining.
	excessLoad = 0.9
	// floodLoad is a demand on the shards that keyframes do not explain. Their backlog delays every sender, so one such sample is enough.
	floodLoad = 2 * fullLoad
	// loadAfterFlood leaves the shards time to drain that backlog before older senders' viewers freeze.
	loadAfterFlood = 0.6
	// drainTime is how long the backlog and the losses that senders caused may outlast their sessions.
	drainTime = 2 * time.Second
	// predictableLoad is the load from which it is about proportional to the number of senders.
	predictableLoad = 0.25
	// refuseAfterShedding is how long an origin that has had to close sessions takes no new ones.
	// Until slowStartAfterShedding it then takes only a few at a time, since the same crowd is waiting to come back.
	refuseAfterShedding, slowStartAfterShedding = 5 * time.Second, time.Minute
	// In that slow start it takes one new session at a time, and one more for each slowStartDivisor that it has.
	slowStartDivisor = 8
)

var errShed = signal.Refuse(signal.Full, "this origin has no processor time for its newest senders; publish to another, or give it more cores")

// loadSample describes an origin over one sampling period.
type loadSample struct {
	load     float64 // the share of the scarcest processor that senders took: a shard, the tree's goroutine, or all cores
	perEvent cost    // of one packet or tick, without the reading of slices
	period   time.Duration
	cores    int
	overflow bool // media was lost for want of time, or is about to be
	losing   bool // it was lost
}

// capacity decides whether an origin has processor time for its senders. An offer does not say what its sender will cost,
// so several that come together may all be admitted. If they then prove too many, the newest are closed again.
type capacity struct {
	load      float64 // smoothed
	latest    float64 // the latest sample's
	senders   float64 // smoothed likewise
	sampledAt mono.Time
	shedAt    mono.Time // when it last had to close sessions; zero if never
	crowdAt   mono.Time // when it last closed one that was not established
	floodAt   mono.Time // when a sample last showed floodLoad
}

// note takes a sample and the senders that it covers, oldest first. It returns the indexes of those that must go.
func (c *capacity) note(now mono.Time, sample loadSample, senders []*demand) (surplus []int) {
	weight := min(now.Sub(c.sampledAt).Seconds()/loadMemory.Seconds(), 1)
	c.load, c.senders = c.load+(sample.load-c.load)*weight, c.senders+(float64(len(senders))-c.senders)*weight
	sustained := min(sample.load, c.latest) // one sample may have held a stall
	c.latest, c.sampledAt = sample.load, now

	var total, latest cost
	pace, crowd := paceOf(sample, senders), c.crowdAt != 0 && now.Sub(c.crowdAt) < drainTime
	for _, d := range senders {
		d.measure(sample, pace)
		age := now.Sub(d.offeredAt)
		d.established = d.established || age >= probation || age >= newcomerTime && sample.load < saturatedLoad && !sample.overflow
		total, latest, crowd = total.plus(d.cost()), latest.plus(d.latest), crowd || !d.established
	}
	// An established sender goes only for an overflow that no newcomer can have caused.
	mayClose := func(d *demand) bool {
		return !d.established || !crowd && sample.overflow && (sample.losing || now.Sub(d.offeredAt) < probation)
	}
	if sample.load >= saturatedLoad && latest.serial >= floodLoad {
		c.floodAt = now
	}
	overflow := sustained >= fullLoad && sample.overflow
	switch newest := len(senders) - 1; {
	case c.floodAt == now: // this goes first, since the sample before may have held only the beginning of the flood
		surplus = misfits(senders, loadAfterFlood, func(d *demand) cost { return cost{serial: d.latest.serial} }, mayClose)
	case (overflow || sustained >= saturatedLoad) && total.load() >= excessLoad:
		surplus = misfits(senders, fullLoad, (*demand).cost, mayClose)
	// The first estimates of a flood's senders are low, so those that stayed may leave too little time to drain its backlog.
	case sustained >= saturatedLoad && c.floodAt != 0 && now.Sub(c.floodAt) < drainTime && total.serial > loadAfterFlood:
		surplus = misfits(senders, loadAfterFlood, func(d *demand) cost { return cost{serial: d.cost().serial} }, mayClose)
	case overflow && newest > 0 && !c.shedWithin(now, refuseAfterShedding) && mayClose(senders[newest]): // the estimates are too low
		surplus = []int{newest}
	}
	for _, i := range surplus {
		if c.shedAt = now; !senders[i].established {
			c.crowdAt = now
		}
	}
	return surplus
}

// misfits gives out a load, oldest sender first, and returns the indexes of those for which too little is left. The oldest always stays.
func misfits(senders []*demand, limit float64, costOf func(*demand) cost, mayClose func(*demand) bool) (surplus []int) {
	var taken cost
	for i, d := range senders {
		if with := taken.plus(costOf(d)); i == 0 || with.load() <= limit || !mayClose(d) {
			taken = with
		} else {
			surplus = append(surplus, i)
		}
	}
	return surplus
}

func (c *capacity) shedWithin(now mono.Time, span time.Duration) bool {
	return c.shedAt != 0 && now.Sub(c.shedAt) < span
}

// current returns the smoothed load. Only senders' ticks take samples, so without a recent one it is zero.
func (c *capacity) current(now mono.Time) float64 {
	if now.Sub(c.sampledAt) > loadMemory {
		return 0
	}
	return c.load
}

// admit returns a refusal, or nil if there is room for one more session. Of those that it has, some are too new to have been measured.
func (c *capacity) admit(now mono.Time, sessions, unmeasured int) error {
	expected := c.current(now) * float64(sessions) / max(c.senders, 1)
	switch {
	case expected == 0:
		return nil
	case min(c.load, expected) >= fullLoad:
		return signal.Refuse(signal.Full, "this origin's senders take %.0f%% of the processor time that it has for them", 100*min(c.load, 1))
	case c.shedWithin(now, refuseAfterShedding):
		return signal.Refuse(signal.Full, "this origin ran out of processor time for its senders in the last %.0f s", refuseAfterShedding.Seconds())
	case c.shedWithin(now, slowStartAfterShedding) && unmeasured > (sessions-unmeasured)/slowStartDivisor,
		unmeasured > 0 && c.load >= predictableLoad && expected >= fullLoad:
		return signal.Refuse(signal.Unavailable, "this origin is measuring whether its %d newest senders leave it processor time for another", unmeasured)
	}
	return nil
}
