package sim

import (
	"net/netip"
	"time"
)

func init() { schedules["migrate-from-an-edge-that-few-reach"] = schedule{edgeReachesOneViewer, 6} }

// edgeReachesOneViewer cuts an edge from all viewers but one. The others must migrate, and doors must send newcomers elsewhere until it heals.
func edgeReachesOneViewer(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	crowd, began := w.seatOn(edge, between(w, 2, 12)), now()
	isCut := func(a, b netip.AddrPort) bool {
		return a.Addr() == edge.addr && w.watching[b.Addr()] && b.Addr() != crowd[0].machine.Addr()
	}
	w.network.Dropped = func(from, to netip.AddrPort) bool { return isCut(from, to) || isCut(to, from) }
	heal := w.fail(edge, "reaches only one viewer", func() { w.network.Dropped = nil })
	time.Sleep(2 * resumeWithin)
	w.expectGaps(crowd[1:], began, resumeWithin, resumeWithin)
	w.expectMigrations(crowd[:1], began, 0)

	var newcomers audience
	for range 20 {
		newcomers = append(newcomers, w.seatStock(3, w.edges[1:])...)
	}
	time.Sleep(startWithin)
	w.expect(newcomers, 0.25, "was sent to the edge", wasAborted)
	heal()
	time.Sleep(10 * time.Second)
	if back, _ := w.seatStock(6, w.edges[1:]).split(edge); len(back) == 0 {
		w.failf("the edge is not back in service")
	}
}
