package viewer

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

// In each case an offer is on its way when a draining edge sends a keyframe that lies after the offer's cursor.
// The next edge would start at that keyframe too, and stamp it as live. So the viewer shows it only if it passes that offer's session up.
func TestNothingIsShownThatAnOfferUnderWayAsksFor(t *testing.T) {
	const held = 500 * time.Millisecond
	wakesToDrain := func(silentFrom time.Duration) func(w *world) {
		return func(w *world) {
			w.run(silentFrom)
			w.edges[0].unfed, w.viewer.driver = true, busyDoor{w, held}
			w.run(watchdog + 2*oneWay)
			w.edges[0].unfed, w.edges[0].drainAfter = false, w.live()+12
		}
	}
	for name, c := range map[string]struct {
		prepare func(w *world)
		playsOn bool
	}{
		"the edge was silent, and wakes to drain":    {prepare: wakesToDrain(1100 * time.Millisecond)},
		"it wakes with that keyframe in its backlog": {prepare: wakesToDrain(800 * time.Millisecond), playsOn: true},
		"nothing had come on the line yet": {playsOn: true, prepare: func(w *world) {
			w.run(3 * oneWay)
			w.viewer.current.handOverAt = w.now // as when another line tells of the drain
			w.viewer.driver, w.edges[0].unfed = busyDoor{w, held}, true
			for len(w.requests) == 1 || !w.viewer.current.connected {
				w.run(oneWay)
			}
			w.edges[0].unfed, w.edges[0].drainAfter = false, 12
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c.prepare(w)
				shown, old := len(w.frames), w.viewer.current
				if w.run(400 * time.Millisecond); !old.tracks[0].handOver.set {
					w.t.Error("the draining edge sent nothing")
				}
				if playsOn := len(w.frames) > shown; playsOn != c.playsOn || slices.Contains(w.left, "edge-0") == playsOn {
					w.t.Errorf("it has shown %d more frames, and left %v", len(w.frames)-shown, w.left)
				}
				if w.run(held); slices.Contains(w.left, "edge-1") != c.playsOn {
					w.t.Errorf("after that offer's answer it has left %v", w.left)
				}
			})
		})
	}
}

// The draining edge has told the viewer to move, and its backup takes the session over without hearing of that.
func TestABackupThatPlaysPastADrainShowsNothingThatTheNextEdgeSends(t *testing.T) {
	for _, granted := range []bool{true, false} {
		inWorld(t, func(w *world) {
			w.run(time.Second)
			w.door = func(string) (*dial.Grant, error) {
				if !granted {
					return nil, nil
				}
				grant := w.grant()
				w.edges[len(w.edges)-1].slowKeys = 900 * time.Millisecond
				return grant, nil
			}
			cursor := w.live() + 5
			w.edges[0].drainAfter = cursor
			w.run(160 * time.Millisecond)
			w.edges[0].drainAfter = 0
			w.run(800 * time.Millisecond)
			if last := w.frames[len(w.frames)-1].number; granted {
				within(w.t, "last frame before the next session", last, cursor, cursor)
			} else {
				within(w.t, "last frame at the backup", last, w.live()-2, w.live())
			}
			w.run(3 * time.Second)
			within(w.t, "last frame", w.frames[len(w.frames)-1].number, w.live()-2, w.live())
		})
	}
}

func TestASilenceThatPassedCostsALaterDrainNoFrame(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		w.edges[0].unfed = true
		w.run(watchdog - oneWay)
		w.edges[0].unfed = false
		w.run(time.Second)
		w.door, w.edges[0].drainAfter = func(string) (*dial.Grant, error) { return nil, nil }, w.live()+12
		w.run(400 * time.Millisecond)
		within(w.t, "frames", len(w.frames), w.live()-1, w.live())
	})
}
