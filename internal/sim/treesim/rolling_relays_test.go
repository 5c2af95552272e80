package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/tree"
)

// A new relay fetches each stream from its latest keyframe, which is many seconds old.
func TestARelayThatIsWarmTakesOverWithoutAFreeze(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.selective = true
		w.build(shape{origins: 1, relays: 2, edges: 2})
		e := stockEncoder
		e.keyInterval, e.chunks = time.Minute, 20
		for range 12 {
			w.addSender(e)
		}
		w.run(8*time.Second + w.upTo(2*time.Second))
		first, second := w.relays[0], w.relays[1]
		first.kill()
		first.start()
		for w.failure == nil && first.node.(*tree.Relay).Warming(w.now) {
			w.run(50 * time.Millisecond)
		}
		w.run(time.Duration(w.seed%8) * 300 * time.Millisecond)
		second.kill()
		w.requireFlow(4*time.Second, viewerPatience)
	})
}
