// Package phases says where the time went in a run on many machines.
//
// A phase is a wave of arrivals or a fault. A viewer is through it once all of its pictures play, and a machine once all the
// viewers who began at its edges are through.
package phases

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// onset is how long before or after a node's death a gap may begin, and still be put down to it.
const onset = record.Second

// Phase is the account of one wave of arrivals, or of one fault.
type Phase struct {
	Name string
	From record.Millis
	// Waits holds how long each viewer was without a picture. A fault that stopped no picture of a viewer adds nothing.
	Waits record.Histogram
	// Machines is how many had such viewers. Half, Most and Last are when half of them, 90% and all were through, counted from From.
	Machines         int
	Half, Most, Last record.Millis
	// Time is the mean of those machines up to Most.
	Time Time
	// Laggard is the machine that was through last, and LaggardTime its own time up to Last.
	Laggard     *record.Machine
	LaggardTime Time
}

// waitOf returns how long a viewer waited in a phase, and when it was through.
type waitOf func(*record.Viewer) (wait, through record.Millis, waited bool)

// Of returns the phases in which anybody waited, in order. A record without machines has none.
func Of(waves []scenario.Wave, r *record.Record) []Phase {
	f := newFleet(r)
	var all []Phase
	for _, wave := range waves {
		span := record.Span{From: record.ToMillis(wave.From), To: record.ToMillis(wave.To)}
		all = append(all, f.phase(fmt.Sprintf("arrivals for %v", span.Length()), span.From, r.Viewers, joining(span)))
	}
	for i := range r.Faults {
		if fault := &r.Faults[i]; fault.Effect != record.Other {
			all = append(all, f.phase(fault.Name, fault.From, r.Viewers, enduring(fault)))
		}
	}
	slices.SortStableFunc(all, func(a, b Phase) int { return cmp.Compare(a.From, b.From) })
	return slices.DeleteFunc(all, func(p Phase) bool { return p.Machines == 0 })
}

// joining measures the wait for the first pictures of those who come in a span.
func joining(span record.Span) waitOf {
	return func(v *record.Viewer) (wait, through record.Millis, waited bool) {
		for _, line := range v.Lines {
			through = max(through, line.Start.To)
		}
		return through - v.From, through, span.Contains(v.From)
	}
}

// enduring measures the longest gap that begins with a node's death, or during any other fault.
func enduring(fault *record.Fault) waitOf {
	span := fault.Span
	if slices.Contains([]record.Effect{record.EdgeDead, record.RelayDead, record.OriginDead}, fault.Effect) {
		span = record.Span{From: fault.From - onset, To: fault.From + onset}
	}
	return func(v *record.Viewer) (wait, through record.Millis, waited bool) {
		if fault.Effect == record.EdgeDead && !check.Struck(fault, v) {
			return 0, 0, false
		}
		for _, line := range v.Lines {
			for _, gap := range line.Gaps {
				if span.Contains(gap.From) && gap.To > fault.From {
					wait, through, waited = max(wait, gap.Length()), max(through, gap.To), true
				}
			}
		}
		return wait, through, waited
	}
}

func (f fleet) phase(name string, from record.Millis, viewers []record.Viewer, measure waitOf) Phase {
	p := Phase{Name: name, From: from}
	done := map[*record.Machine]record.Millis{}
	for i := range viewers {
		if wait, through, waited := measure(&viewers[i]); waited {
			p.Waits.Add(wait)
			if m := f.home(&viewers[i]); m != nil {
				done[m] = max(done[m], through-from)
			}
		}
	}
	order := slices.SortedFunc(maps.Keys(done), func(a, b *record.Machine) int {
		return cmp.Or(cmp.Compare(done[a], done[b]), cmp.Compare(a.Host, b.Host))
	})
	if p.Machines = len(order); p.Machines == 0 {
		return p
	}
	by := func(share float64) record.Millis { return done[order[int(math.Ceil(share*float64(len(order))))-1]] }
	p.Half, p.Most, p.Last, p.Laggard = by(0.5), by(0.9), by(1), order[len(order)-1]
	p.Time = f.time(record.Span{From: from, To: from + p.Most}, order...)
	p.LaggardTime = f.time(record.Span{From: from, To: from + p.Last}, p.Laggard)
	return p
}
