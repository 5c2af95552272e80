package overload

import (
	"math"

	"spillway.example/spillway/internal/base/mono"
)

// A queue on the edge's own path may trouble only those whose turn comes last in each burst, and they then look like a group.
// But it troubles all whose packets leave at that moment, and a queue elsewhere does not.

// census counts trains that have been reported on, and those that met a queue or lost a packet.
type census struct{ trains, troubled int }

func (c *census) note(r *report) {
	if r.wait >= 0 || r.lost > 0 {
		c.trains++
	}
	if r.wait >= fullQueue || r.lost > 0 {
		c.troubled++
	}
}

func (c census) plus(k int, d census) census {
	return census{c.trains + k*d.trains, c.troubled + k*d.troubled}
}

func (c census) speaks() bool { return c.trains >= leastWitnesses/2 }

// byChance reports whether so many viewers could have been picked for this much trouble from an audience whose troubles are unrelated.
// Among a thousand who lose packets, some match any pattern. It weighs the odds of their trouble against the ways to pick them.
func (c census) byChance(picked int, everybody census, audience int) bool {
	own, usual := c.share(), everybody.share()
	surprise := float64(c.trains) * (own*math.Log(own/usual) + (1-own)*math.Log((1-own)/(1-usual)))
	part := float64(picked) / float64(audience+1)
	ways := -float64(audience) * (part*math.Log(part) + (1-part)*math.Log(1-part))
	return own <= usual || surprise < 1.2*ways
}

// share returns that of the troubled trains. It is never quite zero or one.
func (c census) share() float64 { return (float64(c.troubled) + 0.5) / float64(c.trains+1) }

// sharedBins returns the bins in which most trouble came at moments when nearly everybody had it.
func (h *history) sharedBins(now mono.Time) (bins uint32) {
	var shared, all [patternBins]int
	for n := max(h.present-int64(len(h.slots))+1, 0); n <= h.present; n++ {
		c, age := h.slot(n).census, binAt(now)-binAt(startOf(n))
		if all[age] += c.troubled; c.speaks() && 4*c.troubled > 3*c.trains {
			shared[age] += c.troubled
		}
	}
	for age := range shared {
		if 2*shared[age] > all[age] {
			bins |= 1 << age
		}
	}
	return bins
}

// sparesOthers reports whether the viewers outside a group were mostly without trouble around a slot.
// If too few of them were sent anything then, only a group that already has a limit gets the benefit of the doubt.
func (g *subgroup) sparesOthers(h *history, slot int64) bool {
	var others census
	for n := max(slot-1, h.present-int64(len(h.slots))+1, 0); n <= min(slot+1, h.present); n++ {
		others = others.plus(1, h.slot(n).census).plus(-1, g.at(n).census)
	}
	if !others.speaks() {
		return g.limited()
	}
	return 3*others.troubled < 2*others.trains
}

// othersLoss returns the greatest share of their packets that the viewers outside a group have lately lost.
func (g *subgroup) othersLoss(h *history) (most float64) {
	const enough = 4 / fullLoss
	var known, missing float64
	for n, last := h.present, h.present; n > max(h.present-slotsIn(group/2), 0); n-- {
		all, own := &h.slot(n).tally, &g.at(n).tally
		if known, missing = known+all.known-own.known, missing+all.missing-own.missing; known >= enough && last-n >= slotsIn(2*Interval) {
			most, known, missing, last = max(most, missing/known), 0, 0, n
		}
	}
	return most
}
