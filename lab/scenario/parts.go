package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
)

// FitsMachines reports a fault that cannot be done when no one process holds the whole fleet.
func (s *Scenario) FitsMachines() error {
	for _, f := range s.Faults {
		if f.Do == BlockGossip || f.Do == RollingRestart || f.Do == Upgrade || f.Do == RollBack {
			return fmt.Errorf("the fault at %v: %s needs the whole fleet on one machine", f.At, f.Do)
		}
		if f.Target.Choice != Nobody && f.Target.Known(s.Fleet) == nil {
			return fmt.Errorf("the fault at %v: machines cannot agree on which is %q; name the nodes", f.At, f.Target)
		}
	}
	return nil
}

// FitsAudiences reports a fault that is an audience's to do, and that it cannot aim without the fleet.
func (s *Scenario) FitsAudiences() error {
	var last []string
	for _, f := range s.Faults {
		if f.Target.Choice != Nobody && f.Target.Choice != Same {
			last = f.Target.Known(s.Fleet)
		}
		if f.Do == Cut && f.From == FromViewers && last == nil {
			return fmt.Errorf("the fault at %v: an audience by itself cannot tell which is %q; name the edges", f.At, f.Target)
		}
	}
	return nil
}

// Complete makes sure that a merged record is of this scenario. Parts that run apart record
// no faults, so it adds those at the scenario's times.
func (s *Scenario) Complete(r *record.Record) error {
	belongs := s.holdsAllParts
	if s.Machines != nil || r.Machines != nil {
		belongs = s.holdsOwnMachines
	}
	if err := belongs(r); err != nil {
		return err
	}
	if len(r.Nodes) > 0 && r.Machines == nil && !slices.ContainsFunc(r.Parts, func(p record.Part) bool { return strings.HasPrefix(p.Name, "nodes") }) {
		if err := s.wasRunWhole(r); err != nil {
			return err
		}
	}
	if len(r.Faults) == 0 {
		if err := s.FitsAudiences(); err != nil {
			return err
		}
		r.Faults = s.schedule()
	}
	if edge := slices.IndexFunc(r.Nodes, func(n record.Node) bool { return n.Role == string(Edge) }); edge >= 0 {
		s.Fleet.EdgeCores = r.Nodes[edge].Cores // the machine may have been too small to pin them
	}
	return nil
}

// wasRunWhole checks the record of a run in one process, which holds the faults that were done.
func (s *Scenario) wasRunWhole(r *record.Record) error {
	if len(r.Faults) == 0 && len(s.schedule()) > 0 {
		return errors.New("the scenario has faults, but the run had none: the record is of another scenario")
	}
	var length time.Duration
	for _, viewer := range r.Viewers {
		length = max(length, time.Duration(viewer.To)*time.Millisecond)
	}
	for _, sender := range r.Senders {
		length = max(length, time.Duration(len(sender.Uplink))*time.Second)
	}
	if length < s.Duration-2*time.Second {
		return fmt.Errorf("the record ends after %v, but the scenario lasts %v: give the run's --duration", length, s.Duration)
	}
	return nil
}

// holdsOwnMachines allows machines to be missing, and their audiences to have given up. The report then calls the run void.
func (s *Scenario) holdsOwnMachines(r *record.Record) error {
	for _, got := range r.Machines {
		if m := s.Machine(got.Host); m == nil || !slices.Equal(m.Nodes, got.Nodes) {
			return fmt.Errorf("the record of %s is not from this list of machines; give the run's --machines", got.Host)
		}
	}
	if len(r.Machines) < len(s.Machines) || slices.ContainsFunc(r.Machines, func(m record.Machine) bool { return m.GaveUp != "" }) {
		return nil
	}
	return s.holdsAllParts(r)
}

// holdsAllParts makes sure that a record has the whole audience, and all of the nodes or none.
func (s *Scenario) holdsAllParts(r *record.Record) error {
	if planned := len(s.Visits(0, 1)); r.Audience() != planned {
		return fmt.Errorf("the records hold %d viewers, but the scenario has %d: a shard is missing, or --viewers, --seed or --duration differs from the run's",
			r.Audience(), planned)
	}
	if planned := s.Fleet.Size(AnyRole); len(r.Nodes) > 0 && len(r.Nodes) != planned {
		return fmt.Errorf("the records hold %d nodes, but the scenario has %d: a machine's record is missing", len(r.Nodes), planned)
	}
	return nil
}

// The records of all shards together take at most recordsLimit bytes, so that they can be collected
// however badly a run goes. An audience beyond largeAudience gets more in proportion.
const (
	recordsLimit  = 56 << 20
	largeAudience = 400_000
)

// Abridge makes the record of one of so many shards fit its share of the limit.
func (s *Scenario) Abridge(r *record.Record, shards int) {
	s.AbridgeTo(r, max(recordsLimit/shards, recordsLimit/largeAudience*len(r.Viewers)))
}

// AbridgeTo makes a record fit so many bytes.
func (s *Scenario) AbridgeTo(r *record.Record, limit int) {
	check.Abridge(r, limit, s.Claims(r), s.schedule())
}

// schedule returns the faults as the record would have them, had each been done on time.
func (s *Scenario) schedule() []record.Fault {
	var faults []record.Fault
	for _, whole := range s.Faults {
		for _, f := range s.perRole(whole) {
			role, count := f.Target.Hits(s.Fleet)
			span := record.Span{From: record.ToMillis(f.At), To: record.ToMillis(f.end(s.Duration))}
			entry := f.Entry(role, f.Target.String())
			entry.Span, entry.Nodes, entry.Count = span, f.Target.Known(s.Fleet), count
			faults = append(faults, entry)
		}
	}
	return faults
}
