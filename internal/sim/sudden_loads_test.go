package sim

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules bring sudden loads.
func init() {
	addKnownIssue("a-burst-in-the-bitrate-freezes", bitrateBursts(7, freeze), `a gap over 1s`) // in two seeds of three
	addKnownIssue("a-crowd-of-senders-stalls-an-origin", sendersCrowdASlowOrigin, `lost a session`)
	schedules["paused-edge-wakes"] = schedule{pausedEdgeWakes, 10}
	schedules["only-edge-with-room-dies"] = schedule{onlyEdgeWithRoomDies, 30}
}

// sendersCrowdASlowOrigin starts many senders at once on an origin that has the processor time for their media, but is slow to set them up.
func sendersCrowdASlowOrigin(w *world) {
	l := twoEdges(thin, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	w.origins[0].machine.SetCosts(slower(measured, 3, 200))
	time.Sleep(4 * time.Second)
	crowd := make([]stockSender, 24)
	for i := range crowd {
		go crowd[i].run(w, fmt.Sprint("cam", i))
	}
	time.Sleep(15 * time.Second)
	if i := slices.IndexFunc(crowd, func(s stockSender) bool { return s.sessions > 1 || s.sessions == 1 && !s.live }); i >= 0 {
		w.failf("sender %d lost a session", i)
	}
}

// pausedEdgeWakes wakes an edge whose stated path has a short queue. The overflow can drop its replies to the doors,
// which then say "unavailable". That takes hundreds of seeds to see, so the schedule checks for the overflow itself.
func pausedEdgeWakes(w *world) {
	l := twoEdges(thin, 200*time.Millisecond, simnet.Path{Packets: 1500, Queue: 20 * time.Millisecond})
	l.edges, l.doors, l.maxPackets = 3, 3, 1500
	w.start(l)
	w.seatCalmly(130)
	edge := w.edges[0]
	resume := w.pause(edge)
	time.Sleep(3 * time.Second)
	before := edge.machine.Usage().Dropped
	resume()
	time.Sleep(time.Second)
	if dropped := edge.machine.Usage().Dropped - before; float64(dropped) > l.path.Packets/20 {
		w.failf("its stated path dropped %d packets as the edge woke", dropped)
	}
}

// onlyEdgeWithRoomDies kills an edge during a stream of newcomers. The other edge is out of processor time.
func onlyEdgeWithRoomDies(w *world) {
	l, capacity := w.smallLayout(processor, 2)
	l.doors = 1
	w.start(l)
	w.slow(w.edges[0], 30)
	for _, v := range w.arrive(2*capacity, 3*time.Second) {
		v.query = "?edge=" + w.edges[1].name
	}
	time.Sleep(8 * time.Second)
	newcomers := w.arrive(30, time.Second)
	time.Sleep(200 * time.Millisecond)
	w.kill(w.edges[0])
	time.Sleep(startWithin)
	w.expect(newcomers, 0, `told "unavailable" by a door that reaches every live edge`, func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Unavailable) })
	})
}
