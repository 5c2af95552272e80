package loads

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

// A sample has the emptiest edges of the receiver's zone, the emptiest of all, and others. The emptiest lead to the
// last free seats and to an edge that has just restarted. The others keep every front door from choosing the same few.

const (
	// A full sample has the others in turn.
	sampleInZone, sampleEmptiest, sampleSize = 6, 4, 24
	// wholeFleet is the most edges of which full samples reach every one before its load lapses.
	wholeFleet = 128
	// The edges of a larger fleet need only some peers, since they have the totals. Each gets a short sample of its own, drawn at random:
	// one of the emptiest, and so many others of its zone and of the rest.
	shortNear, shortFar = 5, 2
)

// Sample is some loads that are sent until the next round.
type Sample struct {
	Loads  []wire.Load
	AgedAt mono.Time // when their ages were true
}

// At returns the loads with the ages that they have by now. A receiver would otherwise date them too late, and take a dead edge for alive.
func (s *Sample) At(now mono.Time) []wire.Load {
	if elapsed := now.Sub(s.AgedAt); elapsed > 0 {
		s.Loads, s.AgedAt = slices.Clone(s.Loads), now
		for i := range s.Loads {
			s.Loads[i].Age += elapsed
		}
	}
	return s.Loads
}

// audience is whom a full sample is for: the parents, or the children in one zone.
type audience struct {
	up   bool
	zone string
}

// pool is the entries from which a sample for one zone is taken.
type pool struct{ emptiest, others, near, far []*entry }

// newPool divides entries, which are in order.
func newPool(zone string, entries []*entry) *pool {
	p, inZone := new(pool), 0
	for i, e := range entries {
		if e.Zone == zone {
			inZone++
		}
		switch {
		case i < sampleEmptiest || e.Zone == zone && inZone <= sampleInZone:
			p.emptiest = append(p.emptiest, e)
		case e.Zone == zone:
			p.others, p.near = append(p.others, e), append(p.near, e)
		default:
			p.others, p.far = append(p.others, e), append(p.far, e)
		}
	}
	return p
}

// ForChild returns a sample for a child, and the fleet's totals.
func (t *Table) ForChild(now mono.Time, zone string, tier topology.Tier) ([]wire.Load, signal.Totals) {
	if t.pools[zone] == nil {
		t.pools[zone] = newPool(zone, t.entries)
	}
	if tier == topology.Edge && t.sums.edges > wholeFleet {
		return t.shortSample(now, t.pools[zone]), t.sums.fleet
	}
	if t.samples[zone] == nil {
		t.samples[zone] = &Sample{t.fullSample(now, audience{zone: zone}, t.pools[zone]), now}
	}
	return t.samples[zone].At(now), t.sums.fleet
}

// ForParents returns the next sample of the edges below a relay, and their totals.
// The loads are dated by the children's word. One that went back up with a parent's date would gain the errors of two links in each round.
func (t *Table) ForParents(now mono.Time) (Sample, signal.Totals) {
	below := slices.DeleteFunc(slices.Clone(t.entries), func(e *entry) bool { return now.Sub(e.belowAt) > Life })
	sample := t.fullSample(now, audience{up: true, zone: t.self.Zone}, newPool(t.self.Zone, below))
	for i := range sample {
		sample[i].Age = now.Sub(t.byName[sample[i].Name].belowAt)
	}
	return Sample{sample, now}, t.sums.subtree
}

func (t *Table) fullSample(now mono.Time, to audience, p *pool) []wire.Load {
	others := p.others
	if room := sampleSize - len(p.emptiest); len(others) > room {
		turn := t.turns[to]
		slices.SortFunc(others, func(a, b *entry) int { return cmp.Compare(a.lot-turn, b.lot-turn) })
		t.turns[to], others = others[room].lot, others[:room]
	}
	return appendLoads(appendLoads(make([]wire.Load, 0, sampleSize), now, p.emptiest), now, others)
}

func (t *Table) shortSample(now mono.Time, p *pool) []wire.Load {
	// The last edges with room would otherwise be among many that have none.
	withRoom := 1
	for withRoom < len(p.emptiest) && p.emptiest[withRoom].HasRoom(false) {
		withRoom++
	}
	const others = shortNear + shortFar
	sample := appendLoads(make([]wire.Load, 0, 1+others), now, t.draw(p.emptiest[:min(withRoom, len(p.emptiest))], 1))
	near := t.draw(p.near, max(shortNear, others-len(p.far)))
	return appendLoads(appendLoads(sample, now, near), now, t.draw(p.far, others-len(near)))
}

// draw moves so many entries, chosen at random, to the front, and returns them.
func (t *Table) draw(entries []*entry, count int) []*entry {
	count = min(count, len(entries))
	for i := range count {
		j := i + t.random.IntN(len(entries)-i)
		entries[i], entries[j] = entries[j], entries[i]
	}
	return entries[:count]
}

func appendLoads(sample []wire.Load, now mono.Time, entries []*entry) []wire.Load {
	for _, e := range entries {
		sample = append(sample, wire.Load{Name: e.Name, Zone: e.Zone, Load: e.Load, Parted: e.parted, Age: now.Sub(e.At)})
	}
	return sample
}
