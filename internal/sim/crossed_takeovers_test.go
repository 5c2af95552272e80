package sim

import "time"

func init() {
	schedules["migrate-across-a-brief-split"] = schedule{edgesTakeEachOtherOver, 12}
	schedules["hand-over-through-a-stall"] = schedule{fleetStallsInADrain, 20}
}

// fleetStallsInADrain lets the heirs' terms run out between their seating of a session and its first tick.
func fleetStallsInADrain(w *world) {
	w.startMigrating(3)
	crowd := w.seatOn(w.edges[0], 24)
	w.drain(w.edges[0])
	time.Sleep(between(w, 30*time.Millisecond, 300*time.Millisecond))
	var resumes []func()
	for _, s := range w.servers() {
		resumes = append(resumes, w.pause(s))
	}
	time.Sleep(400 * time.Millisecond)
	for _, resume := range resumes {
		resume()
	}
	time.Sleep(resumeWithin)
	w.expect(crowd, 0, "was lost in a stall", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// edgesTakeEachOtherOver halves a fleet that has more arbiters than a panel holds, so edges on both sides can win pacts.
// An heir may then have to wait for a lease in its very first tick.
func edgesTakeEachOtherOver(w *world) {
	w.startMigrating(4, func(l *layout) { l.origins, l.relays = 3, 3 })
	var crowd audience
	for _, edge := range w.edges {
		crowd = append(crowd, w.seatOn(edge, 6)...)
	}
	heal := w.divide([]*server{w.edges[1], w.edges[2], oneOf(w, w.origins...), w.relays[1], oneOf(w, w.relays[0], w.relays[2])})
	time.Sleep(between(w, 550*time.Millisecond, 750*time.Millisecond))
	heal()
	time.Sleep(2 * resumeWithin)
	w.expect(crowd, 0, "was lost in a brief split", func(v *watcher) bool { return !v.watchesAt(now()) })
}
