package balance

import (
	"cmp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/outlier"
)

const (
	// Viewers are moved to an edge until they would take mostBusy of its path or its processor.
	mostBusy = 0.8
	// They may have joinsShare of its joins, which are usualJoins a second if nothing limits them.
	joinsShare, usualJoins = 0.25, 250
	// An edge's audience at most doubles in a span, from leastGrowth on, so that a flaw in it shows on few.
	leastGrowth = 8
)

// Condition is what an edge knows of itself beyond its load.
type Condition struct {
	Flawed    bool    // it has just stood still, is cut off, or doors are to avoid it
	Busy      float64 // the share of its scarcest resource that its viewers want
	Joins     float64 // a second that it can afford; zero if there is no limit
	Allowance int     // the most viewers that it should have
}

// IsCutOff reports whether an edge's calls to most others fail, although their loads show that they are alive.
// It takes those loads, and whether each node that the edge calls answers.
func IsCutOff(edges []outlier.Edge, answering map[string]bool) bool {
	majority := 0
	for _, e := range edges {
		if answers, called := answering[e.Name]; answers {
			majority--
		} else if called && !e.Closed {
			majority++
		}
	}
	return majority > 0
}

// Host decides how many viewers one edge takes from others without need.
type Host struct {
	openedAt, flawedAt mono.Time // zero until it has been in service, and until it has had a flaw since
}

// Step returns signal.Health's Welcomes and Settled.
func (h *Host) Step(now mono.Time, load signal.Load, c Condition) (welcomes int, settled bool) {
	if h.openedAt == 0 && load.Closed {
		return 0, false
	}
	if h.openedAt = cmp.Or(h.openedAt, now); c.Flawed || load.Closed {
		h.flawedAt = now
	}
	if h.flawedAt != 0 && now.Sub(h.flawedAt) < CalmFor {
		return 0, false
	}
	joins := max(cmp.Or(c.Joins, usualJoins)*joinsShare*span.Seconds(), 1)
	room := min(float64(min(load.Seats, c.Allowance)-load.Viewers), joins, max(float64(load.Viewers), leastGrowth))
	if c.Busy > 0 && load.Viewers > 0 {
		room = min(room, float64(load.Viewers)*(mostBusy/c.Busy-1))
	}
	if load.Short || load.Queued {
		room = 0
	}
	return max(int(room), 0), now.Sub(h.openedAt) >= CalmFor
}
