package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// In these schedules an edge asks viewers to move although it could keep them.

func init() {
	schedules["new-edge-without-a-door"] = schedule{newEdgeWithoutADoor, 4}
	schedules["new-edge-with-rare-keyframes"] = schedule{newEdgeWithRareKeyframes, 4}
}

// newEdgeWithoutADoor has the doors out of reach as viewers are due to move. Those who have been asked play on, and the rest are not asked.
func newEdgeWithoutADoor(w *world) {
	crowd, began := w.seatBeforeNewEdges(2, 1, 36, func(l *layout) { l.sound = *oneSeed%2 == 0 }), now()
	time.Sleep(between(w, 12*time.Second, 23*time.Second))
	w.step("viewers reach no door")
	w.network.Lost = func(from, to *simnet.Machine) bool {
		return w.watching[from.Addr()] && !slices.ContainsFunc(w.edges, func(e *server) bool { return e.machine == to })
	}
	time.Sleep(between(w, 15*time.Second, 25*time.Second))
	w.network.Lost = nil
	time.Sleep(60 * time.Second)
	w.keepPicture(crowd, since(began), groupLength)
	w.expect(crowd, 0.4, "froze", func(v *watcher) bool { return v.longestGap(since(began)).length() > freeze })
	w.expectSeats(crowd, w.edges, 7, 17) // nobody moves for a difference that chance could make
}

// newEdgeWithRareKeyframes has a sender that ignores requests, and whose groups outlast a drain's patience.
func newEdgeWithRareKeyframes(w *world) {
	crowd, began := w.seatBeforeNewEdges(1, 1, 12, func(l *layout) { l.deaf, l.group = true, between(w, 13*time.Second, 20*time.Second) }), now()
	time.Sleep(150 * time.Second)
	w.keepPicture(crowd, since(began), freeze)
	w.expectSeats(crowd, w.edges, 3, 9)
}
