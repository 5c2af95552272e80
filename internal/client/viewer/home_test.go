package viewer

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

// refusingFleet refuses at every door until the test's own, a, opens. Each refusal lists doors that the viewer has not seen.
func refusingFleet(w *world, status int, reason string, opens time.Duration) {
	openAt := w.now.Add(opens)
	w.door = func(host string) (*dial.Grant, error) {
		if w.now >= openAt && (host == "a" || reason == "not-live") {
			return w.grant(), nil
		}
		refusal := &dial.RefusedError{Status: status, Reason: reason, RetryAfter: time.Second}
		for i := range 8 {
			refusal.Doors = append(refusal.Doors, fmt.Sprintf("http://far-%d-%d", len(w.requests), i))
		}
		return nil, refusal
	}
}

func TestAViewerThatWaitsIsSeatedByItsOwnDoor(t *testing.T) {
	for reason, status := range map[string]int{"not-live": http.StatusConflict, "draining": http.StatusServiceUnavailable} {
		inWorld(t, func(w *world) {
			refusingFleet(w, status, reason, 10*time.Second)
			w.run(15 * time.Second)
			if last := w.requests[len(w.requests)-1]; last.Host != "a" || len(w.frames) == 0 {
				t.Errorf("after %s, its last offer went to %s, and it has %d frames", reason, last.Host, len(w.frames))
			}
		})
	}
}

// unsureFleet says `unavailable` at every door, until the stream starts at those that have it.
func unsureFleet(w *world, starts time.Duration, has func(host string) bool) {
	startAt := w.now.Add(starts)
	w.door = func(host string) (*dial.Grant, error) {
		if w.now >= startAt && has(host) {
			return w.grant(), nil
		}
		doors := []string{"http://x", "http://y", "http://z"}
		return nil, &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "unavailable", RetryAfter: time.Second, Doors: doors}
	}
}

func TestAViewerThatWaitsInAFleetThatMayBeSplitIsSeatedAtHomeIfItCanBe(t *testing.T) {
	for want, has := range map[string]func(string) bool{
		"a": func(string) bool { return true },
		"z": func(host string) bool { return host == "z" },
	} {
		for starts := 5 * time.Second; starts < 20*time.Second; starts += time.Second {
			inWorld(t, func(w *world) {
				unsureFleet(w, starts, has)
				w.run(starts + 12*time.Second)
				if last := w.requests[len(w.requests)-1]; last.Host != want || len(w.frames) == 0 {
					t.Errorf("after %v, its last offer went to %s and not %s, and it has %d frames", starts, last.Host, want, len(w.frames))
				}
			})
		}
	}
}
