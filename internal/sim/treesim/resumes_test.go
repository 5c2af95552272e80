package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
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

// A busy machine's hiccup looks like a queue on the link, and is remembered as one.
func TestABusyNodeCatchesUpAtARelayWhoseLinkHasLatelyHadAQueue(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		thick := encoding{interval: time.Second / 25, keyInterval: time.Second, layers: 1, chunks: 25, chunkSize: truthSize}
		w.delay = everywhere(time.Millisecond/10 + w.upTo(time.Millisecond))
		w.playing(shape{origins: 1, relays: 2, edges: 1}, slices.Repeat([]encoding{thick}, 80+w.random.IntN(40))...)
		edge := w.edges[0]
		feeder, standby := edge.feeder(), edge.parentIn(status.Standby)
		w.path(edge, standby).down.Set(link.Settings{Delay: 180 * time.Millisecond})
		w.run(400 * time.Millisecond)
		w.impair(edge, standby, link.Settings{})
		w.run(time.Second)
		w.impair(feeder, w.origins[0], link.Settings{Cut: link.Both})
		w.requireFlow(3*time.Second, 1500*time.Millisecond)
	})
}

func TestAPackagerSkipsNothingThatItsRelayStillHas(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		e := lively
		e.keyInterval = 500 * time.Millisecond
		w.build(shape{origins: 1, relays: 2, edges: 1})
		w.edges[0].seatless = true
		w.addSender(e)
		w.run(5 * time.Second)
		w.edges[0].paused = true
		w.after(1800*time.Millisecond+w.upTo(400*time.Millisecond), w.edges[0].wake)
		w.requireFlow(5*time.Second, 3*time.Second)
	})
}
