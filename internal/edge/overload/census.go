package overload

import "spillway.example/spillway/internal/base/mono"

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
