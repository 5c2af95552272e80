package scenario

import "slices"

// FromOutside reports whether the action strikes a whole machine. The lab only judges such a fault: whoever controls the machines does it.
func (a Action) FromOutside() bool { return a == PowerOff || a == Isolate }

// LosesPower reports whether a fault switches the machine off, so that it writes no record.
func (s *Scenario) LosesPower(m *Machine) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == PowerOff && slices.Contains(s.MachinesHit(&f), m) })
}

// MachinesHit returns the machines of the nodes that a fault names.
func (s *Scenario) MachinesHit(f *Fault) (machines []*Machine) {
	for _, node := range f.Target.Nodes {
		if m := s.Fleet.homes[node]; m != nil && !slices.Contains(machines, m) {
			machines = append(machines, m)
		}
	}
	return machines
}

// perRole returns the fault once for each role that it strikes. One from outside strikes all the nodes of its targets' machines.
func (s *Scenario) perRole(f Fault) (faults []Fault) {
	if !f.Do.FromOutside() || s.Machines == nil {
		return []Fault{f}
	}
	machines := s.MachinesHit(&f)
	for _, role := range Tiers {
		nodes := slices.DeleteFunc(s.Fleet.Names(role), func(node string) bool { return !slices.Contains(machines, s.Fleet.homes[node]) })
		if f.Target = named(role, nodes...); len(nodes) > 0 {
			faults = append(faults, f)
		}
	}
	return faults
}

func (s *Scenario) validateFromOutside(at place, f *Fault) {
	at.require(f.Target.Choice == Named, "%s needs the names of nodes, since it is done from outside", f.Do)
	for _, m := range s.MachinesHit(f) {
		at.require(!m.HasAudience() && !m.Senders && m != &s.Machines[0], "%s cannot strike %s, which has viewers or senders or is the first machine", f.Do, m.Host)
	}
}
