package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules hold the recommended layout to its invariant: with front doors apart and a truly stated path,
// no crowd and no neighbour's death freezes a seated viewer. All sizes come from the seed.

func init() {
	schedules["stated-crowd"] = schedule{statedCrowd, 10}
	schedules["stated-cold-crowd"] = schedule{statedColdCrowd, 8}
	schedules["stated-death"] = schedule{statedDeath, 10}
	schedules["stated-spare"] = schedule{statedSpare, 10}
	schedules["stated-door-fails"] = schedule{statedDoorFails, 6}
	schedules["reserved-deaths"] = schedule{reservedDeaths, 10}
	schedules["idle-flood"] = schedule{idleFlood, 3}
	schedules["stated-kickoff"] = schedule{statedKickoff, 2}
}

// statedLayout draws a fleet whose edges are short of packets, or of bits on a plain or a shaped path.
// It returns how many viewers of the lowest layer would use up one edge's path.
func (w *world) statedLayout(edges int) (l layout, fits float64) {
	const headers = 90 // bytes a packet
	l = twoEdges(oneOf(w, thin, small), between(w, 200*time.Millisecond, 400*time.Millisecond), simnet.Path{})
	l.edges, l.doors, l.path.Queue = edges, between(w, 1, 3), between(w, 20*time.Millisecond, 100*time.Millisecond)
	if oneOf(w, true, false) {
		l.maxPackets = between(w, 1500, 3000)
		l.path.Packets = float64(l.maxPackets)
		return l, l.path.Packets / (float64(l.stream.frameRate) + 4 + 1/l.feedback.Seconds())
	}
	lowest := between(w, 100_000, 200_000)
	step := oneOf(w, 0, lowest/2, lowest)
	l.stream, l.maxMbit = stream{frameRate: 10, bitrates: [...]int{lowest, lowest + step, lowest + 2*step}}, between(w, 12, 22)
	l.path.Bitrate, l.path.Burst = float64(l.maxMbit)*1e6, oneOf(w, 0, between(w, 100*time.Millisecond, time.Second))
	return l, l.path.Bitrate / (float64(lowest) + 8*headers*10*math.Ceil(float64(lowest)/80/1150))
}

// neverFreeze expects that no viewer of a crowd has had a gap over 1 s during the span.
func (w *world) neverFreeze(crowd audience, during span) {
	w.expect(crowd, 0, "a seated viewer froze", func(v *watcher) bool { return v.longestGap(during).length() > freeze })
}

// expectCarried expects the fleet to fill up to a share of what its paths carry, within a time.
func (w *world) expectCarried(fits float64, within time.Duration) {
	const share = 0.7
	for until := now() + within; float64(len(w.viewers.watchingAt(now()))) < share*fits; time.Sleep(time.Second / 2) {
		if now() >= until {
			w.failf("viewers are refused with room to spare: %d watch, and the paths carry %.0f", len(w.viewers.watchingAt(now())), fits)
			return
		}
	}
}

// seatCalmly brings viewers slowly, and returns them once they watch.
func (w *world) seatCalmly(count float64) audience {
	first := w.arrive(int(count), 5*time.Second)
	time.Sleep(between(w, 7*time.Second, 7*time.Second+groupLength))
	w.expect(first, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return first
}

// statedCrowd brings up to ten times what the paths carry, and has that crowd leave at once.
func statedCrowd(w *world) {
	l, fits := w.statedLayout(between(w, 1, 2))
	w.start(l)
	fits *= float64(l.edges)
	first := w.seatCalmly(fits * between(w, 0.2, 0.6))
	crowd := w.arrive(int(fits*oneOf(w, 1, 2, 3, 10/float64(l.edges))), between(w, 0, 4*time.Second))
	time.Sleep(10 * time.Second)
	w.leave(append(crowd, first[len(first)/3:]...)) // the rest fit on their top layers
	w.expectAdmission(10 * time.Second)
	time.Sleep(3 * time.Second)
	w.neverFreeze(w.viewers, since(0))
}

// statedColdCrowd brings a crowd to edges that have just started, and which it must fill.
func statedColdCrowd(w *world) {
	l, fits := w.statedLayout(between(w, 1, 2))
	w.start(l)
	fits *= float64(l.edges)
	w.arrive(int(fits*between(w, 1.5, 4)), between(w, 0, 2*time.Second))
	w.expectCarried(fits, 15*time.Second)
	time.Sleep(8 * time.Second)
	w.neverFreeze(w.viewers, since(0))
}

// statedDeath takes an edge away for a moment. The others cannot seat all of its viewers.
func statedDeath(w *world) {
	l, fits := w.statedLayout(oneOf(w, 2, 2, 3))
	w.start(l)
	_, others := w.seatCalmly(fits * float64(l.edges) * between(w, 0.5, 0.65)).split(w.edges[0])
	mend := oneOf(w, w.kill, w.pause)(w.edges[0])
	time.Sleep(between(w, 2*time.Second, 5*time.Second))
	mend()
	w.await(w.viewers, 15*time.Second, "not back after the edge is")
	time.Sleep(2 * time.Second)
	w.neverFreeze(others, since(0))
	w.expect(w.viewers, 0, `told "unavailable" by a door that reaches every live edge`, func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == "unavailable" })
	})
}

// statedSpare takes an edge away for good. The others have room for its viewers, so no reason excuses a wait.
func statedSpare(w *world) {
	l, fits := w.statedLayout(between(w, 3, 4))
	w.start(l)
	movers, others := w.seatCalmly(fits * float64(l.edges-1) * between(w, 0.45, 0.65)).split(w.edges[0])
	killed := now()
	w.kill(w.edges[0])
	time.Sleep(8 * time.Second)
	w.neverFreeze(others, since(0))
	w.expect(movers, 0, fmt.Sprint("P5: not back in ", resumeWithin), func(v *watcher) bool { return v.longestGap(since(killed)).length() > resumeWithin })
}

// statedDoorFails kills or pauses all doors but one while they have credit. The last must fill the edges as fast as all would have.
func statedDoorFails(w *world) {
	l, fits := w.statedLayout(1)
	l.doors = between(w, 2, 3)
	w.start(l)
	w.arrive(int(fits*between(w, 2.0, 3)), time.Second)
	time.Sleep(2 * time.Second)
	for _, door := range w.frontDoors[1:] {
		oneOf(w, w.kill, w.pause)(door)
	}
	w.expectCarried(fits, 13*time.Second)
	w.neverFreeze(w.viewers, since(0))
}

// statedKickoff brings 75 viewers a second for each edge, to edges that have just started and have room for all.
func statedKickoff(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Bitrate: 100e6, Packets: 20_000, Queue: 20 * time.Millisecond})
	l.edges, l.doors, l.maxMbit, l.maxPackets = between(w, 1, 3), between(w, 1, 3), 100, 20_000
	w.start(l)
	crowd := w.arrive(4*75*l.edges, 4*time.Second)
	time.Sleep(7 * time.Second)
	w.expect(crowd, 0, "refused although there is room", func(v *watcher) bool { return v.toldWhyIn(since(0)) })
	w.neverFreeze(crowd, since(0))
}

// reservedDeaths fills a fleet as far as it lets newcomers, and kills as many edges as it keeps room for.
func reservedDeaths(w *world) {
	l, fits := w.statedLayout(between(w, 2, 4))
	if l.reserveEdges = between(w, 1, l.edges/2); oneOf(w, true, false) {
		l.seats = int(fits * between(w, 0.2, 0.5))
	}
	w.start(l)
	crowd := w.arrive(int(fits)*l.edges, 4*time.Second)
	time.Sleep(between(w, 8*time.Second, 8*time.Second+groupLength))
	seated := crowd.watchingAt(now())
	if room := min(0.65*fits, cmp.Or(1.15*float64(l.seats), fits)) * float64(l.edges-l.reserveEdges); float64(len(seated)+l.edges) < room { // each edge rounds down
		w.failf("too much is kept free: %d watch, and the edges that will be left carry %.0f", len(seated), room)
	}
	killed := now()
	for _, edge := range w.edges[:l.reserveEdges] {
		w.kill(edge)
	}
	time.Sleep(8 * time.Second)
	w.expect(seated, 0, fmt.Sprint("P5: not back in ", resumeWithin), func(v *watcher) bool { return v.longestGap(since(killed)).length() > resumeWithin })
}

// idleFlood has offers that never connect come far faster than a stated edge admits viewers. There is room for the newcomers among them.
func idleFlood(w *world) {
	const perSecond, seconds = 400, 6
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Bitrate: 12e6, Queue: 60 * time.Millisecond})
	l.edges, l.doors, l.maxMbit = 1, 1, 12
	w.start(l)
	for _, v := range w.arrive(perSecond*seconds, seconds*time.Second) {
		v.mute = true
	}
	time.Sleep(3 * time.Second)
	w.await(w.arrive(10, 0), startWithin, "kept waiting by idle offers")
}
