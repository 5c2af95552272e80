package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/ops/status"
)

func TestRelaysThatDidNotCarryAStreamFetchWhatTheirNewChildMissed(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := lively
		e.keyInterval = pick(w, []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second})
		w.selective, w.delay = true, everywhere(time.Millisecond+w.upTo(40*time.Millisecond))
		w.playing(shape{origins: 2, relays: 4 + w.random.IntN(4), edges: 1}, e)
		w.requireFed(edgePatience)
		first, second := w.edges[0].feeder(), w.edges[0].parentIn(status.Standby)
		first.kill()
		second.kill()
		w.requireFlow(3*time.Second, 1300*time.Millisecond)
	})
}

// The edge takes 65,000 chunks a second, as 100 streams of 6 Mbit/s are.
func TestABusyNodeLosesNoFrameWhenItsRelayDies(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		thick := encoding{interval: time.Second / 25, keyInterval: time.Second, layers: 1, chunks: 25, chunkSize: truthSize}
		w.delay = everywhere(2 * time.Millisecond)
		w.playing(shape{origins: 1, relays: 2, edges: 1}, slices.Repeat([]encoding{thick}, 100)...)
		w.requireFed(edgePatience)
		w.edges[0].feeder().kill()
		w.requireFlow(4*time.Second, time.Second)
	})
}
