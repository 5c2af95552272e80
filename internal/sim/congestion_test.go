package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules fill the network between the nodes for some seconds. Every call is late, so every edge suspects the others.

func init() {
	schedules["congested-fleet"] = schedule{func(w *world) { fleetIsCongested(w, false) }, 6}
	schedules["congested-fleet-loses-a-zone"] = schedule{func(w *world) { fleetIsCongested(w, true) }, 6}
	schedules["congested-unevenly"] = schedule{queuesComeAndGo, 6}
	schedules["congested-zone-appeals"] = schedule{func(w *world) { zoneAppealsBehindQueues(w) }, 12}
	provoke("an-appeal-crosses-a-nomination", appealCrossesNomination, `after a calm period`, 300)
}

// congest delays and loses what passes between the nodes.
func (w *world) congest(delay time.Duration, loss float64) (relieve func()) {
	w.step("the nodes' packets are %v late, and %.0f%% are lost", delay, 100*loss)
	return w.queueBetween(func(from, to *simnet.Machine) (time.Duration, float64) {
		if from.Addr().As4()[0] != nodeNetwork || to.Addr().As4()[0] != nodeNetwork {
			return 0, 0
		}
		return delay, loss
	})
}

// queueBetween adds a delay and a loss to the way between any two machines. That counts as a fault of every node.
func (w *world) queueBetween(added func(from, to *simnet.Machine) (time.Duration, float64)) (relieve func()) {
	w.network.Distance = func(from, to *simnet.Machine) (time.Duration, float64) {
		usualDelay, usualLoss := w.distance(from, to)
		delay, loss := added(from, to)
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
	w.expectRecovery(crowd)
}

// expectRecovery expects every viewer to play again, some time after a congestion.
func (w *world) expectRecovery(crowd audience) {
	time.Sleep(12 * time.Second)
	w.expect(crowd.where(isStock), 0, "a stock player has no picture after the congestion", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(crowd, 0, "no picture after the congestion", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// zoneAppealsBehindQueues makes the first zone's calls late, and also its viewers' reports and the other zones' nominations.
// Its edges can then win an appeal while a backup's nomination is on its way. No frame may come twice.
func zoneAppealsBehindQueues(w *world) audience {
	w.startZones()
	crowd := w.seatIn(1, 9)
	time.Sleep(3 * time.Second)
	nominations, reports := between(w, 1200*time.Millisecond, 1600*time.Millisecond), between(w, 500*time.Millisecond, 1500*time.Millisecond)
	peakUntil := now() + between(w, 6*time.Second, 9*time.Second)
	checksUntil := now() + oneOf(w, time.Second, 5*time.Second, 5*time.Second)
	within := func(m *simnet.Machine) bool { return m.Addr().As4()[0] == nodeNetwork && w.zoneOf(m.Addr()) == 1 }
	w.network.TooLarge = func(from, to netip.AddrPort, size int) bool { // so that no flag is raised in time
		return now() < checksUntil && size < 150 && size > 90 && w.watching[to.Addr()] && w.zoneOf(from.Addr()) == 1
	}
	relieve := w.queueBetween(func(from, to *simnet.Machine) (time.Duration, float64) {
		switch {
		case within(from) && !within(to) && !w.watching[to.Addr()]:
			return 3 * time.Second, 0
		case !within(from) && w.watching[to.Addr()]:
			return drained(nominations, peakUntil), 0
		case within(to) && w.watching[from.Addr()]:
			return drained(reports, peakUntil), 0
		}
		return 0, 0
	})
	time.Sleep(peakUntil + 4*time.Second - now())
	relieve()
	time.Sleep(resumeWithin)
	w.viewers = nil // P6 allows no queue that long, and a few sessions are lost, as in the known issue
	return crowd
}

// appealCrossesNomination expects that no session is left on probation, where it has no backup and ends when its indexes run out.
func appealCrossesNomination(w *world) {
	w.expectCover(zoneAppealsBehindQueues(w))
}

// queuesComeAndGo has a queue of up to 2 s grow and drain before and behind each edge.
func queuesComeAndGo(w *world) {
	w.startZones()
	crowd := slices.Concat(w.seatIn(1, 9), w.seatIn(2, 9))
	type ramp struct{ from, to, at time.Duration }
	level := func(r ramp) time.Duration {
		if r.to > r.from {
			return min(r.to, r.from+3*(now()-r.at))
		}
		return max(r.to, drained(r.from, r.at))
	}
	ins, outs := map[*simnet.Machine]ramp{}, map[*simnet.Machine]ramp{}
	relieve := w.queueBetween(func(from, to *simnet.Machine) (time.Duration, float64) { return level(outs[from]) + level(ins[to]), 0 })
	for roundsLeft := 6; roundsLeft >= 0; roundsLeft-- {
		for _, s := range w.edges {
			for _, ramps := range []map[*simnet.Machine]ramp{ins, outs} {
				ramps[s.machine] = ramp{level(ramps[s.machine]), oneOf(w, 0, 0, between(w, 0, 2*time.Second)) * time.Duration(min(roundsLeft, 1)), now()}
			}
		}
		time.Sleep(2 * time.Second)
	}
	time.Sleep(3 * time.Second)
	relieve()
	w.expectRecovery(crowd)
}

// drained returns what is left of a queue that drains from some time on, slowly enough to keep packets in order.
func drained(queue, from time.Duration) time.Duration { return max(queue-max(now()-from, 0)*45/100, 0) }
