package edge

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/balance"
	"spillway.example/spillway/internal/edge/outlier"
)

// This file has every move that the edge chooses to make. Each is paid from one balance.Budget, the most pressing first.

// evacuateSome has the next viewers of a degraded edge leave.
func (e *Edge) evacuateSome() {
	if due := e.standing.budget.Take(len(e.control.viewers)); due > 0 {
		e.inTurn(func(v *viewer) bool {
			v.session.Do(v.flee)
			due--
			return due > 0
		})
	}
}

// releaseUnreached lets those of some suffering viewers go who get nothing but heartbeats.
func (e *Edge) releaseUnreached(suffering []*viewer) {
	s := &e.standing
	for range s.budget.Take(len(suffering)) {
		s.suffererTurn++
		v := suffering[s.suffererTurn%len(suffering)]
		v.session.Do(func(now mono.Time) {
			if !v.endIfUnreached(now) {
				s.budget.Refund(1)
			}
		})
	}
}

// relieve passes on the viewers for whom the overload controller has too little room, the newest first.
func (e *Edge) relieve(now mono.Time) {
	c, budget, d := &e.control, &e.standing.budget, e.control.decided()
	evacuate := budget.Take(d.Evacuate)
	e.standing.spiller.pass(c.viewers, d.Spill, budget)
	handOver := budget.Take(d.HandOver)
	for i, v := range slices.Backward(c.viewers) {
		switch sampled := &c.sample.Viewers[i]; {
		case evacuate == 0 && handOver == 0:
			return
		case sampled.Shed:
		case evacuate > 0:
			evacuate--
			v.session.Do(v.evacuate)
		case sampled.Movable(now) && v.handOver(now):
			handOver--
		}
	}
	budget.Refund(evacuate + handOver)
}

// moveSome asks so many viewers of each home zone to open a new session.
func (e *Edge) moveSome(now mono.Time, moves map[string]int) {
	wanted := 0
	for _, count := range moves {
		wanted += count
	}
	due := e.standing.budget.Take(wanted)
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

// inTurn visits the viewers until told to stop, and begins the next time where it has stopped. Those who cannot leave thus hold up nobody.
func (e *Edge) inTurn(visit func(*viewer) (more bool)) {
	s, viewers := &e.standing, e.control.viewers
	for range viewers {
		if s.turn = (s.turn + 1) % len(viewers); !visit(viewers[s.turn]) {
			return
		}
	}
}

// mayBeMoved reports whether the viewer can be asked to move without need. Any goroutine may call it.
func (v *viewer) mayBeMoved(now mono.Time) bool {
	return v.client.overlaps && v.entry.unpinned && !v.departure.stranded.Load() && now.Sub(v.sender.Arrival().At) >= balance.CalmFor
}

// moveOn has the viewer overlap its session with a new one, unless that could cost it anything. A door knows such a move by its video.
func (v *viewer) moveOn(now mono.Time) {
	if v.departure.stage == staying && v.sender.PlaysSteadily(now) && v.cover.CanAskAgain(now) && !v.cover.HandOverPlanned() {
		v.edge.standing.moved.Add(1)
		v.departure.optional = true
		v.departAnew(now)
	}
}

// endIfUnreached has a viewer ask for another edge if it would have, had it known that its media is being lost.
func (v *viewer) endIfUnreached(now mono.Time) (ended bool) {
	if ended = v.state == serving && v.cover.CanAskAgain(now) && v.edge.seekers.room.Load() > 0 && v.sender.GetsOnlyHeartbeats(now); ended {
		v.session.Close()
	}
	return ended
}

// flee takes the viewer from a degraded edge: to a backup, or else to a new session if it can open one and there is room.
func (v *viewer) flee(now mono.Time) {
	d := &v.departure
	if v.state != serving {
		return
	}
	if d.optional = false; d.fledAt == 0 || now.Sub(d.fledAt) > 2*outlier.LeaveWithin {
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
