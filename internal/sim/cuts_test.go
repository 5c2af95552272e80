package sim

import (
	"net/netip"
	"time"
)

func init() {
	schedules["lone-restart"] = schedule{loneRestart(false), 3}
	schedules["lone-restart-rejects"] = schedule{loneRestart(true), 3}
	schedules["three-sides-drain"] = schedule{threeSidesDrain(8*time.Second, 9*time.Second), 10}
	schedules["three-sides-drain-soon"] = schedule{threeSidesDrain(800*time.Millisecond, 1500*time.Millisecond), 30}
}

// loneRestart restarts a node that is origin and edge, while it is cut off from all others.
func loneRestart(rejects bool) func(*world) {
	return func(w *world) {
		l, _ := w.smallLayout(seats, 1)
		l.origins, l.senderQuery, w.network.Rejects = 2, "?origin=origin-1", rejects
		w.start(l)
		time.Sleep(2 * time.Second)
		lone := w.origins[1:]
		w.divide(lone)
		lone[0].role = "origin,edge"
		w.kill(lone[0])()
		time.Sleep(between(w, 4*time.Second, 10*time.Second))
		newcomer := w.arrive(1, 0)
		newcomer[0].given = lone
		time.Sleep(startWithin)
		w.expect(newcomer, 0, "given no reason", func(v *watcher) bool { return len(v.setbacks) == 0 })
		w.expect(newcomer, 0, "told that the stream is not live", toldNotLive)
	}
}

// threeSidesDrain cuts a fleet in three, with a sender of the same camera on each side, and drains an edge some time later.
func threeSidesDrain(soonest, latest time.Duration) func(*world) {
	return func(w *world) {
		l, _ := w.smallLayout(seats, 3)
		l.origins, l.relays, l.seats, l.deaf, l.thinning, l.senderQuery = 3, 0, 20, true, 1, "?origin=origin-1&priority=3"
		l.group, l.viewerPath.Delay, l.viewerPath.Loss = groupLength, between(w, 5*time.Millisecond, 60*time.Millisecond), 0
		l.stream.frameRate = 25
		w.start(l)
		w.publish("?origin=origin-2&priority=2")
		time.Sleep(between(w, 0, l.group))
		w.layout.senderDelay = between(w, 100*time.Millisecond, 200*time.Millisecond)
		w.publish("?origin=origin-3&priority=1")
		time.Sleep(5 * time.Second)
		crowd := w.seat(6, 1)
		w.divide([]*server{w.origins[1], w.edges[1], w.origins[2], w.edges[2]})
		for _, addr := range []netip.Addr{w.origins[2].addr, w.edges[2].addr} {
			w.side[addr] = 3
		}
		time.Sleep(between(w, soonest, latest))
		edge := w.edges[1]
		w.drain(edge)
		time.Sleep(8 * time.Second)
		w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
		w.expectNoOverlap(crowd)
	}
}
