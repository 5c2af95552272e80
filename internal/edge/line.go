package edge

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/sdp"
)

const (
	longestInLine = signal.LongestInLine
	// That must outlast any offer that holds a seat.
	_ = uint64(longestInLine - connectWithin - overload.Interval - lookEvery)
	// linePlaces is how many offers may wait for reservations to be used or to lapse. Each holds a request open at a front door.
	linePlaces = 256
	// bookedPlaces may wait for room in the ledger, at an edge with a front door. On a path for ten viewers, three who catch up book it all.
	bookedPlaces = 8
	// The first in line looks for room this often.
	lookEvery = 10 * time.Millisecond
)

// line holds newcomers' offers back while the edge does not yet know whether it is full. It may be measuring its path,
// or have reserved its last seats for offers that have not connected. They are seated in order, as room comes.
//
// Among those who wait for reservations, each caller has one place in the front lane, and its other offers wait in the back one. So a caller that floods the edge delays only itself.
type line struct {
	front, back offerLane
	refusal     atomic.Pointer[signal.Refusal] // that it last met

	mu      sync.Mutex
	callers map[string]int // how many offers each has in line
}

// offerLane is a queue of offers.
type offerLane struct {
	length atomic.Int64
	first  chan struct{} // the first in the lane has filled it
}

func (l *line) init() {
	l.front.first, l.back.first, l.callers = make(chan struct{}, 1), make(chan struct{}, 1), map[string]int{}
}

func (l *line) len() int { return int(l.front.length.Load() + l.back.length.Load()) }

// enter returns the lane in which a caller's offer is to wait, or nil if there are already so many ahead of it. Unless byCaller, that is the front one.
func (l *line) enter(caller string, places int, byCaller bool) *offerLane {
	l.mu.Lock()
	defer l.mu.Unlock()
	lane, ahead := &l.front, int(l.front.length.Load())
	if byCaller && l.callers[caller] > 0 {
		lane, ahead = &l.back, l.len()
	}
	if ahead >= places {
		return nil
	}
	l.callers[caller]++
	lane.length.Add(1)
	return lane
}

func (l *line) leave(caller string, lane *offerLane) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lane.length.Add(-1)
	if l.callers[caller]--; l.callers[caller] == 0 {
		delete(l.callers, caller)
	}
}

// places returns how many newcomers may wait out an error.
func (e *Edge) places(err error) int {
	switch coming := min(e.control.decided().Coming(), max(e.seats-e.roster.len(), 0)); {
	case errors.Is(err, errReserved):
		return max(linePlaces, coming)
	case errors.Is(err, shortages[signal.Estimate]):
		return coming
	case errors.Is(err, errPathBooked) && !e.joins.Credits.NoDoor:
		return bookedPlaces
	}
	return 0
}

// mayWait reports whether a newcomer that meets an error may get a seat all the same, in line or by a provisional grant.
func (e *Edge) mayWait(err error) bool {
	return errors.Is(err, errReserved) || e.line.len() < e.places(err)
}

// Watch seats a viewer and answers its offer, a newcomer after those who wait for room. Errors are *signal.Refusal, and cost no seat.
func (e *Edge) Watch(request signal.WatchRequest) (grant signal.Grant, err error) {
	newcomer := !request.Moved && request.Replaces == ""
	if refusal := e.line.refusal.Load(); newcomer && e.line.len() > 0 && e.places(refusal) > 0 {
		err = refusal
	} else {
		grant, err = e.admit(request, reserving)
	}
	blocked := errors.Is(err, errReserved) || errors.Is(err, errPathBooked)
	if blocked && e.reservations.stalled(mono.Now()) && sdp.HasFlag(request.Offer, sdp.AsksAgain) {
		return e.admit(request, provisional)
	}
	if !newcomer || e.places(err) == 0 {
		return grant, err
	}
	return e.waitInLine(request, signal.AsRefusal(err))
}

func (e *Edge) waitInLine(request signal.WatchRequest, refusal *signal.Refusal) (signal.Grant, error) {
	e.line.refusal.Store(refusal)
	lane := e.line.enter(request.Caller, e.places(refusal), errors.Is(refusal, errReserved))
	if lane == nil {
		return signal.Grant{}, refusal
	}
	defer e.line.leave(request.Caller, lane)
	late := time.After(longestInLine)
	select {
	case lane.first <- struct{}{}:
		defer func() { <-lane.first }()
	case <-late:
		return e.admit(request, reserving)
	}
	for {
		if lane == &e.line.front || e.line.front.length.Load() == 0 {
			grant, err := e.admit(request, reserving)
			if e.places(err) == 0 {
				return grant, err
			}
			e.line.refusal.Store(signal.AsRefusal(err))
		}
		select {
		case <-time.After(lookEvery):
		case <-late:
			return e.admit(request, reserving)
		}
	}
}
