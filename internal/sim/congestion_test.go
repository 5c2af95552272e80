package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules fill the network between the nodes for some seconds. Every call is late, so every edge suspects the others.

func init() {
	schedules["congested-fleet"] = schedule{func(w *world) { fleetIsCongested(w, false) }, 6}
	schedules["congested-fleet-loses-a-zone"] = schedule{func(w *world) { fleetIsCongested(w, true) }, 6}
}

// congest delays and loses what passes between the nodes.
func (w *world) congest(delay time.Duration, loss float64) (relieve func()) {
	w.step("the nodes' packets are %v late, and %.0f%% are lost", delay, 100*loss)
	w.network.Distance = func(from, to *simnet.Machine) (time.Duration, float64) {
		usualDelay, usualLoss := w.distance(from, to)
		if from.Addr().As4()[0] != nodeNetwork || to.Addr().As4()[0] != nodeNetwork {
			return usualDelay, usualLoss
		}
		return usualDelay + delay, usualLoss + loss
	}
	var mends []func()
	for _, s := range w.servers() {
		if !s.down {
			mends = append(mends, w.fail(s, "is congested", func() { w.network.Distance = w.distance }))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// fleetIsCongested may cost every viewer its picture for a time, but none its session.
func fleetIsCongested(w *world, losesZone bool) {
	w.startZones()
	crowd := slices.Concat(w.seatIn(1, 9), w.seatIn(2, 9))
	if losesZone {
		w.loseZone(1)
	}
	relieve := w.congest(between(w, 100*time.Millisecond, 900*time.Millisecond), oneOf(w, 0, 0.05, 0.2))
	time.Sleep(between(w, time.Second, 8*time.Second))
	relieve()
	time.Sleep(12 * time.Second)
	w.expect(crowd.where(isStock), 0, "a stock player has no picture after the congestion", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(crowd, 0, "no picture after the congestion", func(v *watcher) bool { return !v.watchesAt(now()) })
}
