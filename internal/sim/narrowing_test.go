package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["narrows-deep"] = schedule{narrowsForGood(300*time.Millisecond, 1500*time.Millisecond), 8}
	schedules["narrows-shallow"] = schedule{narrowsForGood(40*time.Millisecond, 300*time.Millisecond), 0}
	knownIssues["a-narrowing-costs-two-keyframes"] = knownIssue{"narrows-shallow", longGap, 1, 10}
}

// narrowsForGood narrows an edge's path until only the lowest layers fit, behind a queue whose depth lies in a range.
func narrowsForGood(shallowest, deepest time.Duration) func(*world) {
	return func(w *world) {
		const lowestOnWire, settleWithin = 143e3, 8 * time.Second
		s := stream{frameRate: 10, bitrates: [...]int{120_000, 240_000, between(w, 350_000, 800_000)}}
		l := twoEdges(s, between(w, 50*time.Millisecond, 250*time.Millisecond), simnet.Path{})
		l.edges = 1
		w.start(l)
		crowd := w.seatCalmly(between(w, 60.0, 120))
		w.layout.path = simnet.Path{Bitrate: float64(len(crowd)) * lowestOnWire / between(w, 0.6, 0.85), Queue: between(w, shallowest, deepest)}
		w.step("the path narrows to %+v", w.layout.path)
		w.edges[0].machine.SetPath(w.layout.path)
		time.Sleep(settleWithin)
		settled := now()
		time.Sleep(15 * time.Second)
		w.keepPicture(crowd, since(settled), freeze)
	}
}
