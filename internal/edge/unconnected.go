package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file covers the time between an offer's answer and its first media (journal/seat-reservations.md).
//
// A granted offer reserves a seat for connectWithin. Reservations never make the edge full, since only connected viewers count for that.
// A client that asks again when its session is ended may get a provisional grant instead, which reserves nothing.
// A viewer that connects without a reservation claims the next one that lapses, ahead of all offers.

const (
	// connectWithin is how long a reservation lasts.
	connectWithin = 1500 * time.Millisecond
	// overdueAfter is how long a reservation's handshake may take to begin before it counts as overdue.
	overdueAfter = connectWithin / 3
	// claimLimit is how long a connected viewer waits for a seat. It outlasts every newcomer's reservation, with time to spare for a control loop that is late.
	claimLimit = 600*time.Millisecond + connectWithin + overload.Interval
	// lookEvery is how often a viewer with a claim looks for a free seat.
	lookEvery = 10 * time.Millisecond
	// mostUnconnected bounds the memory of a shard's offers that hold no seat. At the most that a core answers, each has about a second.
	mostUnconnected = 4096
)

// reservations is what the edge knows of the seats that offers hold, beyond the roster's counts.
type reservations struct {
	claims    atomic.Int64 // the connected viewers that wait for one to lapse
	stalledAt atomic.Int64 // the last sweep at which most were overdue
	sweptAt   atomic.Int64 // the last sweep
	awaitedAt atomic.Int64 // when a door was last told to hold an offer until one lapses
}

// awaited reports whether offers are waiting at doors for a reservation. Each is tried again after every sweep.
func (r *reservations) awaited(now mono.Time) bool {
	return now.Sub(mono.Time(r.awaitedAt.Load())) < 2*overload.Interval
}

// untilSweep returns the time until reservations next lapse, which is also when the control loop finds new room.
func (r *reservations) untilSweep(now mono.Time) time.Duration {
	return overload.Interval - now.Sub(mono.Time(r.sweptAt.Load()))%overload.Interval
}

// stalled reports whether most reservations have lately been overdue. Only then is a provisional grant worth its handshake:
// in an ordinary crowd the reservations are all used within a round trip. No promise depends on this being right.
func (r *reservations) stalled(now mono.Time) bool {
	at := mono.Time(r.stalledAt.Load())
	return at != 0 && now.Sub(at) < connectWithin
}

// arrive notes that the viewer has connected, and reports whether it has a seat or a claim to one.
func (v *viewer) arrive(now mono.Time) bool {
	e := v.edge
	v.succeed()
	v.seating.connected.Store(true)
	v.entry.join.Store(nil)
	e.serials.update(v.entry.serial, v.seating.connected.Load)
	if !v.cover.Inherited() { // only a handshake shows that the viewer hears the edge
		e.reach.Confirm()
	}
	limit := v.arrivalLimit(v.seating.played.Load())
	if v.seating.seated.Load() || v.takeSeat(limit-int(e.reservations.claims.Load())) {
		e.roster.confirm(v)
		v.becomeServing()
		return true
	}
	if e.roster.connectedSeats()+v.becomeAwaitingSeat(now) > limit {
		v.becomeRefused()
		return false
	}
	return true
}

// takeSeat gives a viewer without a reservation a seat and its room on the path, if both are free.
func (v *viewer) takeSeat(limit int) bool {
	e := v.edge
	shared := v.seating.seat.holders.Load() > 0
	return (shared || e.roster.len() < limit && e.ledger.book(v) == nil) && e.roster.hold(v, limit)
}

// arrivalLimit returns the number of seats within which a viewer without a reservation must find one.
// The edge must also be able to carry it, since all the offers made during a network cut connect together when it heals.
func (v *viewer) arrivalLimit(played bool) int {
	e := v.edge
	decided, seated := e.control.decided(), e.roster.seated()
	limit := min(e.limit(played), decided.Movers.For(seated, v.sender.Price()).Viewers)
	if !played {
		limit = min(limit, decided.RoomFor(false, seated, v.sender.Price()).Viewers)
	}
	return limit
}

// awaitSeat is the tick of a viewer that has a claim. It is sent only heartbeats.
func (v *viewer) awaitSeat(now mono.Time, conn *transport.Conn) mono.Time {
	if !v.pursueClaim(now) {
		conn.Close()
		return mono.Never
	}
	v.sender.Report(now, conn)
	return now.Add(lookEvery)
}

// pursueClaim takes a seat if one has come free. It reports false if none will, because the reservations have all been used.
func (v *viewer) pursueClaim(now mono.Time) bool {
	e, expired := v.edge, now > v.seating.claimUntil
	if e.roster.connectedSeats() >= v.arrivalLimit(v.seating.played.Load()) {
		return false
	}
	// Reservations that outlast the claim are those of moved viewers who came later. They have left it a seat within their own, higher limit.
	if !v.takeSeat(v.arrivalLimit(v.seating.played.Load() || expired)) {
		return !expired
	}
	v.becomeServing()
	v.seating.displaced.Store(false)
	return true
}

// lapse gives back what the viewer's offer has reserved, unless it has connected.
func (v *viewer) lapse() {
	if v.entry.join.Swap(nil) != nil {
		v.edge.serials.update(v.entry.serial, v.seating.connected.Load)
		v.edge.roster.release(v)
	}
}

// sweepOffers lets old reservations lapse, and ends the oldest sessions that have neither connected nor a seat if they are too many.
func (e *Edge) sweepOffers(now mono.Time) {
	e.reservations.sweptAt.Store(int64(now))
	var reserved, overdue int
	var lapsed bool
	var unseated []*viewer
	e.roster.each(func(v *viewer) {
		if v.seating.connected.Load() {
			return
		}
		age := now.Sub(v.sender.Arrival().At)
		if join := v.entry.join.Load(); join != nil && v.seating.seated.Load() {
			if reserved++; age > connectWithin || age > overdueAfter && !join.Begun() {
				overdue, lapsed = overdue+1, lapsed || age > connectWithin && !join.Begun()
			}
		}
		if age > connectWithin {
			v.lapse()
			v.cover.AbortIfBypassed(now, v.session)
		}
		if !v.seating.seated.Load() {
			unseated = append(unseated, v)
		}
	})
	// Until one has lapsed, the delay may be that of a busy edge.
	busy := e.control.decided().Pressure >= pressure.Late || e.joins.Backlogged(now)
	if 2*overdue > reserved && (lapsed || !busy) {
		e.reservations.stalledAt.Store(int64(now))
	}
	for _, v := range unseated[:max(len(unseated)-mostUnconnected*len(e.shards), 0)] {
		v.session.Close()
	}
}
