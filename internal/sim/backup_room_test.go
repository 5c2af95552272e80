package sim

import (
	"net/netip"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["migrate-past-a-booked-neighbour"] = schedule{migratePastABookedNeighbour, 5}
}

// migratePastABookedNeighbour silences one of a zone's two edges. The other's stated path cannot take all its sessions at once, and the next zone is empty.
func migratePastABookedNeighbour(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{})
	l.origins, l.relays, l.edges, l.doors, l.maxPackets = 2, 2, 4, 2, between(w, 3000, 5000)
	l.zones, l.viewerPath.Loss = zoning{count: 2, delay: between(w, 20*time.Millisecond, 45*time.Millisecond)}, 0
	w.homes = map[netip.Addr]viewerHome{}
	w.start(l)
	time.Sleep(3 * time.Second)
	crowd := w.arriveIn(1, l.maxPackets/20, 8*time.Second)
	time.Sleep(between(w, 11*time.Second, 11*time.Second+groupLength))
	own, _ := crowd.split(w.edges[0])
	began := now()
	w.silence(w.edges[0])
	time.Sleep(4 * time.Second)
	w.expect(own, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
}
