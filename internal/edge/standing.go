package edge

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/balance"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/edge/overload"
)

// This file compares the edge with the others, ten times a second, and has viewers move for the result. Package outlier says whether the edge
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

	// The rest belongs to the control loop.
	judge   outlier.Judge
	host    balance.Host
	mover   balance.Mover
	turn    int // where the next round through the viewers begins
	leaving int // the most viewers that the edge has had since it was found degraded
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
	verdict := s.judge.Step(now, self, counts, edges)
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
	if report.Standing == signal.Degraded {
		e.evacuateSome()
		return
	}
	if self.Health = report.Health; len(suffering) > 0 && s.judge.MayLeave(now, self, edges) {
		for _, v := range suffering[:min(len(suffering), int(overload.Interval/drainGap))] {
			v.session.Do(v.endIfUnreached)
		}
	}
	if e.control.unsampledMovers.Load() > 0 || !e.FedWithin(now, outlier.Stall) {
		s.mover.Rest(now)
	}
	if s.leaving = 0; !e.draining.Load() {
		e.moveSome(now, s.mover.Step(now, self, movable, edges, s.fleet.Load().Totals, e.manyStreams != nil && e.manyStreams()))
	}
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

// inTurn visits the viewers until told to stop, and begins the next time where it has stopped. Those who cannot leave thus hold up nobody.
func (e *Edge) inTurn(visit func(*viewer) (more bool)) {
	s, viewers := &e.standing, e.control.viewers
	for range viewers {
		if s.turn = (s.turn + 1) % len(viewers); !visit(viewers[s.turn]) {
			return
		}
	}
}

// evacuateSome has the next viewers of a degraded edge leave, at the pace of a drain or faster.
func (e *Edge) evacuateSome() {
	s := &e.standing
	s.leaving = max(s.leaving, len(e.control.viewers))
	due := max(int(overload.Interval/drainGap), int(time.Duration(s.leaving)*overload.Interval/outlier.LeaveWithin))
	e.inTurn(func(v *viewer) bool {
		v.session.Do(v.flee)
		due--
		return due > 0
	})
}

// moveSome asks so many viewers of each home zone to open a new session.
func (e *Edge) moveSome(now mono.Time, moves map[string]int) {
	due := 0
	for _, count := range moves {
		due += count
	}
	if due == 0 {
		return
	}
	e.inTurn(func(v *viewer) bool {
		if moves[v.entry.home] > 0 && v.mayBeMoved(now) && !v.sender.Health(now).Leaving {
			moves[v.entry.home], due = moves[v.entry.home]-1, due-1
			v.session.Do(v.moveOn)
		}
		return due > 0
	})
}

// mayBeMoved reports whether the viewer can be asked to move without need. Any goroutine may call it.
func (v *viewer) mayBeMoved(now mono.Time) bool {
	return v.client.overlaps && v.entry.unpinned && now.Sub(v.sender.Arrival().At) >= balance.CalmFor
}

// moveOn has the viewer overlap its session with a new one, unless that could cost it anything. A door knows such a move by its video.
func (v *viewer) moveOn(now mono.Time) {
	if v.departure.stage == staying && v.sender.PlaysSteadily(now) && v.cover.CanAskAgain(now) && !v.cover.HandOverPlanned() {
		v.edge.standing.moved.Add(1)
		v.departAnew(now)
	}
}

// endIfUnreached has a viewer ask for another edge if it would have, had it known that its media is being lost.
func (v *viewer) endIfUnreached(now mono.Time) {
	if v.state == serving && v.cover.CanAskAgain(now) && v.edge.seekers.room.Load() > 0 && v.sender.GetsOnlyHeartbeats(now) {
		v.session.Close()
	}
}

// flee takes the viewer from a degraded edge: to a backup, or else to a new session if it can open one and there is room.
func (v *viewer) flee(now mono.Time) {
	d := &v.departure
	if v.state != serving {
		return
	}
	if d.fledAt == 0 || now.Sub(d.fledAt) > 2*outlier.LeaveWithin {
		d.fledAt = now
	}
	broken := v.sender.LacksFrames(now)
	planned := v.cover.Evacuate(now, broken, now.Add(outlier.LeaveWithin))
	arrival := v.sender.Arrival()
	sentBack := arrival.Moved && arrival.At > mono.Time(v.edge.standing.since.Load()) // no other edge would have it
	if planned && now.Sub(d.fledAt) < handOverWithin || sentBack || !v.cover.CanAskAgain(now) {
		return
	}
	switch d.seeking = d.seeking || v.edge.seekers.join(); {
	case !d.seeking:
	case broken: // it has no picture to keep, and its offer will name the last frame that it had
		v.session.Close()
	default:
		v.departAnew(now)
	}
}
