package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"spillway.example/spillway/lab/record"
)

// VisitsOn returns one machine's part of the audience, in order of arrival. Every machine deals
// out the same audience by their speeds, and each gets its share of every group at every moment.
func (s *Scenario) VisitsOn(machine *Machine) []Visit {
	failing := s.failingEdges()
	all, safe := s.shards(func(*Machine) bool { return true }), s.shards(func(m *Machine) bool { return len(failing[m]) < m.Edges })
	var mine []Visit
	dealt := map[*Group]int{}
	for _, visit := range s.Visits(0, 1) {
		dealt[visit.Group]++
		turn := dealt[visit.Group]
		home := all.at(evenly(turn, math.Phi))
		if visit.Group.Local {
			home = cmp.Or(safe.at(evenly(turn, math.Phi)), home)
		} else if edges := failing[home]; len(edges) > 0 && visit.Edge == "" && evenly(turn, math.Sqrt2) < float64(s.Layout.Visitors) {
			visit.Edge = edges[visit.ID%len(edges)]
			home = cmp.Or(safe.at(evenly(turn, math.SqrtE)), home)
		}
		if home != machine {
			continue
		}
		if own := home.EdgeNames(); s.Layout.Beside && visit.Edge == "" && len(own) > 0 {
			visit.Edge = own[len(mine)%len(own)]
		}
		mine = append(mine, visit)
	}
	return mine
}

// ShareOf returns the machine's share of the audience, visitors aside.
func (s *Scenario) ShareOf(m *Machine) float64 {
	if !m.HasAudience() {
		return 0
	}
	return cmp.Or(m.Speed, 1) / s.shards(func(*Machine) bool { return true }).total
}

// SetSpeeds replaces the list's speeds by measured ones, unless all of those are zero. A shared host that was measured at
// a good moment may not keep its speed, so none counts for more than a tenth above the median (journal/whole-event.md).
func (s *Scenario) SetSpeeds(byHost map[string]float64) error {
	const mostOverMedian = 1.1
	measured := slices.DeleteFunc(slices.Sorted(maps.Values(byHost)), func(speed float64) bool { return speed <= 0 })
	if len(measured) == 0 {
		return nil
	}
	for i := range s.Machines {
		m := &s.Machines[i]
		if m.Speed = min(byHost[m.Host], mostOverMedian*measured[len(measured)/2]); m.Speed <= 0 && m.HasAudience() {
			return fmt.Errorf("%s has not measured its speed, as others have", m.Host)
		}
	}
	return nil
}

// evenly returns a term of a sequence of which any stretch covers 0 to 1 evenly. The step is irrational.
func evenly(term int, step float64) float64 {
	_, fraction := math.Modf(float64(float64(term) * step)) // the conversion rounds alike on every processor
	return fraction
}

// failingEdges returns each machine's edges that some fault takes out of service.
func (s *Scenario) failingEdges() map[*Machine][]string {
	failing := map[*Machine][]string{}
	for _, f := range s.schedule() {
		if f.Effect != record.EdgeDead && f.Effect != record.EdgeDrain {
			continue
		}
		for _, node := range f.Nodes {
			if home := s.Fleet.homes[node]; slices.Contains(home.EdgeNames(), node) && !slices.Contains(failing[home], node) {
				failing[home] = append(failing[home], node)
			}
		}
	}
	return failing
}

// shards is some machines with an audience, laid end to end by their speeds.
type shards struct {
	machines []*Machine
	ends     []float64
	total    float64
}

func (s *Scenario) shards(include func(*Machine) bool) (line shards) {
	for i := range s.Machines {
		if m := &s.Machines[i]; m.HasAudience() && include(m) {
			line.total += cmp.Or(m.Speed, 1)
			line.machines, line.ends = append(line.machines, m), append(line.ends, line.total)
		}
	}
	return line
}

// at returns the machine at a fraction of the line, or nil if it is empty.
func (line shards) at(fraction float64) *Machine {
	if len(line.machines) == 0 {
		return nil
	}
	return line.machines[sort.SearchFloat64s(line.ends, fraction*line.total)]
}
