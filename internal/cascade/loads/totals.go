package loads

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

// In a fleet that is larger than a sample, each parent adds up the loads of the children that it feeds, zone by zone, and the origins
// send the fleet's totals down. A relay of release 0.7.1 adds nothing up. No totals are then sent, and each node sums the loads that it knows.

const (
	// totalLife is how long another node's total is used, which is as long as a child takes to replace that node.
	totalLife = 500 * time.Millisecond
	// maxZones bounds the totals in a message. A fleet with more goes without.
	maxZones = 16
)

// part names what one child has in one zone. A relay and an edge in one process have the same name.
type part struct {
	child string
	tier  topology.Tier
	zone  string
}

type datedTotal struct {
	signal.Total
	at mono.Time
}

// sums is what a node has heard of the totals.
type sums struct {
	below     map[part]datedTotal
	fedRelays map[part]mono.Time // when each last told of edges
	above     map[string]datedTotal
	// These are as of the last round, and nil if they are not known.
	subtree, fleet signal.Totals
	edges          int                   // in fleet
	peaks          map[string]datedTotal // each zone's total when it lately had the most edges
}

// TakeReport takes a child's loads and totals. A child that only stands by is counted by another parent.
func (t *Table) TakeReport(sentAt mono.Time, from topology.Peer, report *wire.Report) {
	t.Merge(sentAt, report.Loads, true)
	if !t.Large() {
		return
	}
	totals := report.Totals
	if from.Tier == topology.Edge && len(report.Loads) > 0 {
		totals = signal.Totals{signal.TotalOf(from.Zone, report.Loads[0].Load)}
	}
	counted := report.Active && !report.Uncounted
	for _, total := range totals {
		if key := (part{from.Name, from.Tier, total.Zone}); counted {
			t.sums.below[key] = datedTotal{total, sentAt}
		} else {
			delete(t.sums.below, key)
		}
	}
	if from.Tier == topology.Relay && counted && len(report.Loads) > 0 {
		t.sums.fedRelays[part{from.Name, from.Tier, from.Zone}] = sentAt
	}
}

// TakeBeat takes a parent's loads and totals. Of two parents, the one that counts more edges is believed.
func (t *Table) TakeBeat(sentAt mono.Time, beat *wire.Beat) {
	t.Merge(sentAt, beat.Loads, false)
	for _, total := range beat.Totals {
		if last := t.sums.above[total.Zone]; total.Edges >= last.Edges || sentAt.Sub(last.at) > totalLife/2 {
			t.sums.above[total.Zone] = datedTotal{total, sentAt}
		}
	}
}

// Large reports whether the fleet is known to have more edges than one sample holds.
func (t *Table) Large() bool { return len(t.entries) > sampleSize }

// nextRound drops what is old, and adds up the rest.
func (s *sums) nextRound(now mono.Time, self topology.Peer, large bool) {
	maps.DeleteFunc(s.below, func(_ part, last datedTotal) bool { return now.Sub(last.at) > totalLife })
	maps.DeleteFunc(s.above, func(_ string, last datedTotal) bool { return now.Sub(last.at) > totalLife })
	maps.DeleteFunc(s.fedRelays, func(_ part, at mono.Time) bool { return now.Sub(at) > totalLife })
	// A relay's totals always have its own zone, which shows that it adds up.
	s.subtree, s.fleet = addUp(s.below, signal.Totals{{Zone: self.Zone}}), addUp(s.above, nil)
	for relay := range s.fedRelays {
		if _, addsUp := s.below[relay]; !addsUp {
			s.subtree = nil
		}
	}
	if !large {
		s.subtree, s.fleet = nil, nil
	} else if self.Tier == topology.Origin {
		s.fleet = s.subtree
	}
	s.edges = s.fleet.All().Edges
	maps.DeleteFunc(s.peaks, func(_ string, peak datedTotal) bool { return now.Sub(peak.at) > 2*Life })
	for _, total := range s.fleet {
		if total.Edges >= s.peaks[total.Zone].Edges {
			s.peaks[total.Zone] = datedTotal{total, now}
		}
	}
}

// shrunk reports whether a zone is known to have just lost many of its edges.
func (s *sums) shrunk(zone string) bool {
	peak := s.peaks[zone].Edges
	return s.fleet != nil && peak > 0 && (peak-s.fleet.In(zone).Edges)*manyOneIn >= peak
}

func addUp[K comparable](parts map[K]datedTotal, totals signal.Totals) signal.Totals {
	for _, part := range parts {
		if totals.Add(part.Total); len(totals) > maxZones {
			return nil
		}
	}
	slices.SortFunc(totals, func(a, b signal.Total) int { return cmp.Compare(a.Zone, b.Zone) })
	return totals
}

// Others returns the totals of all edges but the node itself. The caller may keep them.
func (t *Table) Others() (totals signal.Totals) {
	totals = slices.Clone(t.sums.fleet)
	for _, e := range t.entries {
		if isSelf := e.Name == t.self.Name; t.sums.fleet == nil && !isSelf {
			totals.Add(signal.TotalOf(e.Zone, e.Load))
		} else if t.sums.fleet != nil && isSelf {
			totals.Remove(signal.TotalOf(e.Zone, e.Load))
		}
	}
	return totals
}
