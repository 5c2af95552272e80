package sim

import (
	"net/netip"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["calls-are-cut-in-a-move"] = schedule{callsAreCutInAMove, 6}
	schedules["no-moves-beside-cut-calls"] = schedule{noMovesBesideCutCalls, 2}
	schedules["thin-sessions-outgrow-a-path"] = schedule{thinSessionsOutgrowAPath, 2}
}

// cutCalls cuts an edge's TCP to all other nodes. It keeps its feed and its viewers.
func (w *world) cutCalls(edge *server) (heal func()) {
	w.step("the calls of %s are cut", edge.name)
	isUDP := false // the network asks Dropped just before Lost, and only of UDP
	w.network.Dropped = func(_, _ netip.AddrPort) bool { isUDP = true; return false }
	w.network.Lost = func(from, to *simnet.Machine) bool {
		defer func() { isUDP = false }()
		return !isUDP && (from == edge.machine || to == edge.machine) && from.Addr().As4()[0] == to.Addr().As4()[0]
	}
	return func() { w.network.Dropped, w.network.Lost = nil, w.isCut }
}

// callsAreCutInAMove has a draining edge send viewers to new edges, just as it can no longer dismiss their backups.
func callsAreCutInAMove(w *world) {
	crowd := w.seatBeforeNewEdges(2, 2, 24)
	time.Sleep(between(w, 2*time.Second, 6*time.Second))
	w.drain(w.edges[0])
	time.Sleep(between(w, 0, 40*time.Millisecond))
	w.cutCalls(w.edges[0])
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "does not play", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expectNoOverlap(crowd)
}

// noMovesBesideCutCalls starts an edge that has its feed, and that no door can call. It gets its share only once that has passed.
func noMovesBesideCutCalls(w *world) {
	crowd, began := w.seatBeforeNewEdges(3, 1, 24), now()
	time.Sleep(between(w, 2*time.Second, 10*time.Second))
	heal := w.cutCalls(w.edges[3])
	time.Sleep(30 * time.Second)
	w.expectNoOffers(crowd, began)
	heal()
	time.Sleep(50 * time.Second)
	w.expectSeats(crowd, w.edges, 5, 7)
	w.expectEveryFrame(crowd, began)
}

// thinSessionsOutgrowAPath leaves an edge more sessions to take over than its path, which is not stated, has been seen to carry.
func thinSessionsOutgrowAPath(w *world) {
	l := twoEdges(stream{frameRate: 15, bitrates: [...]int{100_000, 100_000, 100_000}}, 250*time.Millisecond, simnet.Path{})
	l.viewerPath.Loss = 0
	w.start(l)
	var crowd audience
	for i, count := range []int{between(w, 80, 100), 60} {
		for _, v := range w.arrive(count, 4*time.Second) {
			v.query, crowd = "?edge="+w.edges[i].name, append(crowd, v)
		}
	}
	time.Sleep(between(w, 7*time.Second, 9*time.Second))
	began := now()
	w.kill(w.edges[0])
	time.Sleep(5 * time.Second)
	w.expect(crowd, 0, "opened a new session", func(v *watcher) bool { return v.sessions[len(v.sessions)-1].granted > began })
}
