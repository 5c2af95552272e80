package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["thin-beside-thick"] = schedule{thinBesideThick, 5}
	schedules["newest-grow-thick"] = schedule{newestGrowThick, 5}
	schedules["thin-migrate-to-thick"] = schedule{thinMigrateToThick, 3}
	schedules["thick-crowd-is-refused"] = schedule{thickCrowdIsRefused, 5}
	schedules["crowd-waits-for-another"] = schedule{crowdWaitsForAnother, 5}
}

// thickGain makes a stream so thick that an edge of startTwoStreams seats two of its viewers, with a fifth of the path left and no room for a third.
const thickGain = 66

var otherStream = media.StreamID{Broadcast: "final", Stream: streamName}

// arriveForOther is arrive for viewers of otherStream.
func (w *world) arriveForOther(count int, span time.Duration) audience {
	crowd := w.arrive(count, span)
	for _, v := range crowd {
		v.stream = otherStream
	}
	return crowd
}

// startTwoStreams starts edges of 10 Mbit/s and two streams of 50 kbit/s, and returns the sender of otherStream.
// With a keyRatio of 1, the edges always fill the same share of their paths.
func (w *world) startTwoStreams(edges, keyRatio int) *sender {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{50_000, 50_000, 50_000}, keyRatio: keyRatio}, 100*time.Millisecond, simnet.Path{Bitrate: 10.5e6, Queue: 100 * time.Millisecond})
	l.edges, l.doors, l.maxMbit, l.viewerPath = edges, 1, 10, simnet.Path{Delay: 10 * time.Millisecond}
	w.start(l)
	return w.publishAs(otherStream, "")
}

// seatThick brings two viewers of otherStream one by one, since each takes most of the path while it catches up.
func (w *world) seatThick(edge *server) {
	for range 2 {
		w.arriveForOther(1, time.Second)[0].query = "?edge=" + edge.name
		time.Sleep(4 * time.Second)
	}
}

func wasToldOf(reason string) func(*watcher) bool {
	return func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == reason })
	}
}

// thinBesideThick has two viewers take most of an edge's path. Three more ask for a sixtieth of that each.
func thinBesideThick(w *world) {
	w.startTwoStreams(1, 2).gain = thickGain
	time.Sleep(5 * time.Second)
	w.seatThick(w.edges[0])
	time.Sleep(15 * time.Second)
	late := w.arrive(3, time.Second)
	time.Sleep(4 * time.Second)
	w.expect(late, 0, "refused at the price of a thick stream", wasToldOf("full"))
}

// newestGrowThick overloads an edge with the stream of its newest viewers. All would fit with only three of those.
func newestGrowThick(w *world) {
	other := w.startTwoStreams(1, 2)
	oldest := w.settle(60)
	w.arriveForOther(8, time.Second)
	time.Sleep(15 * time.Second)
	other.gain = 32
	time.Sleep(20 * time.Second)
	w.expect(oldest, 0, "sent away for newer viewers of a thick stream", wasToldOf("full"))
}

// thinMigrateToThick kills the edge of many thin viewers. Their backup has room for them all, but not for one more like its own.
func thinMigrateToThick(w *world) {
	w.startTwoStreams(2, 2).gain = thickGain
	time.Sleep(5 * time.Second)
	w.seatThick(w.edges[1])
	crowd := w.arrive(25, 5*time.Second)
	for _, v := range crowd {
		v.stock, v.query = true, "?edge="+w.edges[0].name
	}
	time.Sleep(15 * time.Second)
	w.kill(w.edges[0])
	time.Sleep(time.Second)
	w.await(crowd, 2*time.Second, "not taken over at the price of a thick stream")
}

// thickCrowdIsRefused fills two edges with a thick stream, for which a crowd goes on asking. Viewers of a thin one then take what is left of both.
func thickCrowdIsRefused(w *world) {
	w.startTwoStreams(2, 1).gain = thickGain
	time.Sleep(5 * time.Second)
	w.seatThick(w.edges[0])
	w.seatThick(w.edges[1])
	w.arriveForOther(100, 2*time.Second)
	time.Sleep(5 * time.Second)
	late := w.arrive(36, 18*time.Second)
	time.Sleep(21 * time.Second)
	w.expect(late, 0, "refused for the crowd of a thick stream", func(v *watcher) bool { return len(v.setbacks) > 0 })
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
