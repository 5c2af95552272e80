package sim

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
)

func init() {
	schedules["migrate-from-an-edge-that-few-hear"] = schedule{func(w *world) { oneViewerHearsTheEdge(w, between(w, 2, 12)) }, 4}
	schedules["only-newcomers-cannot-hear-the-edge"] = schedule{func(w *world) { oneViewerHearsTheEdge(w, 1) }, 4}
	schedules["half-the-newcomers-cannot-hear-the-edge"] = schedule{edgeIsHeardByHalfOfItsNewcomers, 4}
	schedules["a-newcomers-own-outage-ends-no-handshake"] = schedule{newcomersLoseTheirLinks, 6}
	schedules["viewers-own-outages-blame-no-edge"] = schedule{outagesBlameNoEdge, 4}
}

// warnsOfReach reports whether the operator is told that viewers fail to connect to an edge.
func (w *world) warnsOfReach() bool {
	return strings.Contains(fmt.Sprint(must(w.operator(w.origins[0]).Fleet(context.Background())).Nodes), "never connected")
}

// oneViewerHearsTheEdge loses an edge's packets to all viewers but one. Theirs still arrive, as those of slow newcomers would.
func oneViewerHearsTheEdge(w *world, seated int) {
	w.startMigrating(3)
	edge := w.edges[0]
	crowd, began := w.seatOn(edge, seated), now()
	w.network.Dropped = func(from, to netip.AddrPort) bool {
		return from.Addr() == edge.addr && w.watching[to.Addr()] && to.Addr() != crowd[0].machine.Addr()
	}
	heal := w.fail(edge, "is heard by only one viewer", func() { w.network.Dropped = nil })
	time.Sleep(2 * resumeWithin)
	w.expectGaps(crowd[1:], began, resumeWithin, resumeWithin)

	var newcomers audience
	for range 20 {
		newcomers = append(newcomers, w.seatStock(3, w.edges[1:])...)
	}
	time.Sleep(startWithin)
	w.expect(newcomers, 0, "had neither video nor an alert", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
	w.expect(newcomers, 0.25, "was sent to the edge", wasAborted)
	if !w.warnsOfReach() {
		w.failf("the operator is not warned")
	}
	heal()
	time.Sleep(10 * time.Second)
	if back, _ := w.seatStock(6, w.edges[1:]).split(edge); len(back) == 0 || w.warnsOfReach() {
		w.failf("the edge is not back in service")
	}
}

// outagesBlameNoEdge has some stock viewers of a healthy edge vanish, and the links of others fail for long enough to be proposed to backups.
func outagesBlameNoEdge(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	crowd := w.seatOn(edge, 20)
	gone, out := crowd[1:8], crowd[8:]
	w.vanish(gone)
	backAt := map[netip.Addr]time.Duration{}
	for _, v := range out {
		backAt[v.machine.Addr()] = now() + between(w, 2*time.Second, 5*time.Second)
		w.mediaCutAt[v.machine.Addr()] = now()
	}
	w.network.Dropped = func(from, to netip.AddrPort) bool { return now() < max(backAt[from.Addr()], backAt[to.Addr()]) }
	time.Sleep(3 * time.Second)
	newcomers := w.seatStock(75, w.edges)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	w.expect(out, 0, "has no video", func(v *watcher) bool { return !v.watchesAt(now()) })
	if sent, _ := newcomers.split(edge); len(sent) == 0 || w.warnsOfReach() {
		w.failf("the edge is blamed: it got %d newcomers", len(sent))
	}
	w.viewers = slices.Concat(crowd[:1], newcomers) // P6 does not hold on the others' links
}

// edgeIsHeardByHalfOfItsNewcomers loses an edge's packets to every other viewer. Each of the rest clears its count of failed handshakes.
func edgeIsHeardByHalfOfItsNewcomers(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	w.network.Dropped = func(from, to netip.AddrPort) bool {
		return from.Addr() == edge.addr && w.watching[to.Addr()] && to.Addr().As4()[3]%2 == 0
	}
	w.fail(edge, "is heard by half of the viewers", func() {})
	for range 16 {
		w.seatStock(3, w.edges[1:])
	}
	time.Sleep(startWithin)
	w.expect(w.viewers, 0, "had neither video nor an alert", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
}

// newcomersLoseTheirLinks has stock clients hear no edge for a few seconds after their answers. Their own checks still arrive.
func newcomersLoseTheirLinks(w *world) {
	w.startMigrating(3)
	seated, outage := w.seatOn(w.edges[0], 1), between(w, 3500*time.Millisecond, 4500*time.Millisecond)
	backAt := now() + outage
	w.network.Dropped = func(_, to netip.AddrPort) bool {
		return now() < backAt && w.watching[to.Addr()] && to.Addr() != seated[0].machine.Addr()
	}
	newcomers := w.seatStock(between(w, 1, 8), w.edges)
	time.Sleep(outage + time.Second)
	w.expect(newcomers, 0, "lost its session", func(v *watcher) bool { return !v.watchesAt(now()) || len(v.offers) > 1 })
	w.viewers = seated // P4 does not hold on the others' links
}
