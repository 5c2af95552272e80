package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["narrows-deep"] = schedule{narrowsForGood(300*time.Millisecond, 1500*time.Millisecond), 8}
	schedules["narrows-shallow"] = schedule{narrowsForGood(40*time.Millisecond, 300*time.Millisecond), 0}
	schedules["narrows-short-queue"] = schedule{narrowsBehindAShortQueue, 3}
	schedules["narrows-with-sound"] = schedule{narrowsWithSound(55, 90), 0}
	sideEffects["narrows-with-sound"] = `asked again`
	schedules["narrows-under-a-few"] = schedule{narrowsWithSound(30, 48), 6}
	schedules["narrows-tightly"] = schedule{narrowsTightlyBehindAShortQueue, 0}
	sideEffects["narrows-tightly"] = longGap
}

// narrowsForGood narrows an edge's path until only the lowest layers fit, behind a queue whose depth lies in a range.
func narrowsForGood(shallowest, deepest time.Duration) func(*world) {
	return func(w *world) {
		w.narrowForGood(between(w, 350_000, 800_000), func() (float64, time.Duration) { return between(w, 0.6, 0.85), between(w, shallowest, deepest) })
	}
}

// narrowForGood takes the top layer's bitrate. Narrow returns the share of the new path that the lowest layers take, and its queue.
func (w *world) narrowForGood(top int, narrow func() (share float64, queue time.Duration)) {
	const lowestOnWire, settleWithin = 143e3, 8 * time.Second
	s := stream{frameRate: 10, bitrates: [...]int{120_000, 240_000, top}}
	l := twoEdges(s, between(w, 50*time.Millisecond, 250*time.Millisecond), simnet.Path{})
	l.edges = 1
	w.start(l)
	crowd := w.seatCalmly(between(w, 60.0, 120))
	share, queue := narrow()
	w.layout.path = simnet.Path{Bitrate: float64(len(crowd)) * lowestOnWire / share, Queue: queue}
	w.step("the path narrows to %+v", w.layout.path)
	w.edges[0].machine.SetPath(w.layout.path)
	time.Sleep(settleWithin)
	settled := now()
	time.Sleep(15 * time.Second)
	w.keepPicture(crowd, since(settled), freeze)
}

// narrowsBehindAShortQueue leaves lowest layers of small packets a third of the path to spare.
func narrowsBehindAShortQueue(w *world) { w.narrowUnderSmallPackets(0.65, 100*time.Millisecond) }

// narrowUnderSmallPackets takes the share of the new path that the lowest layers need.
func (w *world) narrowUnderSmallPackets(share float64, queue time.Duration) {
	const lowestOnWire = 80e3
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{60_000, 200_000, 450_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	crowd := w.seatCalmly(72)
	w.layout.path = simnet.Path{Bitrate: float64(len(crowd)) * lowestOnWire / share, Queue: queue}
	w.edges[0].machine.SetPath(w.layout.path)
	for range 100 {
		time.Sleep(200 * time.Millisecond)
		if left := must(w.operator(w.edges[0]).Fleet(context.Background())).Totals.Viewers; left < len(crowd)*9/10 {
			w.failf("over a tenth of the viewers were sent away although they fit")
			return
		}
	}
}

// narrowsWithSound narrows a path to less than its viewers' lowest layers are charged, and far more than they take.
func narrowsWithSound(fewest, most float64) func(*world) {
	return func(w *world) {
		const settleWithin = 8 * time.Second
		l := twoEdges(stream{frameRate: 30, bitrates: [...]int{60_000, 200_000, 450_000}}, 100*time.Millisecond, simnet.Path{})
		l.edges, l.sound = 1, true
		w.start(l)
		crowd, began := w.seatCalmly(between(w, fewest, most)), now()
		w.layout.path = simnet.Path{Bitrate: float64(len(crowd)) * between(w, 210e3, 260e3), Queue: between(w, 60*time.Millisecond, 150*time.Millisecond)}
		w.edges[0].machine.SetPath(w.layout.path)
		time.Sleep(20 * time.Second)
		w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.lostSessionIn(since(began)) })
		w.keepPicture(crowd, since(began+settleWithin), freeze)
	}
}

// lostSessionIn reports whether the viewer made any offer, other than an inquiry after which it kept its session.
func (r *record) lostSessionIn(s span) bool {
	inquiries := record{offers: r.inquiries}
	return r.offersIn(s) > inquiries.offersIn(s) || slices.ContainsFunc(r.sessions, func(granted session) bool { return s.holds(granted.granted) })
}

func TestANarrowingSeldomShedsViewersWhoseSmallPacketsFit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds, tolerated = 12, 2
	var shed []int
	for seed, output := range runSeeds(t, "narrows-with-sound", seeds) {
		if strings.Contains(output, "asked again") {
			shed = append(shed, seed+1)
		}
	}
	if len(shed) > tolerated {
		t.Errorf("the seeds %v of %d sent viewers away", shed, seeds)
	}
}
