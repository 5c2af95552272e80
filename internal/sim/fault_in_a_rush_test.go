package sim

import "time"

func init() {
	provoke("an-edge-is-cut-under-a-flood", edgeIsCutInARush, lateStart, 60, refusedMove+` as "measuring"`)
	schedules["edge-fails-in-a-rush"] = schedule{edgeFailsInARush, 12}
	schedules["edge-heals-in-a-rush"] = schedule{edgeHealsInARush, 0}
	knownIssues["an-edge-heals-under-a-flood"] = knownIssue{"edge-heals-in-a-rush", lateStart, 4, 40}
	sideEffects["edge-heals-in-a-rush"] = longGap + "|" + refusedMove
}

// edgeFailsInARush stops an edge while a crowd takes all the joins that the other one can afford.
func edgeFailsInARush(w *world) {
	capacity := w.startRedundant(statedBits, 2)
	w.seat(capacity, between(w, 0.4, 0.6))
	crowd := w.arrive(between(w, 2, 3)*capacity, between(w, time.Second, 2*time.Second))
	time.Sleep(between(w, 700*time.Millisecond, 1600*time.Millisecond))
	w.pause(w.edges[0])
	time.Sleep(between(w, 2*time.Second, 4*time.Second))
	w.leave(crowd)
	time.Sleep(5 * time.Second)
}

// edgeHealsInARush cuts an edge from its viewers as a crowd comes, and ends that while the crowd still asks.
func edgeHealsInARush(w *world) {
	capacity := w.startRedundant(oneOf(w, bits, packets), 2)
	w.seat(capacity, between(w, 0.2, 0.4))
	mend := w.cut(w.edges[0], oneOf(w, viewers, toViewers, fromViewers))
	w.arrive(between(w, 2, 3)*capacity, between(w, time.Second, 2500*time.Millisecond))
	time.Sleep(between(w, time.Second, 4*time.Second))
	mend()
	time.Sleep(4 * time.Second)
}

// edgeIsCutInARush has newcomers wait at the doors while two edges measure their paths. The third has room, and viewers cannot reach it.
func edgeIsCutInARush(w *world) {
	capacity := w.startRedundant(oneOf(w, bits, packets), 3)
	w.seat(capacity, between(w, 0.2, 0.4))
	w.cut(w.edges[0], oneOf(w, viewers, toViewers, fromViewers))
	time.Sleep(between(w, 0, time.Second))
	w.arrive(between(w, 1, 3)*capacity, between(w, time.Second, 2500*time.Millisecond))
	time.Sleep(6 * time.Second)
}
