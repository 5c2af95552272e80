package viewer

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
)

// holdsTheFirst is a driver whose first offer is answered late.
type holdsTheFirst struct {
	*world
	held time.Duration
}

func (h holdsTheFirst) Request(now mono.Time, target, offer string, done func(mono.Time, *dial.Grant, error)) {
	if len(h.requests) > 0 {
		h.world.Request(now, target, offer, done)
		return
	}
	h.world.Request(now, target, offer, func(now mono.Time, grant *dial.Grant, err error) {
		h.at(now.Add(h.held), func(now mono.Time) { done(now, grant, err) })
	})
}

func TestAViewerThatDoesNotWaitIsNotEndedWhileItsFirstOfferIsInLine(t *testing.T) {
	full := &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: string(signal.Full), RetryAfter: time.Second}
	for name, first := range map[string]struct {
		held    time.Duration
		refused bool
		endsBy  time.Duration // zero if the viewer plays
	}{
		"granted soon":    {held: 600 * time.Millisecond},
		"granted at last": {held: signal.LongestInLine},
		"refused at once": {refused: true, endsBy: 100 * time.Millisecond},
		"refused in line": {held: time.Second, refused: true, endsBy: 1100 * time.Millisecond},
		"at a hung door":  {held: RequestTimeout, refused: true, endsBy: 2100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.viewer.config.Patient, w.viewer.driver = false, holdsTheFirst{w, first.held}
				w.door = func(string) (*dial.Grant, error) {
					if len(w.requests) == 1 && !first.refused {
						return w.grant(), nil
					}
					return nil, full
				}
				if first.refused {
					if w.run(first.endsBy); !errors.Is(w.ended, full) {
						t.Errorf("after %v it has ended with %v", first.endsBy, w.ended)
					}
				} else if w.run(5 * time.Second); w.ended != nil || len(w.frames) == 0 {
					t.Errorf("it has had %d frames, and ended with %v", len(w.frames), w.ended)
				}
			})
		})
	}
}

func TestABusyDoorBehindTheOnlyAddressEndsNoViewerWhoseFirstOfferIsInLine(t *testing.T) {
	inWorld(t, func(w *world) {
		w.viewer.config.Patient, w.viewer.driver = false, holdsTheFirst{w, time.Second}
		w.viewer.doors.All = w.viewer.doors.All[:1]
		w.door = func(string) (*dial.Grant, error) {
			if len(w.requests) == 1 {
				return w.grant(), nil
			}
			return nil, &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: string(signal.Unavailable), RetryAfter: time.Second}
		}
		if w.run(5 * time.Second); w.ended != nil || len(w.frames) == 0 {
			t.Errorf("it has had %d frames, and ended with %v", len(w.frames), w.ended)
		}
	})
}

func TestTimeInLineIsNotTakenForALongPath(t *testing.T) {
	const took = 1500 * time.Millisecond
	for held, wait := range map[time.Duration]time.Duration{took: connectSilence, 0: firstAnswer + longestTrips} {
		inWorld(t, func(w *world) {
			w.viewer.driver = holdsTheFirst{w, took}
			w.door = func(string) (*dial.Grant, error) {
				if len(w.requests) > 1 {
					return nil, errors.New("connection reset")
				}
				grant := w.grant()
				grant.Held, w.edges[0].dead = held, true
				return grant, nil
			}
			if w.run(took + wait); len(w.left) != 0 {
				t.Errorf("held for %v, it left the edge in under %v", held, wait)
			}
			if w.run(4 * oneWay); len(w.left) != 1 {
				t.Errorf("held for %v, it waited for the edge for over %v", held, wait)
			}
		})
	}
}
