package overload

import (
	"testing"
	"time"
)

// Joiners on jittery links are sent padding, so that none of their trains finds its link idle and is timed.
func TestACrowdWhoseTrainsArriveUntimedIsNoSilence(t *testing.T) {
	for seed := range uint64(4) {
		for _, loss := range []float64{0, 0.02, 0.1} {
			m := newModel(seed)
			m.smooth = true
			m.link = func(int) link { return link{wait: time.Duration(m.random.IntN(20)) * time.Millisecond} }
			m.seat(crowd)
			m.link = func(int) link { return link{busy: true, loss: loss} }
			m.offer((3+int(seed))*crowd, true)
			if m.run(time.Second); m.everLimited != Lossy(loss) {
				t.Errorf("seed %d: with %.0f%% lost it is held to %+v", seed, 100*loss, m.Path)
			}
		}
	}
}
