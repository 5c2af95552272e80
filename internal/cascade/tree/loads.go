package tree

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// loadLife is how old a load may be: the time to cross four long links, and a few lost messages.
	loadLife = 1500 * time.Millisecond
	// maxLoads bounds the edges that a node knows of. The fullest are dropped.
	maxLoads = MaxChildren
	// A sample is the emptiest edges of the receiver's zone, the emptiest of all, and
	// others in turn. The emptiest lead to the last free seats and to an edge that has just
	// restarted; the others keep every front door from sending its viewers to the same few.
	sampleInZone   = 6
	sampleEmptiest = 4
	sampleSize     = 24
)

// loadTable is what a node knows of the edges' occupancy.
type loadTable struct {
	entries []*edgeEntry // emptiest first, as of the last round
	byName  map[string]*edgeEntry
	samples map[string][]wire.Load // this round's, by the receiver's zone
	turns   map[audience]uint32    // the lot at which each one's next sample goes on
	lapses  lapses
}

func newLoadTable() loadTable {
	return loadTable{byName: map[string]*edgeEntry{}, samples: map[string][]wire.Load{}, turns: map[audience]uint32{}}
}

type edgeEntry struct {
	EdgeLoad
	parted  string    // as in its load
	lot     uint32    // breaks ties, differently on each node, and orders the turns
	belowAt mono.Time // when a child last spoke of it
}

// audience is whom a sample is for: the parents, or the children in one zone.
type audience struct {
	up   bool
	zone string
}

// merge takes loads that were sent at the given time.
func (t *loadTable) merge(at mono.Time, loads []wire.Load, fromBelow bool, random *rand.Rand) {
	for _, load := range loads {
		e := t.byName[load.Name]
		if e == nil {
			e = &edgeEntry{lot: random.Uint32()}
			t.entries, t.byName[load.Name] = append(t.entries, e), e
		}
		if measuredAt := at.Add(-load.Age); measuredAt > e.At {
			e.EdgeLoad = EdgeLoad{Name: load.Name, Zone: load.Zone, Load: load.Load, At: measuredAt}
			e.parted = load.Parted
		}
		if fromBelow {
			e.belowAt = at
		}
	}
}

// nextRound sorts the table and drops what is old or surplus. It returns the edges in service that have fallen silent.
func (t *loadTable) nextRound(now mono.Time) (vanished []EdgeLoad) {
	slices.SortFunc(t.entries, func(a, b *edgeEntry) int {
		return cmp.Or(cmp.Compare(fill(a.Load), fill(b.Load)), cmp.Compare(a.lot, b.lot))
	})
	kept := 0
	t.entries = slices.DeleteFunc(t.entries, func(e *edgeEntry) bool {
		if now.Sub(e.At) > loadLife || kept == maxLoads {
			delete(t.byName, e.Name)
			if !e.Closed && kept < maxLoads {
				vanished = append(vanished, e.EdgeLoad)
			}
			return true
		}
		kept++
		return false
	})
	clear(t.samples)
	return t.lapses.note(now, vanished, t.entries)
}

// fill is the share of an edge's seats that are taken. A closed or doubted edge counts as fuller than any other.
func fill(load signal.Load) float64 {
	if load.Closed || load.Doubted || load.Seats <= 0 {
		return 2
	}
	return float64(load.Viewers) / float64(load.Seats)
}

// sampleFor returns this round's sample for the children in a zone.
func (t *loadTable) sampleFor(now mono.Time, zone string) []wire.Load {
	sample, made := t.samples[zone]
	if !made {
		sample = t.sample(now, audience{zone: zone}, t.entries)
		t.samples[zone] = sample
	}
	return sample
}

// sample picks from entries, which are in order.
func (t *loadTable) sample(now mono.Time, to audience, entries []*edgeEntry) []wire.Load {
	var picked, others []*edgeEntry
	inZone := 0
	for i, e := range entries {
		if inZone += count(e.Zone == to.zone); i < sampleEmptiest || e.Zone == to.zone && inZone <= sampleInZone {
			picked = append(picked, e)
		} else {
			others = append(others, e)
		}
	}
	if room := sampleSize - len(picked); len(others) > room {
		turn := t.turns[to]
		slices.SortFunc(others, func(a, b *edgeEntry) int { return cmp.Compare(a.lot-turn, b.lot-turn) })
		t.turns[to], others = others[room].lot, others[:room]
	}
	sample := make([]wire.Load, 0, sampleSize)
	for _, e := range append(picked, others...) {
		sample = append(sample, wire.Load{Name: e.Name, Zone: e.Zone, Load: e.Load, Parted: e.parted, Age: now.Sub(e.At)})
	}
	return sample
}

// SetLoad gives an edge its own occupancy, for its next report.
func (n *Node) SetLoad(load signal.Load) { n.load = load }

// refreshLoads begins a round, and picks the loads to send up: an edge's own, or a sample of a relay's children.
func (n *Node) refreshLoads(now mono.Time) {
	if n.Tier == Edge && !n.Packager {
		n.loadsUp = []wire.Load{{Name: n.Name, Zone: n.Zone, Load: n.load, Parted: n.partedFrom(now)}}
		n.loads.merge(now, n.loadsUp, false, n.Random)
	}
	n.noteVanished(now, n.loads.nextRound(now))
	if n.Tier == Relay {
		below := slices.DeleteFunc(slices.Clone(n.loads.entries), func(e *edgeEntry) bool { return now.Sub(e.belowAt) > loadLife })
		n.loadsUp = n.loads.sample(now, audience{up: true, zone: n.Zone}, below)
	}
}

// Edges returns the edges lately heard of, emptiest first. Full and closed edges are among
// them, at the end: a sample without room means that the fleet has none, and an empty one
// that nothing is known.
func (n *Node) Edges() []EdgeLoad {
	edges := make([]EdgeLoad, len(n.loads.entries))
	for i, e := range n.loads.entries {
		edges[i] = e.EdgeLoad
	}
	return edges
}
