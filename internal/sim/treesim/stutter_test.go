package treesim

import (
	"testing"
	"time"
)

func TestAnEdgeThatIsOftenHeldUpDoesNotWaitForEverForASilentOrigin(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.build(shape{origins: 2, edges: 1})
		w.sendAt(w.origins[0], thin)
		w.run(3 * time.Second)
		edge, served := w.edges[0], false
		w.origins[1].kill()
		edge.kill()
		w.run(3 * time.Second)
		edge.start()
		w.every(time.Second+w.upTo(time.Second), func() {
			edge.paused = true
			w.after(300*time.Millisecond+w.upTo(200*time.Millisecond), edge.wake)
		})
		w.every(50*time.Millisecond, func() { served = served || edge.serving() })
		w.run(8 * time.Second)
		w.require(served, "it has never served")
	})
}
