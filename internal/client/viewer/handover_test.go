package viewer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
)

// drainOverAPause drains an edge whose stream then pauses for less than sideLag,
// and goes on at the next edge with a keyframe, on ticks of the given parity.
func drainOverAPause(t *testing.T, parity int) {
	inWorld(t, func(w *world) {
		const lastBefore, firstAfter = 2*group - 8, 2 * group
		w.run(1200 * time.Millisecond)
		w.edges[0].drainAfter = lastBefore
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[1].from, w.edges[1].parity = firstAfter, parity
			return grant, nil
		}
		w.run(time.Duration(lastBefore+1-w.live()) * frameTime)
		w.edges[0].late = group // it has nothing more before the keyframe, at which it stops
		w.run(2 * time.Second)
		if gap, pause := w.longestGap(), (firstAfter-lastBefore)*frameTime; gap > pause {
			w.t.Errorf("the picture stood for %v over a pause of %v", gap, pause)
		}
	})
}

func TestASendersPauseDuringADrainCostsOnlyThePause(t *testing.T) {
	drainOverAPause(t, 0)
}

// A change of sender changes the parity of the ticks, as crossing a split does.
func TestATakeoverDuringADrainCostsOnlyItsPause(t *testing.T) {
	if testkit.ExpectFailure(t, `the picture stood for 1\.32s over a pause of 320ms`) {
		return
	}
	drainOverAPause(t, 1)
}
