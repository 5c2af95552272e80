package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["core-slows"] = schedule{coreSlows, 20}
	schedules["unsegmented-core-slows"] = schedule{unsegmentedCoreSlows, 12}
	schedules["one-layer-core-slows"] = schedule{oneLayerCoreSlows(3), 0}
	knownIssues["a-slow-core-hands-over-too-late"] = knownIssue{"one-layer-core-slows", `a seated viewer froze`, 1, 200}
	schedules["lone-core-slows"] = schedule{oneLayerCoreSlows(1), 0}
	knownIssues["a-slow-core-has-no-lower-layer-and-no-backup"] = knownIssue{"lone-core-slows", `a seated viewer froze`, 1, 20}
}

// coreSlows takes a third of the speed of a core that is as full as its edge lets it become.
func coreSlows(w *world) {
	l := twoEdges(middle, between(w, 100*time.Millisecond, 300*time.Millisecond), simnet.Path{})
	l.edges, l.doors, l.thinning = 1, 1, between(w, 25.0, 45)
	l.costs.Kilobyte *= 6 // as for a stream of 6 Mbit/s
	w.start(l)
	each := l.thinning * (17*l.costs.Send.Seconds() + 135*l.costs.Kilobyte.Seconds() + 7*l.costs.Receive.Seconds())
	w.arrive(int(between(w, 0.8, 1.0)/each), 6*time.Second)
	w.slowFullCore(w.slow)
}

// unsegmentedCoreSlows does the same to an edge that sends a thick stream packet by packet, so that late ticks save it next to nothing.
// The stream has its real size, since a late tick then outgrows a viewer's burst, and each viewer loses a packet or two a second.
func unsegmentedCoreSlows(w *world) {
	top := between(w, 4_000_000, 7_000_000)
	l := twoEdges(stream{frameRate: oneOf(w, 30, 60), bitrates: [...]int{top / 8, top * 2 / 5, top}}, between(w, 50*time.Millisecond, 100*time.Millisecond), simnet.Path{})
	l.edges, l.doors, l.thinning = 1, between(w, 0, 1), between(w, 8.0, 14)
	l.costs.Kilobyte = 5 * time.Microsecond
	w.start(l)
	each := l.thinning * (17*l.costs.Send.Seconds() + float64(top)/7500*l.costs.Kilobyte.Seconds() + 17*l.costs.Receive.Seconds())
	w.arrive(int(between(w, 0.8, 1.2)/each), 6*time.Second)
	w.slowFullCore(oneOf(w, w.slow, w.steal))
}

// oneLayerCoreSlows slows a full edge that has no lower layer to give. Any other edges have faster cores, and so have room.
func oneLayerCoreSlows(edges int) func(*world) {
	return func(w *world) {
		rate := between(w, 1_000_000, 2_000_000)
		l := twoEdges(stream{frameRate: 30, bitrates: [...]int{rate, rate, rate}}, between(w, 50*time.Millisecond, 100*time.Millisecond), simnet.Path{})
		l.edges, l.doors, l.thinning = edges, 1, between(w, 8.0, 14)
		l.costs.Kilobyte = 20 * time.Microsecond
		w.start(l)
		for _, edge := range w.edges[1:] {
			w.slow(edge, 1.3)
		}
		each := l.thinning * (17*l.costs.Send.Seconds() + float64(rate)/7500*l.costs.Kilobyte.Seconds() + 17*l.costs.Receive.Seconds())
		w.arrive(edges*int(between(w, 0.85, 0.9)/each), 6*time.Second)
		w.slowFullCore(oneOf(w, w.slow, w.steal))
	}
}

func (w *world) slowFullCore(slow func(*server, float64) (restore func())) {
	time.Sleep(between(w, 17*time.Second, 17*time.Second+groupLength))
	seated, began := w.viewers.watchingAt(now()), now()
	restore := slow(w.edges[0], 2.0/3)
	time.Sleep(between(w, 3*time.Second, 10*time.Second))
	restore()
	time.Sleep(2 * time.Second)
	w.neverFreeze(seated, since(began))
}
