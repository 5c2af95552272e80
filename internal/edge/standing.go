package edge

import (
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/balance"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/edge/overload"
)

// This file compares the edge with the others, ten times a second. Package outlier says whether the edge
// is degraded, and package balance who should go home or to an emptier edge.

// Fleet is what an edge knows of the others.
type Fleet struct {
	Name, Zone string         // its own
	Edges      []outlier.Edge // in a large fleet, only some
	Totals     signal.Totals  // of all the others
}

// SetFleet gives the edge the latest loads. Nobody may change them afterwards.
func (e *Edge) SetFleet(fleet Fleet) { e.standing.fleet.Store(&fleet) }

// standing is the edge's place among the others.
type standing struct {
	fleet    atomic.Pointer[Fleet]
	report   atomic.Pointer[healthReport]
	drain    atomic.Pointer[balance.Drain] // nil until a drain begins
	moved    atomic.Int64                  // viewers who have been asked to go home, or to an emptier edge
	since    atomic.Int64                  // when its standing last changed
	departed outlier.Departed
	budget   balance.Budget

	// The rest belongs to the control loop.
	surveyor     outlier.Surveyor
	judge        outlier.Judge
	host         balance.Host
	mover        balance.Mover
	spiller      spiller
	turn         int // where the next round through the viewers begins
	suffererTurn int // and through those who suffer
}

type healthReport struct {
	signal.Health
	allowance int
}

func (s *standing) init(seats int) {
	s.fleet.Store(new(Fleet))
	s.report.Store(&healthReport{signal.Health{Size: seats}, outlier.Unlimited})
}

func (s *standing) degraded() bool { return s.report.Load().Standing == signal.Degraded }

// describe adds the edge's health to its load.
func (s *standing) describe(load *signal.Load) {
	if report := s.report.Load(); report != nil {
		load.Health, load.Doubted = report.Health, load.Doubted || load.Viewers >= report.allowance
	}
}

// amongOthers returns the edge as the others hear of it, and them.
func (e *Edge) amongOthers() (self outlier.Edge, edges []outlier.Edge) {
	fleet := e.standing.fleet.Load()
	return outlier.Edge{Name: fleet.Name, Zone: fleet.Zone, Load: e.Load(), ProcessorBusy: e.control.decided().ProcessorBusy}, fleet.Edges
}

// reviewStanding follows each sample of the viewers.
func (e *Edge) reviewStanding(now mono.Time) {
	s, decided := &e.standing, e.control.decided()
	self, edges := e.amongOthers()
	var counts outlier.Counts
	var suffering []*viewer
	movable := map[string]int{}
	for _, v := range e.control.viewers {
		before := counts.Suffering
		switch leaving := v.sender.CountShortfall(now, &counts); {
		case leaving:
			self.Viewers--
		case counts.Suffering > before:
			suffering = append(suffering, v)
		case v.mayBeMoved(now):
			movable[v.entry.home]++
		}
	}
	if s.departed.Count(now, &counts); self.Health.Standing != signal.Well {
		counts.Unconnected = e.overdueOffers(now)
	}
	sample := &e.control.sample
	stalled := sample.Span >= outlier.Stall || slices.ContainsFunc(sample.Shards, func(s overload.Shard) bool { return s.Lag >= outlier.Stall })
	if stalled {
		s.judge.NoteStall(now)
	}
	if isBusy(decided) {
		s.judge.NoteBusy(now)
	}
	peers := s.surveyor.Survey(now, self, edges)
	verdict := s.judge.Step(now, self, counts, edges, peers)
	e.Troubled.Store(counts.Troubled > 0 && 2*counts.Troubled >= counts.Watching || verdict.Standing != signal.Well)
	e.SavesKeyframes.Store(verdict.SavesKeyframes)
	e.backups.Owner().SetHurried(verdict.SavesKeyframes || verdict.Standing == signal.Degraded)
	report := healthReport{signal.Health{Standing: verdict.Standing, Watching: counts.Watching, Troubled: counts.Troubled, Size: e.seats}, verdict.Allowance}
	report.CutOff = balance.IsCutOff(edges, e.backups.Answering())
	report.Welcomes, report.Settled = s.host.Step(now, self.Load, balance.Condition{
		Flawed: stalled || report.CutOff || verdict.Standing == signal.Suspect || verdict.Standing == signal.Degraded || e.lastChoice(now),
		Busy:   max(decided.PathBusy, decided.ProcessorBusy), Joins: decided.Joins, Allowance: verdict.Allowance,
	})
	if was := s.report.Swap(&report); was.Standing != report.Standing {
		s.since.Store(int64(now))
		e.log.Warn("the edge's standing changed", "standing", report.Standing, "viewers", counts.Watching, "suffering", counts.Suffering)
	}
	s.budget.Step(now, len(e.control.viewers), peers, report.Standing == signal.Degraded || decided.Evacuate > 0)
	if report.Standing == signal.Degraded {
		e.evacuateSome()
		return
	}
	e.relieve(now)
	if self.Health = report.Health; len(suffering) > 0 && s.judge.MayLeave(now, self, edges) {
		e.releaseUnreached(suffering)
	}
	if e.control.unsampledMovers.Load() > 0 || !e.FedWithin(now, outlier.Stall) {
		s.mover.Rest(now)
	}
	if !e.draining.Load() {
		e.moveSome(now, s.mover.Step(now, self, movable, edges, s.fleet.Load().Totals, e.manyStreams != nil && e.manyStreams()))
	}
}

// isBusy reports whether an edge's own viewers explain why it is late: they take much of its processor, or of a path whose limit it has met.
func isBusy(d *overload.Decision) bool {
	const (
		busyFrom   = 0.4 // a host may take half of a processor, and a backlog doubles the traffic
		narrowedAt = 1.5 // a path that its viewers would overfill by more did not carry them before, so it has a fault
	)
	return d.Pressure >= pressure.Late && d.ProcessorBusy >= busyFrom || d.Measured && d.PathBusy >= busyFrom && d.PathBusy < narrowedAt
}

// overdueOffers counts the recent ones that should have connected by now.
func (e *Edge) overdueOffers(now mono.Time) (count int) {
	e.roster.each(func(v *viewer) {
		if age := now.Sub(v.sender.Arrival().At); !v.seating.connected.Load() && age > liveness.UnansweredAlone && age < 2*liveness.UnansweredAlone {
			count++
		}
	})
	return count
}
