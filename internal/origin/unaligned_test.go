package origin

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// A browser may start its top layer later, with a keyframe on that layer alone.
func TestALayerThatBeginsAloneIsTiedToTheOthersByOneRequest(t *testing.T) {
	for _, obeys := range []bool{true, false} {
		r := newRig(t, 180, 720)
		r.keyEvery, r.obeys, r.layers[1].stopped = 100_000, obeys, true
		r.run(10 * time.Second)
		r.layers[1].stopped, r.layers[1].keyAsked = false, true
		r.ridFrames = r.instant + 45
		r.run(6 * time.Second)
		skew := r.frames[1][len(r.frames[1])-1].Skew.Duration()
		warned := slices.ContainsFunc(r.sender.snapshot.Load().Warnings, func(w Warning) bool { return w.Problem == UnalignedLayers })
		if obeys && (skew != 0 || warned) || !obeys && (skew < signal.DefaultTrail || !warned) {
			t.Errorf("obeys requests: %v; the skew is %v, and warned: %v", obeys, skew, warned)
		}
	}
}
