package sim

import (
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Most schedules' senders state trail=0. These run once more with senders that state nothing, as stock encoders do.
func init() {
	// These keep the limits that they have with trail=0.
	schedules["default-trail-edge-fails"] = schedule{withDefaultTrail(edgeFails), 20}
	schedules["default-trail-owner-fails"] = schedule{withDefaultTrail(migrateOwnerFails), 10}
	schedules["default-trail-tree-fails"] = schedule{withDefaultTrail(treeFails), 20}
	schedules["default-trail-origin-fails"] = schedule{withDefaultTrail(twinsOriginFails), 10}

	schedules["default-trail-takeover"] = schedule{allowingTheTrail(stockStandbyTakesOver), 20}
	addKnownIssue("a-takeover-skips-the-default-trail", withDefaultTrail(stockStandbyTakesOver), `a gap over 3s`)
	addKnownIssue("a-drain-skips-the-default-trail", withDefaultTrail(loneSendersOriginDrains), `a gap over 3s`)
	schedules["lone-senders-origin-drains"] = schedule{loneSendersOriginDrains, 5}
	schedules["default-trail-obs-origin-drains"] = schedule{withDefaultTrail(func(w *world) {
		w.sendersAreOBS = true
		loneSendersOriginDrains(w)
	}), 5}
}

// loneSendersOriginDrains has a stream's only sender publish again at another origin. Like a stock encoder, it gives no resume=.
func loneSendersOriginDrains(w *world) {
	w.startMigrating(2, func(l *layout) { l.origins, l.deaf, l.senderQuery = 2, true, "?origin=origin-1" })
	crowd, began := w.seatMixed(4), now()
	w.drain(w.origins[0])
	w.sender.leave()
	time.Sleep(300 * time.Millisecond)
	w.sender = w.publish("?origin=origin-2")
	time.Sleep(2 * resumeWithin)
	w.keepPicture(crowd, since(began), longestStall)
}

// stockStandbyTakesOver has the first of two encoders fail, or its origin. Both ignore keyframe requests. The standby states as much as the default.
func stockStandbyTakesOver(w *world) {
	w.startMigrating(2, func(l *layout) { l.origins, l.deaf, l.senderQuery = 2, true, "?origin=origin-1&priority=2" })
	time.Sleep(between(w, 0, groupLength))
	w.publish("?origin=origin-2&priority=1&trail=" + signal.DefaultTrail.String())
	crowd, began := w.seatMixed(4), now()
	oneOf(w, w.sender.machine.Kill, func() { w.silence(w.origins[0]) })()
	time.Sleep(2 * resumeWithin)
	w.keepPicture(crowd, since(began), longestStall)
}

func withDefaultTrail(play func(*world)) func(*world) {
	return func(w *world) {
		w.statesNoTrail = true
		play(w)
	}
}

// allowingTheTrail lets each gap be longer by the trail that a takeover skips, as docs/start/promises.md does.
func allowingTheTrail(play func(*world)) func(*world) {
	return withDefaultTrail(func(w *world) {
		w.skipped = signal.Trail{}.OrDefault()
		play(w)
	})
}
