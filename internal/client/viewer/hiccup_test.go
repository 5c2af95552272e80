package viewer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

func TestAnEdgeThatWakesBeforeTheNextHasConnectedKeepsItsViewer(t *testing.T) {
	for pause := 500 * time.Millisecond; pause <= 720*time.Millisecond; pause += 20 * time.Millisecond {
		inWorld(t, func(w *world) {
			w.run(time.Second)
			w.edges[0].unfed = true
			w.run(pause)
			w.edges[0].unfed = false
			w.run(2 * time.Second)
			if stats := w.viewer.Stats(w.now); stats.Edge != "edge-0" || stats.Sessions != 1 || len(w.left) != len(w.edges)-1 {
				t.Errorf("after %v: %+v, having left %v", pause, stats, w.left)
			}
			within(t, "frames", len(w.frames), w.live()-1, w.live())

			w.edges[0].dead = true
			w.run(time.Second)
			if ticket := w.requests[len(w.requests)-1].Query().Get("ticket"); ticket != "from-edge-0" {
				t.Errorf("after %v: it later showed the ticket %q", pause, ticket)
			}
		})
	}
}

func TestOnlyAViewerThatHasPlayedAsksAsAMover(t *testing.T) {
	inWorld(t, func(w *world) {
		w.prepare(func(e *edge) { e.dead = true })
		w.run(2 * time.Second)
		w.edges[1].dead = true
		w.run(time.Second)
		if second, third := w.requests[1].Query(), w.requests[2].Query(); second.Has("ticket") || second.Get("avoid") != "from-edge-0" || !third.Has("ticket") {
			t.Errorf("it asked with %v, and then %v", second, third)
		}
	})
}

func TestABrowserSendsNoMoreThanItsChecksToASilentEdge(t *testing.T) {
	inWorld(t, func(w *world) {
		w.viewer.config.Options = dial.Options{Browser: true}
		datagrams := 0
		w.prepare(func(e *edge) { e.up = func() bool { datagrams++; return true } })
		w.run(3 * time.Second)
		within(t, "datagrams in its second", datagrams, 16, 18)
		within(t, "frames from the next edge", len(w.frames), 1, w.live())
	})
}

func TestAViewerWaitsForItsTurnToLeaveADeadEdge(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			grant.Stagger = 900 * time.Millisecond
			return grant, nil
		}
		w.run(2 * time.Second)
		w.edges[0].dead = true
		w.run(1400 * time.Millisecond)
		within(t, "requests before its turn", len(w.requests), 1, 1)
		w.run(200 * time.Millisecond)
		within(t, "requests after it", len(w.requests), 2, 2)
	})
}
