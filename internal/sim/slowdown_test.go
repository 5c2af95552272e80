package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() { schedules["core-slows"] = schedule{coreSlows, 0} }

// coreSlows takes a third of the speed of a core that is as full as its edge lets it become.
func coreSlows(w *world) {
	l := twoEdges(middle, between(w, 100*time.Millisecond, 300*time.Millisecond), simnet.Path{})
	l.edges, l.doors, l.thinning = 1, 1, between(w, 25.0, 45)
	l.costs.Kilobyte *= 6 // as for a stream of 6 Mbit/s
	w.start(l)
	each := l.thinning * (17*l.costs.Send.Seconds() + 135*l.costs.Kilobyte.Seconds() + 7*l.costs.Receive.Seconds())
	w.arrive(int(between(w, 0.8, 1.0)/each), 6*time.Second)
	time.Sleep(between(w, 17*time.Second, 17*time.Second+groupLength))
	seated, began := w.viewers.watchingAt(now()), now()
	restore := w.slow(w.edges[0], 2.0/3)
	time.Sleep(between(w, 3*time.Second, 10*time.Second))
	restore()
	time.Sleep(2 * time.Second)
	w.neverFreeze(seated, since(began))
}
