package viewer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

// In each case an offer is on its way when a draining edge sends a keyframe that lies after the offer's cursor.
// The next edge would start at that keyframe too, and stamp it as live.
func TestNothingIsShownThatAnOfferUnderWayAsksFor(t *testing.T) {
	unanswered := func(string) (*dial.Grant, error) { return nil, nil }
	for name, prepare := range map[string]func(w *world){
		"the edge was silent, and wakes to drain": func(w *world) {
			w.run(800 * time.Millisecond)
			w.edges[0].unfed, w.door = true, unanswered
			w.run(watchdog + 2*oneWay)
			w.edges[0].unfed, w.edges[0].drainAfter = false, w.live()+12
		},
		"nothing had come on the line yet": func(w *world) {
			w.run(3 * oneWay)
			w.viewer.resumeAfter(w.now) // as when another line tells of the drain
			w.door, w.edges[0].drainAfter = unanswered, 12
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				prepare(w)
				shown := len(w.frames)
				w.run(400 * time.Millisecond)
				within(w.t, "frames", len(w.frames), shown, shown)
				if !w.viewer.current.tracks[0].handOver.set {
					w.t.Error("the draining edge sent nothing")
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
