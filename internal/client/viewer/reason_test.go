package viewer

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
)

// listener is a world that notes the viewer's own reasons.
type listener struct {
	*world
	reasons []string
	last    time.Duration
}

func (w *world) listen() *listener {
	l := &listener{world: w}
	w.viewer.observer = l
	return l
}

func (l *listener) Failed(now mono.Time, err error) {
	if refusal, ok := errors.AsType[*dial.RefusedError](err); ok && refusal.Status == 0 {
		l.reasons, l.last = append(l.reasons, refusal.Reason), now.Sub(mono.Start)
	}
}

func (l *listener) heard(reasons ...string) {
	l.t.Helper()
	if !slices.Equal(l.reasons, reasons) || l.last >= 3*time.Second {
		l.t.Errorf("said %v after %v, want %v", l.reasons, l.last, reasons)
	}
}

func TestDoorsThatCannotSpeakAreNamedInTime(t *testing.T) {
	for name, c := range map[string]struct {
		failure error
		want    []string
	}{
		"silent":   {nil, []string{dial.DoorBusy}},
		"closing":  {errors.New("connection reset"), []string{dial.DoorBusy}},
		"refusing": {&dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "full", RetryAfter: 6 * time.Second}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				l := w.listen()
				w.door = func(string) (*dial.Grant, error) { return nil, c.failure }
				w.run(5 * time.Second)
				l.heard(c.want...)
			})
		})
	}
}

func TestEdgesThatCannotBeReachedAreNamedInTime(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.listen()
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[len(w.edges)-1].dead = true
			return grant, nil
		}
		w.run(10 * time.Second)
		l.heard(dial.NoConnection)
	})
}

func TestARefusalOfTheNextSessionDoesNotEndOneThatWakes(t *testing.T) {
	for silence, ends := range map[time.Duration]bool{time.Second: false, 4 * time.Second: false, time.Minute: true} {
		inWorld(t, func(w *world) {
			w.run(2 * time.Second)
			w.door = func(string) (*dial.Grant, error) { return nil, &dial.RefusedError{Status: http.StatusUnauthorized} }
			w.edges[0].unfed = true
			w.run(silence)
			w.edges[0].unfed = false
			w.run(2 * time.Second)
			if playing := w.viewer.Stats(w.now).Playing; (w.ended != nil) != ends || playing == ends || len(w.requests) != 2 {
				t.Errorf("after %v of silence: %d offers; playing: %t; ended: %v", silence, len(w.requests), playing, w.ended)
			}
		})
	}
}

func TestALinkThatIsTooThinIsNamedInTime(t *testing.T) {
	const arrives = 25 * 11 * 8 // bit/s: the first packet of each frame
	for name, c := range map[string]struct {
		minBitrate int
		whole      bool
		want       []string
	}{
		"thin":                      {10 * arrives, false, []string{dial.LinkTooThin}},
		"wide enough, but lossy":    {arrives, false, []string{dial.PacketLoss}},
		"thin, yet with a picture":  {10 * arrives, true, nil},
		"another server's, no rate": {0, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				l := w.listen()
				w.door = func(string) (*dial.Grant, error) {
					grant := w.grant()
					grant.MinBitrate = c.minBitrate
					w.edges[0].lose = func(number uint16) bool {
						clear(w.edges[0].sent) // nor does a repair get through
						return !c.whole && number%2 == 0
					}
					return grant, nil
				}
				w.run(5 * time.Second)
				l.heard(c.want...)
			})
		})
	}
}

func TestALinkIsNotBlamedForAGroupThatTheViewerSkipsItself(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.listen()
		w.run(1200 * time.Millisecond)
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			grant.MinBitrate = 100_000                                                   // keyframes included, so more than the deltas take
			w.edges[1].from, w.edges[1].exactly, w.edges[1].oneGroup = group, true, true // a keyframe that it has had
			return grant, nil
		}
		w.edges[0].dead = true
		w.run(5 * time.Second)
		l.heard()
	})
}

func TestADoorThatRefusedAndThenFallsSilentIsNamedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.listen()
		w.door = func(string) (*dial.Grant, error) {
			if len(w.requests) > 1 {
				return nil, nil
			}
			return nil, &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "full", RetryAfter: 2 * time.Second}
		}
		w.run(7 * time.Second)
		l.last -= w.requests[1].at.Sub(mono.Start)
		l.heard(dial.DoorBusy)
	})
}
