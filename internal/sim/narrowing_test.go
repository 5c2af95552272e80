package sim

import (
	"context"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["narrows-deep"] = schedule{narrowsForGood(300*time.Millisecond, 1500*time.Millisecond), 8}
	schedules["narrows-shallow"] = schedule{narrowsForGood(40*time.Millisecond, 300*time.Millisecond), 0}
	knownIssues["a-narrowing-costs-two-keyframes"] = knownIssue{"narrows-shallow", longGap, 1, 10}
	schedules["narrows-short-queue"] = schedule{narrowsBehindAShortQueue, 0}
	knownIssues["a-short-queue-sheds-viewers-who-fit"] = knownIssue{"narrows-short-queue", `were sent away although they fit`, 1, 30}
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

// narrowsBehindAShortQueue leaves lowest layers of small packets a third of the path to spare.
func narrowsBehindAShortQueue(w *world) {
	const lowestOnWire = 80e3
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{60_000, 200_000, 450_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	crowd := w.seatCalmly(72)
	w.layout.path = simnet.Path{Bitrate: float64(len(crowd)) * lowestOnWire / 0.65, Queue: 100 * time.Millisecond}
	w.edges[0].machine.SetPath(w.layout.path)
	for range 100 {
		time.Sleep(200 * time.Millisecond)
		if left := must(w.operator(w.edges[0]).Fleet(context.Background())).Totals.Viewers; left < len(crowd)*9/10 {
			w.failf("over a tenth of the viewers were sent away although they fit")
			return
		}
	}
}
