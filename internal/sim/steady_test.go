package sim

import (
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["steady-links-narrow"] = schedule{steadyLinksNarrow, 4}
}

// steadyLinksNarrow narrows the links of some viewers whom a busy edge has been giving short ticks.
// They must fall to a layer that fits, and the others must notice nothing.
func steadyLinksNarrow(w *world) {
	top := between(w, 1_500_000, 2_500_000)
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{top / 6, top / 3, top}}, between(w, 50*time.Millisecond, 100*time.Millisecond), simnet.Path{})
	l.edges, l.doors, l.thinning = 1, 1, between(w, 35.0, 50)
	w.start(l)
	each := l.thinning * (20*l.costs.Send.Seconds() + float64(top)/7500*l.costs.Kilobyte.Seconds() + 15*l.costs.Receive.Seconds())
	crowd := w.arrive(int(0.65/each), 6*time.Second)
	time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
	narrows := func(v *watcher) bool { return v.id%4 == 1 } // no witness, since those must lose nothing
	narrowed, others, began := crowd.where(narrows), crowd.where(func(v *watcher) bool { return !narrows(v) }), now()
	for _, v := range narrowed {
		v.machine.SetPath(simnet.Path{Delay: home.Delay, Packets: 0.8 * float64(top) / (8 * media.MaxPayload), Queue: 200 * time.Millisecond})
	}
	time.Sleep(4 * time.Second)
	w.expect(narrowed, 0, "not on a layer that fits its link", func(v *watcher) bool {
		frames := v.framesIn(since(now() - freeze))
		return len(frames) == 0 || frames[len(frames)-1].layer == 2
	})
	w.neverFreeze(others, since(began))
}
