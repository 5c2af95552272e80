package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["stated-viewers-stall"] = schedule{statedViewersStall, 6}
	schedules["stated-small-packets"] = schedule{statedSmallPackets, 4}
}

// statedViewersStall has all viewers' machines fall behind together, as those of a load test do.
// Their feedback then shows a queue, but the path has none, and a crowd must still fill it.
func statedViewersStall(w *world) {
	l, fits := w.statedLayout(1)
	l.maxMbit, l.maxPackets, l.path.Bitrate, l.path.Packets, fits = 2*l.maxMbit, 2*l.maxPackets, 2*l.path.Bitrate, 2*l.path.Packets, 2*fits
	l.stream.bitrates = [...]int{l.stream.bitrates[0], l.stream.bitrates[0], l.stream.bitrates[0]}
	w.start(l)
	first := w.seatCalmly(max(fits*between(w, 0.25, 0.4), 60))
	step := between(w, 5*time.Millisecond, 10*time.Millisecond)
	for lag := range between[time.Duration](w, 12, 20) {
		for _, v := range first {
			v.machine.SetPath(simnet.Path{Delay: home.Delay + lag*step})
		}
		time.Sleep(100 * time.Millisecond)
	}
	crowd := w.arrive(int(fits), 2*time.Second)
	w.expectCarried(fits, 10*time.Second)
	time.Sleep(3 * time.Second)
	w.expect(crowd, 0, `told "measuring" by an edge whose path is truly stated`, func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Measuring) })
	})
}

// statedSmallPackets fills a path that is short of bits with small packets. It states its packets too, so they count for their size.
func statedSmallPackets(w *world) {
	const headers = 90 // bytes a packet
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Queue: between(w, 40*time.Millisecond, 100*time.Millisecond)})
	l.edges, l.doors, l.maxMbit, l.maxPackets = 1, 1, between(w, 6, 10), between(w, 8000, 50_000)
	l.path.Bitrate, l.path.Packets = float64(l.maxMbit)*1e6, float64(l.maxPackets)
	w.start(l)
	fits := l.path.Bitrate / float64(thin.bitrates[0]+8*headers*(thin.frameRate+2))
	w.arrive(int(1.5*fits), 2*time.Second)
	w.expectCarried(fits, 15*time.Second)
	time.Sleep(5 * time.Second)
	w.neverFreeze(w.viewers, since(0))
}
