package edge

import (
	"errors"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// longestInLine leaves a newcomer the time that its join takes, of the 3 s that it is promised.
	longestInLine = 1400 * time.Millisecond
	// The first in line looks for room this often.
	lookEvery = 10 * time.Millisecond
)

var errRush = shortages[signal.Rush]

// line holds newcomers' offers back while the edge finds out whether its path carries them.
// It seats them as feedback shows room, so a crowd at a path that is wide enough is not refused.
type line struct {
	length atomic.Int64
	first  chan struct{} // the first in line has filled it, and the others wait for it in order
}

// mayWait reports whether the line has a place for another newcomer.
func (e *Edge) mayWait() bool {
	return int(e.line.length.Load()) < min(e.control.decided().Coming(), e.seats-e.roster.len())
}

// admitInTurn admits a viewer, or if it is part of a rush, has it wait for room.
func (e *Edge) admitInTurn(request signal.WatchRequest) (grant signal.Grant, err error) {
	if e.line.length.Load() == 0 || request.Moved || request.Replaces != "" || !e.mayWait() {
		if grant, err = e.admit(request); request.Moved || !errors.Is(err, errRush) || !e.mayWait() {
			return grant, err
		}
	}
	e.line.length.Add(1)
	defer e.line.length.Add(-1)
	late := time.After(longestInLine)
	select {
	case e.line.first <- struct{}{}:
		defer func() { <-e.line.first }()
	case <-late:
		return e.admit(request)
	}
	for {
		if grant, err = e.admit(request); !errors.Is(err, errRush) || e.control.decided().Coming() == 0 {
			return grant, err
		}
		select {
		case <-time.After(lookEvery):
		case <-late:
			return grant, err
		}
	}
}
