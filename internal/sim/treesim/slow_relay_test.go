package treesim

import (
	"testing"
	"time"
)

// slowdowns take about half of a relay's time, or of the bandwidth that its children need.
var slowdowns = map[string]func(w *world, relay *host){
	"stutters": func(w *world, relay *host) {
		period := 10*time.Millisecond + w.upTo(800*time.Millisecond)
		w.every(period, func() {
			relay.paused = true
			w.after(period/2, relay.wake)
		})
	},
	"narrows": func(w *world, relay *host) {
		children := 0
		for _, edge := range w.edges {
			if w.bothRelays || edge.feeder() == relay {
				children++
			}
		}
		limit([]*host{relay}, float64(children)*(0.4+0.2*w.random.Float64()), 20*time.Millisecond+w.upTo(time.Second))
	},
}

func TestTheStandbyMasksASlowRelay(t *testing.T) {
	for name, slow := range slowdowns {
		for mode, worst := range map[string]time.Duration{"on demand": 350 * time.Millisecond, "both": 100 * time.Millisecond} {
			t.Run(name+" "+mode, func(t *testing.T) {
				eachSeed(t, 8, func(w *world) {
					w.delay, w.bothRelays = everywhere(time.Millisecond+w.upTo(20*time.Millisecond)), mode == "both"
					w.playing(shape{origins: 1, relays: 2, edges: 7}, heavy)
					slow(w, w.edges[0].feeder())
					got := w.measure(4 * time.Second)
					w.require(got.missed == 0 && got.lag <= worst, "%d frames were missed, and an edge ran %v behind live", got.missed, got.lag)
				})
			})
		}
	}
}
