package edge

import (
	"errors"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/sdp"
)

// An edge holds no offer back. If it does not yet know whether it is full, its refusal asks the door to hold the offer and try again.
// It may be measuring its path, or have reserved its last seats for offers that have not connected (journal/one-wait.md).

const (
	// reservedPlaces is how many offers may wait at a door for reservations to be used or to lapse. Each holds a request open.
	reservedPlaces = 256
	// bookedPlaces may wait for room in the ledger, at an edge with a front door. On a path for ten viewers, three who catch up book it all.
	bookedPlaces = 8
	// sampleTakes allows for the work of the control loop, after which there may be room.
	sampleTakes = 5 * time.Millisecond
	// A door must be able to hold an offer until a reservation has lapsed.
	_ = uint64(signal.LongestInLine - connectWithin - overload.Interval - sampleTakes)
)

// Watch seats a viewer and answers its offer. Errors are *signal.Refusal, and cost no seat.
func (e *Edge) Watch(request signal.WatchRequest) (grant signal.Grant, err error) {
	if request.Replaces != "" && e.replaceable(request.Replaces) == nil {
		request.Replaces = ""
	}
	newcomer := !request.Moved && request.Replaces == ""
	needsNone := e.reservations.stalled(mono.Now()) && sdp.HasFlag(request.Offer, sdp.AsksAgain)
	if needsNone && newcomer && e.reservations.awaited(mono.Now()) {
		return e.admit(request, provisional)
	}
	grant, err = e.admit(request, reserving)
	blocked := errors.Is(err, errReserved) || errors.Is(err, errPathBooked)
	// Overdue reservations may only be those of distant viewers. One who is failing over has no time to find that out, if it can have a sure seat.
	sureElsewhere := request.Moved && errors.Is(err, errReserved) && e.seekers.room.Load() > 0
	if blocked && needsNone && !sureElsewhere {
		return e.admit(request, provisional)
	}
	if !newcomer || e.places(err) == 0 {
		return grant, err
	}
	now, refusal := mono.Now(), *signal.AsRefusal(err)
	if blocked {
		e.reservations.awaitedAt.Store(int64(now))
	}
	refusal.Hold = signal.Hold{Places: e.places(err), Pause: e.reservations.untilSweep(now) + sampleTakes}
	return grant, &refusal
}

// places returns how many newcomers may wait out an error at each door.
func (e *Edge) places(err error) int {
	switch coming := min(e.control.decided().Coming(), max(e.seats-e.roster.len(), 0)); {
	case errors.Is(err, errReserved):
		return max(reservedPlaces, coming)
	case errors.Is(err, shortages[signal.Estimate]):
		return coming
	case errors.Is(err, errPathBooked) && !e.joins.Credits.NoDoor:
		return bookedPlaces
	}
	return 0
}
