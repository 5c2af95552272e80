package overload

import (
	"math"
	"time"

	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/cache"
)

// A shortage of bits, packets or processor time is met in this order (journal/meeting-a-shortage.md):
//
//  1. Probes, padding and catching up stop. The senders do that by themselves, as soon as their ticks wait.
//  2. Frames that nothing refers to are dropped. That needs no keyframe, so it bridges the wait for the next step.
//  3. Layers are lowered, in allocate.go.
//  4. Sessions are handed to edges with room, and newcomers are refused.
//  5. If a sender's bitrate has burst, all viewers share the delay, and give up the ends of groups.
//  6. Otherwise the newest sessions are ended, in shed.go.

const (
	// Frames are dropped if, within thinAhead, the wait would be thinSlack longer than a keyframe explains.
	thinAhead, thinSlack = time.Second, 60 * time.Millisecond
	// sharedLag is the most that viewers fall behind together as they wait for lower layers. From 0.8 s they would give up the group.
	sharedLag = 600 * time.Millisecond
	// sharedLoad is the load at which they do so in a group.
	sharedLoad = float64(group) / float64(group-sharedLag)
	// longestBurst is how long a sender's bitrate may be too much for the lowest layers before that ends a session.
	longestBurst = 10 * time.Second
	// Prices waver by priceError. A rise that adds less processor time cannot be told from a core that has slowed.
	priceError = 0.1
)

// burst tells a sender's passing burst from a lasting rise.
type burst struct {
	drift   groupMean     // by which the load of the lowest layers is ahead of the viewers' demand, which trails a change by seconds
	ahead   load          // the same, if it is above zero and their demand has clearly risen
	lasting time.Duration // for how long those layers have been too much
}

// thinning returns the least that keeps the viewers' wait from growing. Waits holds how long they now wait for each resource.
func (t *totals) thinning(waits [len(limits)]time.Duration, usual time.Duration, overhead load) (level cache.Thinning) {
	bearable := max(usual, queueBudget) + thinSlack
	for r, wait := range waits {
		for ; wait > pressure.BackloggedLag && level < cache.DropMiddle; level++ {
			if excess := t.flow[level][r] + overhead[r] - 1; wait+time.Duration(excess*float64(thinAhead)) <= bearable {
				break
			}
		}
	}
	return level
}

// measure reports whether the lowest layers are too much only because a sender's bitrate has risen, and that may still pass.
func (b *burst) measure(span time.Duration, t *totals, lowest load) bool {
	fits := func(l load) bool { return load{}.fits(l, t.prices.shed()) }
	swell, drift := t.swell, t.drift
	if swell[processor]+drift[processor] < priceError*lowest[processor] {
		swell[processor], drift[processor] = 0, 0
	}
	b.drift.add(drift)
	for r, mean := range b.drift.mean() {
		if b.ahead[r] = 0; swell[r] > priceError*lowest[r] {
			b.ahead[r] = max(mean, 0)
		}
	}
	current := lowest.plus(1, drift)
	switch {
	case fits(lowest.plus(1, b.drift.mean())):
		b.lasting = 0
	case !fits(current):
		b.lasting += span
	}
	// The senders' rates show a burst's end up to a group late.
	return b.lasting < longestBurst+group && fits(lowest.plus(-1, swell)) && (!fits(current) || !fits(lowest))
}

// pathRecovers reports whether the path is short only until the next keyframe, and by so little that all viewers may wait for that together.
func (t *totals) pathRecovers(lowest, overhead load) bool {
	whole, thinnest, mark := t.flow[cache.KeepAll].plus(1, overhead), t.flow[cache.DropMiddle].plus(1, overhead), t.prices.shed()
	short := whole[bits] > mark[bits] || whole[packets] > mark[packets]
	return short && lowest[bits] < mark[bits] && lowest[packets] < mark[packets] && max(thinnest[bits], thinnest[packets]) < sharedLoad
}

// surplusMark returns the load beyond which the newest viewers wait while the edge is late. None does where all share the delay.
// Nor must those whom the ledger has let in: what it overdraws ends within a group by itself, unless a front door adds to it.
func (c *Controller) surplusMark(d *Decision, mark load) load {
	if c.Trusted() && !c.path.enforced() {
		mark = mark.plus(3*moverOverdraft, load{bits: 1, packets: 1})
	}
	if d.Bursting || d.PathRecovering {
		mark[bits], mark[packets] = math.Inf(1), math.Inf(1)
	}
	if d.Bursting || d.Recovering {
		mark[processor] = math.Inf(1)
	}
	return mark
}

// markSurplus finds the newest viewers, whose present layers do not fit under a mark. Holding those back saves work at once.
func (p *prices) markSurplus(viewers []Viewer, mark load) {
	var sending load
	for i := range viewers {
		present := p.of(viewers[i].Sending)
		viewers[i].Surplus, sending = !sending.fits(present, mark), sending.plus(1, present)
	}
}
