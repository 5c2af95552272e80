package overload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// Feedback is awaited for keptSlots, which allows for a queue of two seconds. A slot keeps a sample of keptWaits.
	keptSlots, keptWaits = 320, 32
	// The wait that all share is that of the quickest trains, one in quickShare. The viewers' own links only add to it.
	quickShare = 8
	// A token bucket, or the edges of a slot, may add bucketSlack to what passes in any time.
	bucketSlack = slotSpan / 2
)

// counts are traffic, and what receivers said of it.
type counts struct {
	bits            float64
	reports, struck int     // that have come, and that show a loss
	runs            int     // of losses, that begin in those
	received, lost  float64 // weighted
	squares         float64 // the sum of the packets' squared weights
}

func (c *counts) add(d *counts) {
	*c = counts{c.bits + d.bits, c.reports + d.reports, c.struck + d.struck, c.runs + d.runs, c.received + d.received, c.lost + d.lost, c.squares + d.squares}
}

func (c *counts) loss() float64 { return c.lost / max(c.received+c.lost, lossyWeight) }

// packets returns how many of equal weight would say as much of the loss.
func (c *counts) packets() float64 {
	return (c.received + c.lost) * (c.received + c.lost) / max(c.squares, lossyWeight*lossyWeight)
}

// passed returns the rate at which the traffic got through, if that took some time and a share of it was lost on the way.
func (c *counts) passed(took time.Duration, loss float64) float64 {
	return c.bits * (1 - loss) / took.Seconds()
}

// probe is a train whose wait is known.
type probe struct {
	sentAt mono.Time
	wait   time.Duration
}

func (p probe) leftAt() mono.Time { return p.sentAt.Add(p.wait) }

func (p probe) slot() int64 { return slotAt(p.sentAt) }

func byWait(a, b probe) int { return cmp.Compare(a.wait, b.wait) }

// departure is what left in one slot.
type departure struct {
	counts
	census census // of the reports that the edge has counted too
	tally  tally  // of all reports, as the edge counts them
	timed  int
	probes []probe // a sample of those
}

// flight records what has been sent through a bottleneck. That serves in order, so any viewer's report acknowledges
// all that was sent to anyone before. Far, slow and silent viewers therefore hold nothing up.
type flight struct {
	slots   [keptSlots]departure
	present int64
	acked   int64 // the first slot that is not acknowledged
	read    int64 // the first that next has not passed
	scratch []probe
}

func (f *flight) oldest() int64 { return max(f.present-keptSlots+1, 0) }

func (f *flight) at(n int64) *departure { return &f.slots[n%keptSlots] }

// advance makes room for the slots up to now.
func (f *flight) advance(now mono.Time) {
	for n := max(f.present+1, slotAt(now)-keptSlots+1); n <= slotAt(now); n++ {
		*f.at(n) = departure{probes: f.at(n).probes[:0]}
	}
	f.present = slotAt(now)
	f.acked, f.read = max(f.acked, f.oldest()), max(f.read, f.oldest())
}

// sent takes what a shard sent in a slot.
func (f *flight) sent(slot int64, bits float64) {
	if slot >= f.oldest() && slot <= f.present {
		f.at(slot).bits += bits
	}
}

// reported takes a receiver's word on a train.
func (f *flight) reported(r *report) {
	if slotAt(r.sentAt) < f.oldest() || slotAt(r.sentAt) > f.present {
		return
	}
	d := f.at(slotAt(r.sentAt))
	d.tally.add(r.tally())
	d.reports, d.received, d.lost = d.reports+1, d.received+float64(r.received), d.lost+float64(r.lost)
	if d.squares += float64(r.weight * (r.received + r.lost)); r.lost > 0 {
		d.struck++
	}
	if r.beginsRun {
		d.runs++
	}
	if r.wait < 0 {
		return
	}
	if d.timed++; len(d.probes) < keptWaits {
		d.probes = append(d.probes, probe{r.sentAt, r.wait})
	} else if i := rand.IntN(d.timed); i < keptWaits { // the first reports are all from near viewers
		d.probes[i] = probe{r.sentAt, r.wait}
	}
}

// acknowledge moves on to the latest slot from which on so many trains have been reported.
func (f *flight) acknowledge(quorum int) {
	for n := f.present; n > f.acked; n-- {
		if quorum -= f.at(n).reports; quorum <= 0 {
			f.acked = n
		}
	}
}

// next returns the train that stands for the next few acknowledged slots, and how much longer the middle one waited.
// Where trains are lost or untimed for long, it stands for slots of which no wait is known.
func (f *flight) next() (p probe, scatter time.Duration, ok bool) {
	f.scratch = f.scratch[:0]
	for n := f.read; n < f.acked; n++ {
		f.scratch = append(f.scratch, f.at(n).probes...)
		if len(f.scratch) < leastWitnesses && n-f.read < slotsIn(2*Interval) {
			continue
		}
		if f.read = n + 1; len(f.scratch) < leastWitnesses/2 {
			return probe{startOf(n), -1}, 0, true
		}
		slices.SortFunc(f.scratch, byWait)
		p = f.scratch[(len(f.scratch)-1)/quickShare]
		return p, f.scratch[len(f.scratch)/2].wait - p.wait, true
	}
	return probe{}, 0, false
}

// sum returns the counts of the slots from one up to another.
func (f *flight) sum(from, to int64) (c counts) {
	for n := max(from, f.oldest()); n < to; n++ {
		c.add(&f.at(n).counts)
	}
	return c
}

// lately returns the counts of enough slots before one to show a loss, and their length.
func (f *flight) lately(to int64) (c counts, span time.Duration) {
	const enough = 4 / fullLoss
	for n := to - 1; n >= f.oldest() && span < longestSpan/2 && (span <= shortestSpan || c.packets() < enough); n-- {
		c.add(&f.at(n).counts)
		span += slotSpan
	}
	return c, span
}

// leastRate returns the rate that the bottleneck must have, for all that was sent before a train to have passed it first.
// The best of many short spans would be the noisiest, so none counts for less than the shortest.
func (f *flight) leastRate(p probe, shortest time.Duration, lossy bool) (least float64) {
	var c counts
	for n := p.slot() - 1; n >= max(p.slot()-slotsIn(longestSpan/2), f.oldest()); n-- {
		loss := 0.0
		if c.add(&f.at(n).counts); lossy {
			loss = c.loss()
		}
		least = max(least, c.passed(max(p.leftAt().Sub(startOf(n)), shortest)+bucketSlack, loss))
	}
	return least
}

// backlog returns what a train's wait has become with all that was sent since, at some rate.
// The queue may not hold that much, so it counts as twice as long at most.
func (f *flight) backlog(p probe, rate float64) time.Duration {
	since := f.sum(p.slot(), f.present)
	growth := time.Duration(since.bits/rate*float64(time.Second)) - startOf(f.present).Sub(startOf(p.slot()))
	return max(p.wait+min(growth, p.wait), 0)
}

// ownLinks is what the viewers' own links add, whatever is sent. Phones lose packets and delay them.
type ownLinks struct {
	loss    float64
	scatter time.Duration
	others  float64 // the loss that the edge's other viewers have lately had
	shared  float64 // the same, while most viewers are in trouble
}

// usual returns the loss that says nothing of the bottleneck. These viewers may have been grouped for having worse links than the others.
func (o *ownLinks) usual() float64 { return max(o.loss, 2*o.shared) }

// excess returns by how much the loss of so many viewers is beyond theirs, or zero if chance explains it.
func (o *ownLinks) excess(c *counts, viewers int) float64 {
	excess := c.loss() - o.usual()
	// Their links lose packets in bursts, so it is the trains that are struck by chance, and not each packet.
	chance := max(max(o.loss, fullLoss/6)/max(c.packets(), 1), o.shared*c.loss()/float64(max(c.struck, 1)))
	if c.struck < leastWitnesses/2 || o.fewBursts(c, viewers) || excess < fullLoss+3*math.Sqrt(chance) {
		return 0
	}
	return excess
}

// fewBursts reports whether a loss may be that of a few viewers, each in one burst on its own link.
// A policer that drops the same viewers' trains every time makes few runs too. But far more of its viewers are in one at once than the others' loss explains.
func (o *ownLinks) fewBursts(c *counts, viewers int) bool {
	const deviations = 8 // so many, because a count this small is far from normal, and every group is tried all the time
	losing, usual := c.loss()*float64(viewers), o.others*float64(viewers)
	return c.runs < leastWitnesses/2 && losing < usual+deviations*math.Sqrt(usual)
}

// learn takes a stretch of sending that met no queue. Unless that was calm, some of its loss may be the bottleneck's.
func (o *ownLinks) learn(c *counts, scatter, span time.Duration, calm bool) {
	o.scatter += time.Duration(float64(min(scatter-o.scatter, fullQueue/2)) * weight(span.Seconds()))
	switch {
	case c.loss() < o.loss/2-fullLoss:
		span *= quickShare
	case !calm && c.loss() > o.loss:
		span /= quickShare
	}
	o.loss += (c.loss() - o.loss) * weight(span.Seconds())
}
