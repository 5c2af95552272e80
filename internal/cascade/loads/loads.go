// Package loads spreads the edges' occupancy through the tree, so that every front door knows where there is room.
// Each edge reports its own load, and each parent passes a bounded sample up and down, with the totals of each zone.
package loads

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// Life is how old a load may be: the time to cross four long links, and a few lost messages.
	Life = 1500 * time.Millisecond
	// maxEntries bounds the edges that a node knows of. The fullest are dropped.
	maxEntries = 512
	// Many edges are lost at once if one in manyOneIn is.
	manyOneIn = 8
)

// Edge is what was last heard of one edge.
type Edge = signal.Edge

type entry struct {
	Edge
	parted  string    // as in wire.Load
	lot     uint32    // a random number that breaks ties, differently on each node, and orders the turns
	belowAt mono.Time // At, by the children's word alone
}

// Table is what one node knows of the edges.
type Table struct {
	self    topology.Peer
	random  *rand.Rand
	entries []*entry // emptiest first, as of the last round
	byName  map[string]*entry
	samples map[string]*Sample  // this round's, by the receiver's zone
	pools   map[string]*pool    // likewise
	turns   map[audience]uint32 // the lot at which each one's next sample goes on
	sums    sums
	lapses  lapses

	longTermsAt map[string]mono.Time // by zone
}

// NewTable returns an empty table.
func NewTable(self topology.Peer, random *rand.Rand) *Table {
	return &Table{
		self: self, random: random, byName: map[string]*entry{}, samples: map[string]*Sample{}, turns: map[audience]uint32{}, pools: map[string]*pool{},
		longTermsAt: map[string]mono.Time{},
		sums:        sums{below: map[part]datedTotal{}, fedRelays: map[part]mono.Time{}, above: map[string]datedTotal{}, peaks: map[string]datedTotal{}},
	}
}

// Merge takes loads that were sent at the given time.
func (t *Table) Merge(sentAt mono.Time, list []wire.Load, fromChild bool) {
	for _, load := range list {
		e := t.byName[load.Name]
		if e == nil {
			e = &entry{lot: t.random.Uint32()}
			t.entries, t.byName[load.Name] = append(t.entries, e), e
		}
		measuredAt := sentAt.Add(-load.Age)
		if measuredAt > e.At {
			e.Edge, e.parted = Edge{Name: load.Name, Zone: load.Zone, Load: load.Load, At: measuredAt}, load.Parted
		}
		if load.LongTerms {
			t.longTermsAt[load.Zone] = max(t.longTermsAt[load.Zone], measuredAt)
		}
		if fromChild {
			e.belowAt = max(e.belowAt, measuredAt)
		}
	}
}

// NextRound sorts the table and drops what is old or surplus. It returns the edges in service that have fallen silent.
func (t *Table) NextRound(now mono.Time) (vanished []Edge) {
	slices.SortFunc(t.entries, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(fill(a.Load), fill(b.Load)), cmp.Compare(a.lot, b.lot))
	})
	kept := 0
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool {
		if now.Sub(e.At) <= Life && kept < maxEntries {
			kept++
			return false
		}
		if delete(t.byName, e.Name); !e.Closed && kept < maxEntries {
			vanished = append(vanished, e.Edge)
		}
		return true
	})
	clear(t.samples)
	clear(t.pools)
	t.sums.nextRound(now, t.self, t.Large())
	return t.lapses.note(now, vanished, t.entries, &t.sums)
}

// fill is the share of an edge's seats that are taken. A closed or doubted edge counts as fuller than any other.
func fill(load signal.Load) float64 {
	if load.Closed || load.Doubted || load.Seats <= 0 {
		return 2
	}
	return float64(load.Viewers) / float64(load.Seats)
}

// Find returns the load of the named edge, if it has lately been heard of.
func (t *Table) Find(name string) (load signal.Load, found bool) {
	if e := t.byName[name]; e != nil {
		return e.Load, true
	}
	return load, false
}

// AnyParted reports whether some edge takes an origin that passes the test to be on the other side of a split.
func (t *Table) AnyParted(passes func(origin string) bool) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool { return e.parted != "" && passes(e.parted) })
}

// AnyLongTerms reports whether an edge of a zone has lately had pacts with the long term. That outlasts its load, since it matters once the zone is lost.
func (t *Table) AnyLongTerms(now mono.Time, zone string) bool {
	at, had := t.longTermsAt[zone]
	return had && now.Sub(at) < 2*Life
}

// Edges returns the edges lately heard of, emptiest first. Full and closed edges are among them, at the
// end: a list without room means that the fleet has none, and an empty one that nothing is known.
func (t *Table) Edges() []Edge {
	edges := make([]Edge, len(t.entries))
	for i, e := range t.entries {
		edges[i] = e.Edge
	}
	return edges
}

// lapses is a run of loads that have grown too old.
type lapses struct {
	since, last mono.Time
	known       int // how many edges were known as it began
	edges       []Edge
}

// note takes a round's lapsed loads, and returns the edges that have fallen silent. In a fleet that is larger than a sample, an
// edge may only have missed its turn. It then counts if it is the last of its zone, if that zone's total has just
// fallen, or if many lapse after a calm.
func (l *lapses) note(now mono.Time, lapsed []Edge, left []*entry, totals *sums) (vanished []Edge) {
	if len(lapsed) == 0 {
		return nil
	}
	if now.Sub(l.last) > 2*Life {
		*l = lapses{since: now, known: len(left) + len(lapsed)}
	}
	if l.last = now; len(left)+len(lapsed) <= sampleSize {
		return lapsed
	}
	if now.Sub(l.since) < Life {
		if l.edges = append(l.edges, lapsed...); len(l.edges)*manyOneIn >= l.known {
			return l.edges
		}
	}
	return slices.DeleteFunc(lapsed, func(gone Edge) bool {
		return !totals.shrunk(gone.Zone) && slices.ContainsFunc(left, func(e *entry) bool { return e.Zone == gone.Zone })
	})
}
