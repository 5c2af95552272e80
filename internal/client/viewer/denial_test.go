package viewer

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

func TestOneDoorsRefusalOfATokenThatHasWorkedEndsNoViewer(t *testing.T) {
	for refusals, ends := range map[int]bool{1: false, 3: false, 100: true} {
		inWorld(t, func(w *world) {
			w.run(2 * time.Second)
			working := w.door
			w.door = func(url string) (*dial.Grant, error) {
				if len(w.requests) <= 1+refusals {
					return nil, &dial.RefusedError{Status: http.StatusUnauthorized, Reason: "unauthorized"}
				}
				return working(url)
			}
			w.edges[0].dead = true
			w.run(20 * time.Second)
			if playing := w.viewer.Stats(w.now).Playing; (w.ended != nil) != ends || playing == ends || len(w.requests) > 5 {
				t.Errorf("with %d refusals: %d offers; playing: %t; ended: %v", refusals, len(w.requests), playing, w.ended)
			}
		})
	}
}

func TestAProxyThatHasLostItsRouteEndsNoViewer(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotFound, http.StatusRequestTimeout, http.StatusMisdirectedRequest} {
		inWorld(t, func(w *world) {
			w.run(2 * time.Second)
			working := w.door
			w.door = func(string) (*dial.Grant, error) { return nil, &dial.RefusedError{Status: status} }
			w.edges[0].dead = true
			w.run(time.Minute)
			w.door = working
			w.run(5 * time.Second)
			if playing := w.viewer.Stats(w.now).Playing; w.ended != nil || !playing {
				t.Errorf("after a minute of status %d: playing: %t; ended: %v", status, playing, w.ended)
			}
		})
	}
}
