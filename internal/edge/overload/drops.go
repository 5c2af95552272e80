package overload

import (
	"slices"
	"time"
)

// A policer or a very short queue drops what is too much, and hardly delays the rest. But between two drops it passes exactly its rate,
// since its bucket is as empty at the second as at the first. See journal/unstated-links.md.

const (
	// Drops must go on for leastDropping to show a rate, and are measured over longestDropping at most.
	leastDropping, longestDropping = 150 * time.Millisecond, time.Second
	// A train that is lost whole is reported only once another has arrived. So at first lost packets count lateLoss times,
	// and the rate is measured again after lossKnownAfter.
	lateLoss, lossKnownAfter = 1.5, 600 * time.Millisecond
)

// drops describes the latest cut that loss alone has caused, until that has been settled.
type drops struct {
	first, last, cutAt int64
	before             belief
}

// belief is what a cut changes, and what is put back if it was a mistake.
type belief struct {
	best   [4]Rate
	state  pathState
	shaper shaper
	pacer  pacer
	doubt  doubt
}

// onTrial reports whether the limit rests on drops that may yet prove to be the viewers' own.
func (p *path) onTrial() bool { return p.drops.cutAt != 0 }

// followDrops takes a round, and whether it lost more than the viewers' own links explain.
// That cuts the limit if the edge was sending at its pace, or far more than the path has ever carried.
func (p *path) followDrops(to int64, lossy bool) {
	if !lossy {
		return
	}
	first, last := p.dropping(max(p.cutAt+round/2, p.soundFrom, to-slotsIn(longestDropping)), to)
	if last-first < slotsIn(leastDropping) || !p.vote.standing || p.onTrial() {
		return
	}
	t, span := p.sum(first+1, last+1), time.Duration(last-first)*slotSpan
	offered := t.sent.Plus(Rate{Packets: t.heard}).Times(1 / span.Seconds())
	atPace, grown := p.limited() && offered.share(p.capacity()) > holdFrom, min(p.playing.Bits, offered.Bits) > near*slices.Max(p.shaper.carried[:])
	if !atPace && !grown || p.requests.crowd(p.capacity()) || !p.mayOverrule() {
		return
	}
	if p.settled() && first < p.probedAt && t.loss()-p.links.loss < heavyLoss { // a probe is meant to go beyond the limit
		return
	}
	if p.waitedIn(first, last, 3*leastQueue) { // a queue shows the rate sooner, and tells other traffic from a narrowing
		return
	}
	p.drops = drops{first: first, last: last, cutAt: p.present, before: belief{p.best, p.state, p.shaper, p.pacer, p.doubt}}
	p.cutForDrops(first, last, 1/(1+(lateLoss-1)*(t.loss()-p.links.loss)))
}

func (p *path) dropped(n int64) bool {
	return p.slot(n).missing > 1 && p.slot(n).loss() >= p.links.loss+leastLoss
}

// dropping returns the first and the last slot of the latest run of drops among some slots. The pause between two frames does not end it.
func (p *path) dropping(from, to int64) (first, last int64) {
	for n := to - 1; n >= from && (last == 0 || first-n <= slotsIn(leastDropping)); n-- {
		if p.dropped(n) {
			first, last = n, max(last, n)
		}
	}
	return first, last
}

// passed returns the rate at which the path passed what was sent after one slot up to another, before the viewers' own links took their part.
// A queue saves nothing up while it stands empty between two frames, so that time does not count.
func (p *path) passed(first, last int64, bucket bool) Rate {
	all, busy, slots := p.sum(first+1, last+1), tally{}, 0
	for n, drainedAt := first+1, first; n <= last; n++ {
		if before := p.slot(n - 1); before.timed > 0 {
			drainedAt = max(drainedAt, slotAt(before.quickest[len(before.quickest)-1].leftAt()))
		}
		if bucket || n <= drainedAt || p.slot(n).sent.Bits*float64(last-first) >= all.over(time.Second).Bits/2 {
			busy.add(p.slot(n).tally)
			slots++
		}
	}
	return busy.over(time.Duration(max(slots, 1)) * slotSpan).Times(1 / (1 - min(p.links.loss, busy.loss(), 1-leastLoss)))
}

// waitedIn reports whether packets waited so long in a good part of those slots in which others were dropped.
func (p *path) waitedIn(first, last int64, wait time.Duration) bool {
	timed, waited := 0, 0
	for n := first; n <= last; n++ {
		if s := p.slot(n); s.timed > 0 && p.dropped(n) {
			if timed++; s.quickest[len(s.quickest)/2].wait >= wait+p.links.scatter {
				waited++
			}
		}
	}
	return 3*waited >= timed
}

// cutForDrops cuts the limit to a share of the rate that passed between two slots. If nothing waited then, the path has a bucket, which would mislead every probe.
func (p *path) cutForDrops(first, last int64, share float64) {
	bucket := !p.waitedIn(first, last, fullQueue/2)
	rate := p.passed(first, last, bucket).Times(share)
	if bucket {
		p.shaper.overflowed(p.present, rate, p.capacity())
		p.shaper.policed(p.present, rate)
		if t := p.sum(first, last); t.loss() > 2*heavyLoss && p.hasLayers() { // so much loss gives only a rough rate
			p.shaper.until = min(p.shaper.until, p.present+slotsIn(2*group))
		}
		if p.shaper.holds(p.present) {
			p.doubt.former = rate // its bursts showed no wider path
		}
	}
	p.cutSparing(rate, p.leastForLowest(rate))
	p.queue = standingQueue{}
}

// settleDrops ends a trial once its loss is known. Loss that a lower rate has not lessened was not the path's.
func (p *path) settleDrops() {
	d := &p.drops
	if !p.onTrial() || p.present-d.cutAt < slotsIn(lossKnownAfter) {
		return
	}
	if b := d.before; p.cutAt == d.cutAt {
		p.best, p.state, p.shaper, p.pacer, p.doubt = b.best, b.state, b.shaper, b.pacer, b.doubt
		switch then, since := p.sum(d.first+1, d.last+1), p.sum(d.cutAt+round/2, p.present); {
		case p.present-d.first >= int64(len(p.slots)): // the process has stood still, and those slots are gone
		case since.loss()-p.links.loss > (then.loss()-p.links.loss)*2/3:
			p.links.loss = since.loss()
		default:
			p.cutForDrops(d.first, d.last, 1)
		}
	}
	*d = drops{}
}
