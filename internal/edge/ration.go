package edge

import (
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/signal"
	"spillway.example/spillway/internal/transport"
)

const (
	// Late ticks send more at a time, which is cheaper, so some lag is a shard adapting. Below easyLag it
	// has hardly begun to. Layers are given out as far as aimedLag, and taken back only beyond strainedLag.
	easyLag     = 35 * time.Millisecond
	aimedLag    = 80 * time.Millisecond
	strainedLag = 160 * time.Millisecond
	// Shares of its time for which a shard with little lag is busy. Below the first it denies
	// no layer, and below the second refuses nobody. At the third it has no time to spare.
	idleBusy, easyBusy, fullBusy = 0.5, 0.8, 0.9
	// seatCost is the bit/s that take as much processor time as visiting a viewer and reading its feedback.
	seatCost = 1.8e6

	// The marks for the mean bitrate, as shares of the most that the port sends. The rest is for keyframes.
	aimedShare, strainedShare = 0.76, 0.8
	// A layer's measured rate ebbs between keyframes, to about this share of its peak at most.
	// Between surges the budget ebbs with it, or the link would be topped up at each lowest point.
	lowestEbb = 0.93
	// Headers, sound, padding and repairs come on top of the layers' rates. They are measured, within these bounds.
	leastOverhead, mostOverhead = 1.1, 2

	// A viewer is settled once it has watched for this long. Newcomers may crowd out only the layers of those who are not.
	settledAfter = 10 * time.Second
	// Until then it is reckoned to cost this many times its lowest layers, which leaves a margin for a wrong guess of the processor's budget.
	startCost = 1.25
	// While a shard grows by this share a second, its strain is put down to handshakes, which end
	// by themselves. Settled viewers are then spared, unless the lag threatens their pictures or the link is what is short.
	surgeShare = 0.04
	direLag    = 220 * time.Millisecond
	// Room is then kept for those who will come in the 2.5 s that lowering may take. The smoothed
	// number of viewers trails the real one by three looks, so they are this many times the difference.
	surgeAhead = 10.0 / 3
	// The handshakes of a dead edge's viewers shrink the budget for about this long, which is no reason to refuse anyone.
	burstLasts = 4 * time.Second
	// For this long after it has had no room, a shard admits only those whom it can give all that they ask.
	waryFor = 10 * time.Second
	// Moved viewers are refused only when the lowest layers have been too much for this long after a surge.
	hopelessAfter = 3 * time.Second
)

var (
	errProcessor = signal.RefuseFull(signal.Processor, "the edge has no processor time to spare")
	errBitrate   = signal.RefuseFull(signal.Bitrate, "the edge has no bitrate to spare")
)

// resource is what viewers can run short of. Each shard has a processor of its own, and all share the link.
type resource int

const (
	processor resource = iota
	bitrate
	resources
)

// ration shares out one resource, to the oldest viewers first.
//
// A change of layer waits for a keyframe, so it shows seconds later. A ration is therefore always
// reckoned from what is being sent and never from the last ration: waiting does not deepen a cut.
type ration struct {
	of resource

	// Smoothed as the shard's lag is, so that they tell of the same second.
	viewers, sent, haste float64
	managed              float64 // the layers' rate that has really left, which is less than sent if viewers fall behind

	// The rates on the wire and of the layers, smoothed over two groups of pictures.
	// Over less, the door would open and layers would rise between one keyframe and the next.
	wire, payload float64
	bytes         uint64

	// At the latest looks:
	wanted [groupLooks]float64 // by the mean viewer
	lowest []float64           // what its lowest layers took
	lags   [groupLooks]time.Duration

	carried   float64 // the best of the latest budgets, with its seats
	carriedAt mono.Time

	hopeful, shut mono.Time // when it last could carry the lowest layers, and last had no room
	held          bool      // at the last look, ticks had waited too long for the link
}

// budget is what can be sent.
type budget struct {
	rate     float64 // bit/s of layers
	reserved float64 // of rate, for those who will have come by then
	slack    float64 // of rate, which is used only if everyone then has all that it asks
	perSeat  float64 // what a further viewer takes from rate, besides its layers
	margin   float64 // by which a recent viewer's cost is multiplied
	strained bool    // viewers must give up what they have
	ample    bool    // the limit is too far off to refuse anyone by
}

var boundless = budget{rate: math.Inf(1), ample: true}

// cost returns what viewers take, seats included, so many steps down.
func (b budget) cost(cs claims, steps int) float64 {
	return cs.rate(steps) + b.perSeat*float64(len(cs))
}

// verdict is what a ration means for the door.
type verdict struct {
	room     float64 // for newcomers; it may be infinite
	easing   bool    // its load is about to fall, as viewers catch up or reach the layers that they have been lowered to
	hopeless bool    // there is none for moved viewers either
}

// draw drafts the steps of the claims. So many seats are free.
func (r *ration) draw(now mono.Time, all claims, stats transport.Stats, free int) verdict {
	r.measure(all, stats)
	surging := float64(len(all)) > r.viewers*(1+surgeShare)
	b := r.processorBudget(len(all), stats)
	if r.of == bitrate {
		b = r.linkBudget(stats, surging)
	}
	kept := 0.0
	if all.rate(0) > b.rate {
		kept = b.slack
	}
	if surging {
		b.reserved = min(surgeAhead*(float64(len(all))-r.viewers), float64(free)) * b.cost(all, bottom) / float64(len(all))
	}
	settled, recent := all.split(now.Add(-settledAfter))
	spare := b.rate - b.reserved - draft{all, r.of}.granted()
	if b.strained || b.reserved > 0 && r.of == bitrate { // a processor can fall behind for a moment, and lowering asks for keyframes
		spare = draft{recent, r.of}.lower(spare)
	}
	if !b.strained {
		spare = draft{all, r.of}.raise(spare-kept) + kept
	}
	if spare += b.reserved; b.strained && (!surging || stats.Lag > direLag || r.of == bitrate) {
		spare = draft{settled, r.of}.lower(spare)
	}
	if !b.strained || spare >= 0 || surging {
		r.hopeful = now
	}
	v := verdict{
		room:     r.room(now, b, all),
		easing:   b.rate-spare < (1-leastShed)*(r.sent+r.haste),
		hopeless: now.Sub(r.hopeful) > hopelessAfter,
	}
	if r.of == bitrate && b.strained && (spare >= 0 || r.need()*float64(len(all)) < b.rate/aimedShare) {
		v.easing = true // the layers fit, or the lowest will, so what waits is a backlog that is draining
	}
	// One look at a short wait is not enough: a keyframe holds up every edge of a fleet at the same moment.
	held := r.of == bitrate && stats.Held > heldLimit
	if held && (r.held || stats.Held >= 2*heldLimit) {
		v.room = 0 // whatever will fit later, a newcomer's catching up does not fit now
	}
	r.held = held
	return v
}

// room returns how many newcomers fit without any cost to settled viewers.
func (r *ration) room(now mono.Time, b budget, all claims) float64 {
	viewers := float64(len(all))
	if b.ample || viewers == 0 {
		return math.Inf(1)
	}
	if carries := b.rate + b.perSeat*viewers; carries >= r.carried || now.Sub(r.carriedAt) > burstLasts || b.perSeat == 0 {
		r.carried, r.carriedAt = carries, now
	}
	settled, recent := all.split(now.Add(-settledAfter))
	spare := r.carried - b.cost(settled, 0) - b.margin*b.cost(recent, bottom)
	each := b.margin * b.cost(all, bottom) / viewers
	if r.of == processor && now.Sub(r.shut) < waryFor {
		spare, each = b.rate-b.slack-all.rate(0), b.cost(all, 0)/viewers
	}
	if spare <= each {
		r.shut = now
		return 0
	}
	return spare / max(each, 1)
}

func (r *ration) measure(all claims, stats transport.Stats) {
	sent, haste := all.sent()
	r.haste += (haste - r.haste) / 4
	// Lag outlasts its cause by the time that the backlog takes, so under strain a fall counts slowly.
	weight := 1.0 / 4
	if stats.Lag > strainedLag && sent < r.sent {
		weight = 1.0 / 16
	}
	r.sent += (sent - r.sent) * weight
	r.viewers += (float64(len(all)) - r.viewers) / 4
	wire := float64(stats.Charged-r.bytes) * 8 / governEvery.Seconds()
	r.wire += (wire - r.wire) / 16
	r.managed += (wire/leastOverhead - r.managed) / 4
	if r.of == bitrate {
		r.payload += (all.collect()*8/governEvery.Seconds() - r.payload) / 16
		copy(r.wanted[1:], r.wanted[:])
		r.wanted[0] = all.rate(0) / float64(max(len(all), 1))
		if lowest := all.rate(bottom); lowest > 0 {
			r.lowest = append(r.lowest[max(len(r.lowest)-groupLooks+1, 0):], lowest/float64(len(all)))
		}
	}
	copy(r.lags[1:], r.lags[:])
	r.bytes, r.lags[0] = stats.Charged, stats.Lag
}

// processorBudget returns what a shard has time for, with so many viewers.
func (r *ration) processorBudget(viewers int, stats transport.Stats) budget {
	ample := stats.Lag < easyLag && stats.Busy < easyBusy
	// A shard that is late and yet idle is waiting for the link.
	if stats.Busy <= idleBusy && (ample || stats.Limit > 0) {
		return boundless
	}
	b := budget{perSeat: seatCost, margin: startCost, strained: stats.Lag > strainedLag, ample: ample}
	sent := r.sent
	if stats.Lag > direLag { // it cannot grow much further, and so no longer shows how much is too much
		sent = min(sent, r.managed)
	}
	load, growth := sent+seatCost*r.viewers, growthBetween(stats.Lag, aimedLag)
	if !b.strained {
		// Topped up at each lull between keyframes, a shard ends by falling behind. The
		// steady growth goes by the worst lag of a group, in half steps towards easyLag.
		steady := max(math.Sqrt(growthBetween(slices.Max(r.lags[:]), easyLag)), fullBusy/stats.Busy)
		growth = max(growth, steady)
		b.slack = load * (growth - steady)
	}
	b.rate = load*growth - seatCost*float64(viewers)
	return b
}

// growthBetween returns by what factor a shard's load must change to take it from one lag to another.
// The time between visits grows about as the fourth power of the load (journal/shedding.md).
func growthBetween(from, to time.Duration) float64 {
	return math.Pow(float64(longestTick+to)/float64(longestTick+from), 0.25)
}

// linkBudget returns what the port's limit leaves for layers.
func (r *ration) linkBudget(stats transport.Stats, surging bool) budget {
	if stats.Limit == 0 {
		return boundless
	}
	whole := float64(stats.Limit) / min(max(r.wire/max(r.payload, 1), leastOverhead), mostOverhead)
	b := budget{rate: aimedShare * whole, margin: 1, strained: stats.Lag > strainedLag || r.sent > strainedShare*whole}
	if !surging {
		b.rate *= max(r.wanted[0]/max(slices.Max(r.wanted[:]), 1), lowestEbb)
	}
	return b
}

// need returns the bit/s of the mean viewer's lowest layers, or zero if that is not known. It is the least
// of a group of pictures, since a new publication's first keyframes make its rates seem far higher.
func (r *ration) need() float64 {
	if len(r.lowest) == 0 {
		return 0
	}
	return slices.Min(r.lowest)
}

// brim returns the most viewers, moved ones included, whose lowest layers do not strain a link of so many bit/s; zero if that is not known.
// It does not go by the measured overhead, which doubles while a crowd of movers has heartbeats and no keyframe yet.
func (r *ration) brim(limit int) float64 {
	if r.need() == 0 {
		return 0
	}
	return strainedShare * float64(limit) / (r.need() * leastOverhead)
}
