package sender

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

// Whatever a seated viewer adds to the edge's traffic is booked before it is sent, as a join is.
// A line that opens is held until then, and a higher layer is given by the control loop (journal/bugs/choices-pass-no-ledger.md).

// hold is why a line that the viewer wants is not open.
type hold uint8

const (
	unheld      hold = iota
	awaitsTurn       // the edge keeps the room of its lowest layer, and has yet to book its start
	awaitsPrice      // it is new or was dropped, and the edge does not have its stream yet
	awaitsRoom       // the same, but the edge has no room for it
)

// swapSlack is how much more a line may take than those that were dropped for it, since rates waver.
const swapSlack = 1.1

// longestTurn is for how many plans a line that has its room waits for the ledger, which is about 1.5 s.
// An edge can stay overbooked for good. If the line is then too much, it is the newest viewers who lose their seats.
const longestTurn = 10

// moversFirstFor is how long a line that had no room at its last edge asks for none at this one.
// By then the other viewers of a failed edge have come, and the streams that they were playing go first.
// Most have come after moversRush, and from then on it need not wait at an edge that could take as many viewers again.
const moversFirstFor, moversRush = 5 * time.Second, 2 * time.Second

var errMoversFirst = &signal.Refusal{Reason: signal.Queued, Limit: signal.Joins, Detail: "the session has just moved, and the edge first seats the others that are moving"}

// holds is what a session keeps for its held lines.
type holds struct {
	withheld bool          // see Withhold
	freed    overload.Rate // by the lines that were dropped for them
	waited   int           // plans, for the ledger
	refusal  error         // why one has no room, or nil
}

// unseated reports whether the edge keeps no room for the line.
func (s *stream) unseated() bool { return s.hold >= awaitsPrice }

// silenced reports whether the line's audio is passed over.
func (s *stream) silenced() bool { return s.muted || s.unseated() || s.withheld }

// want takes whether the viewer has paused or dropped a line, and holds one that it opens.
func (tx *Sender) want(s *stream, hidden, dropped bool) {
	switch {
	case dropped && !s.dropped && !s.unseated():
		rate, _ := tx.lineRate(s, overload.Bottom)
		s.hold, tx.holds.freed = unheld, tx.holds.freed.Plus(rate)
	case dropped:
		s.hold = unheld
	case s.dropped:
		s.hold = awaitsPrice
	case s.hidden && !hidden:
		s.hold = max(s.hold, awaitsTurn)
	}
	s.suspend(hidden, dropped)
}

// Hold keeps a mover's line closed until the other movers have come, and the edge has room for it. Call it between Init and Open.
func (tx *Sender) Hold(line int) {
	s := &tx.streams[line]
	s.hold, tx.holds.refusal = awaitsRoom, errMoversFirst
	s.suspend(s.hidden, s.dropped)
}

// lineRate returns what a line takes so many steps below the layer that it wants, and false if that is not known.
func (tx *Sender) lineRate(s *stream, steps int) (rate overload.Rate, known bool) {
	p, tariff := s.frames.Publication(), tx.demand.tariff
	if p == nil {
		return rate, false
	}
	if s.sound != nil && !s.muted {
		rate = s.sound.rate(tariff, p.Audio(), 0)
	}
	if layers := s.frames.Layers(); !s.listening && len(layers) > 0 {
		return tariff.Session(rate.Plus(tariff.Track(layers[max(s.top(layers)-steps, 0)], 0))), true
	}
	return tariff.Session(rate), s.listening || p.SoundOnly()
}

// openRate returns what the lines that have their room take together, at so many steps down.
func (tx *Sender) openRate(steps int) (sum overload.Rate) {
	for i := range tx.streams {
		switch s := &tx.streams[i]; {
		case s.dropped || s.unseated():
		case s.paused:
			rate, _ := tx.lineRate(s, overload.Bottom)
			sum = sum.Plus(rate)
		default:
			rate, _ := tx.lineRate(s, steps)
			sum = sum.Plus(rate)
		}
	}
	return sum
}

// bookLayers books what the viewer's layers take beyond a rate, or else has it go without those that do not fit yet.
func (tx *Sender) bookLayers(booked overload.Rate) {
	steps := tx.Lowered()
	for ; steps < overload.Bottom; steps++ {
		if more := tx.openRate(steps).Plus(booked.Times(-1)); more.Bits <= 0 || tx.shared.BookExtra(more) {
			break
		}
	}
	tx.Lower(steps)
}

// mayOpen reports whether a line is held only because its price was not known, and now is.
func (tx *Sender) mayOpen(s *stream) bool {
	if s.hold != awaitsPrice {
		return false
	}
	_, known := tx.lineRate(s, overload.Bottom)
	return known
}

// yieldsToMovers reports whether a line without room must not ask for any yet. It may at once if the viewer has dropped others for it.
func (tx *Sender) yieldsToMovers(now mono.Time, lowest overload.Rate) bool {
	if since := now.Sub(tx.arrival.At); tx.arrival.Moved && since < moversFirstFor && tx.holds.freed.Bits == 0 {
		return since < moversRush || !tx.shared.CouldDouble(lowest)
	}
	return false
}

// openHeld opens the held lines for which the edge has room now, and reports whether that has changed the viewer's demand.
func (tx *Sender) openHeld(now mono.Time) (changed bool) {
	var refusal error
	waits := false
	for i := 0; i < len(tx.streams) && !tx.holds.withheld; i++ {
		s := &tx.streams[i]
		if s.hold == unheld {
			continue
		}
		lowest, known := tx.lineRate(s, overload.Bottom)
		if s.hold == awaitsRoom && tx.yieldsToMovers(now, lowest) {
			refusal = cmp.Or(refusal, tx.holds.refusal)
			continue
		}
		if s.unseated() && !known {
			s.hold = awaitsPrice
			continue
		}
		if s.unseated() {
			if err := tx.seatLine(lowest); err != nil {
				s.hold, refusal = awaitsRoom, err
				continue
			}
			s.hold, changed = awaitsTurn, true
		}
		if !tx.bookStart(s, lowest) {
			waits = true
		} else {
			s.hold, changed = unheld, true
			s.suspend(s.hidden, s.dropped)
			tx.progress.started = tx.progress.started && s.started()
		}
	}
	if tx.holds.refusal, tx.holds.waited = refusal, tx.holds.waited+1; !waits {
		tx.holds.waited = 0
	}
	return changed
}

// seatLine returns why the edge has no room for another line's lowest layer. One that takes the place of others needs room only for the difference.
func (tx *Sender) seatLine(lowest overload.Rate) error {
	freed := tx.holds.freed.Times(swapSlack)
	if more := lowest.Plus(freed.Times(-1)); more.Bits > 0 {
		if err := tx.shared.RoomForLine(overload.Rate{Bits: more.Bits, Packets: max(more.Packets, 0)}); err != nil {
			return err
		}
	}
	tx.holds.freed = tx.holds.freed.Times(max(1-lowest.Bits/max(freed.Bits, 1), 0))
	return nil
}

// bookStart books a line's start on the layer that it is due, with its catching up, or else on the lowest. It reports false if the line must wait.
func (tx *Sender) bookStart(s *stream, lowest overload.Rate) bool {
	due, _ := tx.lineRate(s, tx.Lowered())
	higher := due.Bits > lowest.Bits && !s.hidden
	if higher && tx.shared.BookExtra(due.Times(overload.CatchUpTimes)) {
		return true
	}
	booked := tx.shared.BookStart(lowest) || tx.holds.waited >= longestTurn // it catches up only while the path has time to spare
	if booked && higher {
		tx.Lower(overload.Bottom)
	}
	return booked
}

// Withhold stops all media to a viewer that has lost its seat, or lets it go on from a keyframe, on its lowest layers.
func (tx *Sender) Withhold(withheld bool) {
	tx.holds.withheld = withheld
	tx.Lower(overload.Bottom)
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.withheld = withheld; !s.suspended() {
			s.hold = awaitsTurn
		}
		s.suspend(s.hidden, s.dropped)
	}
}
