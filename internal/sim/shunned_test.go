package sim

import "time"

func init() {
	schedules["only-room-was-out-of-reach"] = schedule{onlyRoomWasOutOfReach, 20}
}

// onlyRoomWasOutOfReach cuts an edge from its viewers for a few seconds. The other edge has seats for only some of them.
func onlyRoomWasOutOfReach(w *world) {
	w.startMigrating(2, withoutLowerLayers(10), func(l *layout) { l.deaf = false })
	w.seatCalmly(20)
	heal := w.cut(w.edges[0], toViewers)
	time.Sleep(between(w, 3*time.Second, 4*time.Second))
	heal()
	time.Sleep(15 * time.Second)
}
