package viewer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

// The second door is shown the ticket of the edge that failed, which is on its own side, so only the first says that the sides are apart.
func TestADrainAcrossASplitRepeatsNothingThoughTheFirstEdgeThereFails(t *testing.T) {
	const ahead, trails = 1000, 10 // frames, by which that side's timeline leads, and its pictures come later
	inWorld(t, func(w *world) {
		w.run(1200 * time.Millisecond)
		w.edges[0].drainAfter, w.edges[0].oneGroup = lastBeforePause, true // it plays on meanwhile
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			e, first := w.edges[len(w.edges)-1], len(w.edges) == 2
			grant.Apart, e.dead = first, first
			e.late, e.parity = trails, ahead*frameTicks
			return grant, nil
		}
		w.run(8 * time.Second)
		if len(w.edges) != 3 || w.frames[len(w.frames)-1].number < ahead {
			w.t.Fatalf("it has had %d sessions, and is at picture %d", len(w.edges), w.frames[len(w.frames)-1].number)
		}
		for i, f := range w.frames[1:] {
			if last := w.frames[i].number % ahead; f.number%ahead <= last {
				w.t.Errorf("picture %d came after picture %d", f.number%ahead, last)
			}
		}
	})
}
