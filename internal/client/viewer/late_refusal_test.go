package viewer

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
)

// slowDoors keeps offers for the test to answer, and notes what the viewer reports.
type slowDoors struct {
	*world
	answers  []func(mono.Time, *dial.Grant, error)
	reported []error
}

func (d *slowDoors) Request(_ mono.Time, _, _ string, done func(mono.Time, *dial.Grant, error)) {
	d.answers = append(d.answers, done)
}

func (d *slowDoors) Failed(_ mono.Time, err error) { d.reported = append(d.reported, err) }

func TestARefusalThatComesAfterTheEdgeWokeIsToldUntilThereIsAPicture(t *testing.T) {
	for _, picture := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.prepare(func(e *edge) { e.late = 1000 }) // so it sends only heartbeats
			w.run(500 * time.Millisecond)
			doors, e := &slowDoors{world: w}, w.edges[0]
			w.viewer.driver, w.viewer.observer, e.unfed = doors, doors, true
			w.run(watchdog + heartbeat)
			if e.unfed = false; picture {
				e.late = 0
			}
			w.run(heartbeat)
			if len(doors.answers) == 0 || w.viewer.policy.Searching() {
				t.Fatal("no search was called off")
			}
			var full error = &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "full"}
			doors.answers[0](w.now, nil, full)
			if slices.Contains(doors.reported, full) == picture || w.ended != nil {
				t.Errorf("after %d frames it reported %v, and ended with %v", len(w.frames), doors.reported, w.ended)
			}
		})
	}
}
