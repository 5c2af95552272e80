package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

// The fleet fails these, so CI runs them as known issues.
func init() {
	schedules["thin-beside-thick"] = schedule{play: thinBesideThick}
	schedules["newest-grow-thick"] = schedule{play: newestGrowThick}
	schedules["crowd-waits-for-another"] = schedule{play: crowdWaitsForAnother}
}

var otherStream = media.StreamID{Broadcast: "final", Stream: streamName}

// arriveForOther is arrive for viewers of otherStream.
func (w *world) arriveForOther(count int, span time.Duration) {
	for _, v := range w.arrive(count, span) {
		v.stream = otherStream
	}
}

// startTwoStreams starts an edge of 10 Mbit/s and two streams of 50 kbit/s, and returns the sender of otherStream.
func (w *world) startTwoStreams() *sender {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{50_000, 50_000, 50_000}, keyRatio: 2}, 100*time.Millisecond, simnet.Path{})
	l.edges, l.doors, l.maxMbit, l.viewerPath = 1, 1, 10, simnet.Path{Delay: 10 * time.Millisecond}
	w.start(l)
	return w.publishAs(otherStream, "")
}

func wasToldOf(reason string) func(*watcher) bool {
	return func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == reason })
	}
}

// thinBesideThick has two viewers take a little over half of an edge's path. Three more ask for a fiftieth of that each.
func thinBesideThick(w *world) {
	w.startTwoStreams().gain = 54
	time.Sleep(5 * time.Second)
	w.arriveForOther(2, time.Second)
	time.Sleep(15 * time.Second)
	late := w.arrive(3, time.Second)
	time.Sleep(4 * time.Second)
	w.expect(late, 0, "refused at the price of a thick stream", wasToldOf("full"))
}

// newestGrowThick overloads an edge with the stream of its newest viewers. All would fit with only three of those.
func newestGrowThick(w *world) {
	other := w.startTwoStreams()
	oldest := w.settle(60)
	w.arriveForOther(8, time.Second)
	time.Sleep(15 * time.Second)
	other.gain = 32
	time.Sleep(20 * time.Second)
	w.expect(oldest, 0, "sent away for newer viewers of a thick stream", wasToldOf("full"))
}

// crowdWaitsForAnother has newcomers come to nearly empty edges, while a crowd waits for a broadcast that has not begun.
func crowdWaitsForAnother(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{})
	l.doors, l.maxMbit = 1, 50
	w.start(l)
	w.arriveForOther(1500, 5*time.Second)
	time.Sleep(8 * time.Second)
	newcomers := w.arrive(50, 5*time.Second)
	time.Sleep(6 * time.Second)
	w.expect(newcomers, 0, "kept waiting by another broadcast's crowd", wasToldOf("busy"))
}
