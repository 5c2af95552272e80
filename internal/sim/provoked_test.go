package sim

import (
	"time"

	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules provoke known issues that the ordinary ones meet in a seed in hundreds.

func init() {
	schedules["rush-follows-a-death"] = schedule{rushFollowsADeath, 24}
	provoke("a-swamped-door-freezes-a-viewer", doorSwampsALoneViewer, `a gap over 1s`, 100, lateStart)
	provoke("a-hand-over-stalls", evenOutOnLossyLinks, `in being handed over`, 30, `a gap over 1s`)
	provoke("a-limit-lasts-over-10-seconds", narrowsUnderAGrowingAudience, `still refused 10 s after`, 20, `told "measuring"`, lateStart, longGap)
	provoke("a-narrowed-path-is-slow-to-learn", squeezeWithoutAQueue, `neither a picture nor a reason on|a gap over 3s`, 30, longGap, refusedMove)
	provoke("a-narrowing-costs-two-keyframes", narrowsWithoutAQueue, longGap, 20, `a gap over 1s`)
	provoke("an-edge-fails-between-panels", ownerFailsBetweenPanels, `had no video`, 20, `is the longest gap`, longGap)
	provoke("goodbyes-overflow-the-path", goodbyesFillAQueue, `a gap over 1s`, 20)
}

// rushFollowsADeath brings a crowd while a dead edge's viewers are asking at the other, which knows its path only by an estimate.
func rushFollowsADeath(w *world) {
	capacity := w.startRedundant(bits, 2)
	w.seat(capacity, between(w, 0.5, 0.6))
	w.kill(w.edges[0])
	time.Sleep(between(w, 300*time.Millisecond, 600*time.Millisecond))
	crowd := w.arrive(capacity, between(w, time.Second, 2*time.Second))
	time.Sleep(4 * time.Second)
	w.vanish(crowd)
	time.Sleep(5 * time.Second)
}

// doorSwampsALoneViewer rushes the door of an edge that has too few viewers to know what one costs.
func doorSwampsALoneViewer(w *world) {
	l, _ := w.smallLayout(processor, 1)
	l.https, l.costs = true, measured
	w.start(l)
	w.rushDoor(w.seat(1, 1), 10)
}

// evenOutOnLossyLinks hands over viewers who often lose a packet, which takes long to repair.
func evenOutOnLossyLinks(w *world) {
	l, capacity := w.smallLayout(statedBits, 2)
	l.viewerPath = simnet.Path{Delay: 100 * time.Millisecond, Loss: 0.04}
	w.start(l)
	w.restartBeside(w.seat(capacity, 0.7))
}

// narrowsUnderAGrowingAudience narrows a path to just above its load, so that it overflows as a token bucket does.
func narrowsUnderAGrowingAudience(w *world) {
	w.narrowInAChurn(5, 4, simnet.Path{Bitrate: 22e6, Queue: 120 * time.Millisecond})
}

// squeezeWithoutAQueue leaves an edge a twelfth of a path that drops packets before they have waited long enough to be timed.
func squeezeWithoutAQueue(w *world) {
	l, capacity := w.smallLayout(bits, 1)
	l.path.Queue = 15 * time.Millisecond
	w.start(l)
	w.squeezeFullEdge(capacity, 12)
}

// narrowsWithoutAQueue narrows such a path under a thick top layer.
func narrowsWithoutAQueue(w *world) {
	w.narrowForGood(1_200_000, func() (float64, time.Duration) { return 0.7, 15 * time.Millisecond })
}

// narrowsTightlyBehindAShortQueue leaves lowest layers of small packets a fifth of the path to spare.
func narrowsTightlyBehindAShortQueue(w *world) { w.narrowUnderSmallPackets(0.8, 50*time.Millisecond) }

// ownerFailsBetweenPanels kills an edge just after the renewal at which it has replaced the panels of a dead tie-breaker.
func ownerFailsBetweenPanels(w *world) {
	const beat = lease.RenewInterval
	w.killOwnerAfterATieBreaker(func() time.Duration { return beat*3/2 - now()%beat }, func() time.Duration { return time.Second + beat*6/10 })
}

// goodbyesFillAQueue has a refused crowd close its connections at once, on a small path with a deep queue.
// The path is wide while the crowd asks, so that its requests do no harm.
func goodbyesFillAQueue(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 2400, Queue: 2 * time.Second})
	l.edges, l.seats = 1, 64
	w.start(l)
	first := w.settle(l.seats)
	w.edges[0].machine.SetPath(simnet.Path{})
	crowd := w.arrive(2000, 2*time.Second)
	time.Sleep(3 * time.Second)
	w.leave(crowd)
	time.Sleep(time.Second)
	w.edges[0].machine.SetPath(l.path)
	time.Sleep(time.Second)
	left := now()
	for _, v := range crowd {
		v.signaller.Client.CloseIdleConnections()
	}
	time.Sleep(5 * time.Second)
	w.keepPicture(first, since(left), freeze)
}
