package edge

import (
	"errors"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

const (
	longestInLine = signal.LongestInLine
	// That must outlast any offer that holds a seat.
	_ = uint64(longestInLine - connectWithin - overload.Interval - lookEvery)
	// Our clients have sent offersEach by then.
	offersEach = 3
	// The first in line looks for room this often.
	lookEvery = 10 * time.Millisecond
)

// line holds newcomers' offers back while the edge does not yet know whether it is full. It may be measuring its path,
// or have given its last seats to offers that will never connect. They are seated in order, as room comes.
type line struct {
	length  atomic.Int64
	first   chan struct{}                  // the first in line has filled it
	refusal atomic.Pointer[signal.Refusal] // that it last met
}

// places returns how many newcomers may wait out an error.
func (e *Edge) places(err error) int {
	if err == nil || signal.AsRefusal(err).Reason != signal.Full {
		return 0
	}
	taken := e.roster.len()
	places := offersEach * e.noShows.expected(mono.Now(), max(taken-e.seats, 0))
	if errors.Is(err, shortages[signal.Estimate]) {
		places += min(e.control.decided().Coming(), max(e.seats-taken, 0))
	}
	return places
}

// mayWait reports whether the line has a place for another newcomer that meets an error.
func (e *Edge) mayWait(err error) bool { return int(e.line.length.Load()) < e.places(err) }

// Watch seats a viewer and answers its offer, a newcomer after those who wait for room. Errors are *signal.Refusal, and cost no seat.
func (e *Edge) Watch(request signal.WatchRequest) (grant signal.Grant, err error) {
	if request.Moved || request.Replaces != "" {
		return e.admit(request)
	}
	if refusal := e.line.refusal.Load(); refusal != nil && e.line.length.Load() > 0 {
		err = refusal
	} else if grant, err = e.admit(request); e.places(err) == 0 {
		return grant, err
	}
	if e.places(err) == 0 { // the line is breaking up, and there may be room
		return e.admit(request)
	}
	if !e.mayWait(err) {
		return grant, err
	}
	return e.waitInLine(request, signal.AsRefusal(err))
}

func (e *Edge) waitInLine(request signal.WatchRequest, refusal *signal.Refusal) (signal.Grant, error) {
	e.line.refusal.Store(refusal)
	e.line.length.Add(1)
	defer e.line.length.Add(-1)
	e.noShows.press(mono.Now(), e.roster.len())
	late := time.After(longestInLine)
	select {
	case e.line.first <- struct{}{}:
		defer func() { <-e.line.first }()
	case <-late:
		return e.admit(request)
	}
	for {
		grant, err := e.admit(request)
		if e.places(err) == 0 {
			return grant, err
		}
		e.line.refusal.Store(signal.AsRefusal(err))
		select {
		case <-time.After(lookEvery):
		case <-late:
			return e.admit(request)
		}
	}
}
