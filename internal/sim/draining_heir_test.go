package sim

import "time"

func init() { schedules["migrate-to-an-heir-that-drains"] = schedule{migrateToAnHeirThatDrains, 10} }

// migrateToAnHeirThatDrains drains an empty edge while a session is on its way back to it. There is no third edge.
func migrateToAnHeirThatDrains(w *world) {
	w.startMigrating(2, func(l *layout) { l.stream.frameRate = 25 })
	interim, heir := w.edges[0], w.edges[1]
	crowd, began := w.seatOn(interim, between(w, 1, 6)), now()
	w.drain(interim)()
	time.Sleep(4 * time.Second)
	w.drain(heir)()
	for until := now() + resumeWithin; ; time.Sleep(20 * time.Microsecond) {
		if viewers, _ := interim.node.Audience(); viewers < len(crowd) {
			break
		} else if now() > until {
			w.failf("no session went back to %s", heir.name)
			return
		}
	}
	w.drain(heir)
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)
}
