package sim

import "time"

func init() {
	schedules["origins-drain-in-turn"] = schedule{originsDrainInTurn, 6}
	schedules["drain-at-a-change-of-origin"] = schedule{edgeDrainsAtAChangeOfOrigin, 10}
}

// edgeDrainsAtAChangeOfOrigin has viewers move by a second session while a standby has only its sound on air. They must not miss its first keyframe.
func edgeDrainsAtAChangeOfOrigin(w *world) {
	w.startMigrating(3, func(l *layout) {
		l.origins, l.deaf, l.noMigration, l.senderQuery = 2, true, true, "?origin=origin-1&priority=1"
	})
	crowd := w.seat(3, 1)
	w.awaitKeyframe(crowd[0])
	w.publish("?origin=origin-2&priority=0")
	time.Sleep(5 * time.Second)
	w.awaitKeyframe(crowd[0])
	time.Sleep(500 * time.Millisecond)
	began := now()
	w.drain(w.origins[0])
	w.sender.leave()
	time.Sleep(between(w, 200*time.Millisecond, 1500*time.Millisecond))
	w.drain(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd, began, groupLength+time.Second, forever)
}

// originsDrainInTurn drains the sender's next origin as soon as the first is back.
func originsDrainInTurn(w *world) {
	crowd, began := w.startForUpgrade(func(l *layout) { l.relays, l.doors, l.senderQuery = 0, 0, "?origin=origin-1" }), now()
	w.drain(w.origins[0])()
	time.Sleep(100 * time.Millisecond)
	w.drain(w.origins[1])
	time.Sleep(3 * time.Second)
	w.keepPicture(crowd, since(began), upgradeGap)
}
