package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/outlier"
)

// In these schedules pacts and offers cost what they do in a large fleet, and each viewer stands for many. Whatever the fault does,
// it must be over 10 s after its cause.

func init() {
	schedules["late-calls-at-busy-edges"] = schedule{lateCallsAtBusyEdges, 8}
	schedules["late-calls-at-quiet-edges"] = schedule{lateCallsAtQuietEdges, 8}
	schedules["late-calls-and-a-dead-edge"] = schedule{edgeDiesUnderALongTerm, 8}
	schedules["new-sender-at-busy-edges"] = schedule{senderChangesAtBusyEdges, 8}
	schedules["late-calls-and-a-lost-zone"] = schedule{zoneIsLostUnderLongTerms, 8}
	schedules["late-hosts"] = schedule{hostsLoseHalfTheirTime, 8}
	schedules["zones-of-one-edge"] = schedule{func(w *world) { zonesOfOneEdge(w, 80, 4) }, 1}
	schedules["zones-of-one-edge-few"] = schedule{func(w *world) { zonesOfOneEdge(w, 10, 12) }, 8}
	provoke("leases-add-to-late-calls", leasesAddToLateCalls, `for late calls`, 40)
	provoke("first-late-calls-freeze-quiet-edges", firstLateCallsAtQuietEdges, `for late calls`, 2)
}

// edgeLossGap is the large scenarios' limit on the gap of a dead edge's viewers.
const edgeLossGap = 2500 * time.Millisecond

// seatAtCost starts edges behind doors of their own, whose viewers take a share of their processors. A third never ask again.
func (w *world) seatAtCost(edges, each int, busy float64, changes ...func(*layout)) audience {
	const perViewer = 0.0002 // of a core, before thinning
	w.startMigrating(edges, append([]func(*layout){func(l *layout) {
		l.origins, l.relays, l.doors, l.seats, l.sound, l.deaf = 2, 2, 2, 4*each, false, false
		l.costs, l.doorCosts, l.feedback, l.thinning = measuredInFull, measuredAtDoors, 400*time.Millisecond, busy/float64(each)/perViewer
		l.stream.bitrates = [...]int{32_000, 48_000, 64_000}
	}}, changes...)...)
	crowd := w.arrive(edges*each, 4*time.Second)
	for _, v := range crowd {
		v.stock, v.browser = v.id%3 == 1, v.id%6 == 1
	}
	time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
	w.expect(crowd, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return crowd
}

// expectCalm expects that nobody has frozen, asked or moved since some time.
func (w *world) expectCalm(crowd audience, began time.Duration, when string) {
	s := since(began)
	w.expect(crowd, 0, "froze "+when, func(v *watcher) bool { return !v.watchesAt(now()) || v.longestGap(s).length() > outlier.Stall })
	w.expect(crowd, 0, "asked again "+when, func(v *watcher) bool { return v.offersIn(s) > 0 })
	w.expect(crowd, 0, "was moved "+when, func(v *watcher) bool { return v.leftItsEdgeIn(s) })
}

// expectNormal is called as a fault ends.
func (w *world) expectNormal(crowd audience) {
	time.Sleep(10 * time.Second)
	began := now()
	time.Sleep(5 * time.Second)
	w.expectCalm(crowd, began, "10 s after the fault")
}

// anyZones leaves the fleet in one zone, or deals it out to three.
func (w *world) anyZones(l *layout) {
	if oneOf(w, false, true) {
		l.zones, l.relays, l.doors = zoning{count: zoneCount, delay: between(w, 0, 20*time.Millisecond)}, zoneCount, zoneCount
	}
}

// lateCallsAtBusyEdges makes every call up to 400 ms late. Nobody notices, not even the first time.
func lateCallsAtBusyEdges(w *world) {
	// One lease here stands for hundreds in a single call. A large edge spreads those over 48 backups, and not over five.
	spread := func(l *layout) { l.costs.Sessions = l.costs.Sessions * 5 / 48 }
	crowd, began := w.seatAtCost(6, 10, between(w, 0.3, 0.5), w.anyZones, spread), now()
	mend := w.delayCalls(oneOf(w, 400*time.Millisecond, between(w, 100*time.Millisecond, 400*time.Millisecond)))
	time.Sleep(between(w, time.Second, 12*time.Second))
	mend()
	time.Sleep(10 * time.Second)
	w.expectCalm(crowd, began, "for late calls")
}

// leasesAddToLateCalls is lateCallsAtBusyEdges at its worst, in a fleet of a few large edges. Each call there carries many leases.
func leasesAddToLateCalls(w *world) {
	crowd, began := w.seatAtCost(6, 10, 0.55, w.anyZones), now()
	mend := w.delayCalls(400 * time.Millisecond)
	time.Sleep(12 * time.Second)
	mend()
	time.Sleep(10 * time.Second)
	w.expectCalm(crowd, began, "for late calls")
}

func firstLateCallsAtQuietEdges(w *world) {
	crowd, began := w.seatAtCost(4, 4, 0.02), now()
	w.delayCalls(400 * time.Millisecond)
	time.Sleep(3 * time.Second)
	w.expectCalm(crowd, began, "for late calls")
}

// lateCallsAtQuietEdges may freeze everybody as it begins. But no edge then opens a pact that would freeze them again, and newcomers get backups all the same.
func lateCallsAtQuietEdges(w *world) {
	crowd := w.seatAtCost(6, 8, 0.02, w.anyZones)
	late := between(w, 200*time.Millisecond, 600*time.Millisecond)
	mend := w.delayCalls(late)
	time.Sleep(3 * time.Second)
	began := now()
	time.Sleep(between(w, 3*time.Second, 10*time.Second))
	w.expectCalm(crowd, began, "again while calls were late")
	newcomers := w.arrive(6, time.Second)
	time.Sleep(4 * time.Second)
	mend()
	crowd = slices.Concat(crowd, newcomers)
	w.expectNormal(crowd)
	if totals := w.totals(); totals.Covered != len(crowd) {
		w.failf("%d of %d sessions are covered after the fault", totals.Covered, len(crowd))
	}
}

// edgeDiesUnderALongTerm holds its viewers to the large scenarios' limit. Once the edges have been quiet for long, the term is short again.
func edgeDiesUnderALongTerm(w *world) {
	crowd := w.seatAtCost(5, 10, between(w, 0.3, 0.4))
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, others := crowd.split(edge)
	oneOf(w, w.kill, w.pause)(edge)
	time.Sleep(5 * time.Second)
	w.keepPicture(own, since(began), edgeLossGap)
	w.expectMigrations(own, began, 1)
	w.expectCalm(others, began, "at another edge's death")

	w.leave(crowd)
	w.arrive(4, time.Second)
	time.Sleep(budget.RiskMemory + 10*time.Second)
	for _, s := range w.edges {
		if s != edge && s.node.HasLongTerms() {
			w.failf("%s still has the long term", s.name)
		}
	}
}

// zoneIsLostUnderLongTerms has the next origin wait for those, or the zone's viewers would miss its keyframe and have no request left.
func zoneIsLostUnderLongTerms(w *world) {
	w.startZones()
	crowd := w.seatIn(1, 9)
	mend := w.delayCalls(200 * time.Millisecond)
	time.Sleep(2 * time.Second)
	mend()
	time.Sleep(between(w, 10*time.Second, 10*time.Second+groupLength))
	began := now()
	w.loseZone(1)
	time.Sleep(resumeWithin)
	w.keepPicture(crowd, since(began), zoneLossGap)
}

// senderChangesAtBusyEdges kills the origin. The new sender's first keyframe waits for one call, and not for a lease of every session.
// An edge then dies, perhaps before its backups have those leases.
func senderChangesAtBusyEdges(w *world) {
	const within = 180 * time.Millisecond // later than the last frame was, at the median. A keyframe takes about 110 of those
	crowd, began := w.seatAtCost(5, 16, 0.4, func(l *layout) { l.senderQuery = "?origin=origin-1" }), now()
	w.kill(w.origins[0])
	time.Sleep(between(w, 1500*time.Millisecond, 4*time.Second))
	w.expect(crowd, 0.5, "waited for its backups", func(v *watcher) bool {
		resumed := v.longestGap(since(began)).to
		i := slices.IndexFunc(v.frames, func(f shown) bool { return f.at >= resumed })
		if i < 1 {
			return true
		}
		last, next := v.frames[i-1], v.frames[i]
		return next.at-last.at-time.Duration(next.number-last.number)*w.layout.stream.interval() > within
	})
	w.kill(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(resumeWithin)
}

// hostsLoseHalfTheirTime stops some edges' machines for up to 400 ms at a time. The others' viewers notice nothing.
func hostsLoseHalfTheirTime(w *world) {
	crowd, began := w.seatAtCost(9, 8, 0.3, w.anyZones), now()
	struck, until, longest := w.inAnyOrder(w.edges)[:between(w, 1, 3)], now()+between(w, 3*time.Second, 8*time.Second), between(w, 50*time.Millisecond, 400*time.Millisecond)
	others := crowd
	for _, s := range struck {
		_, others = others.split(s)
		go func() {
			for now() < until {
				stall := between(w, longest/2, longest)
				resume := w.pause(s)
				s.machine.Hold(stall, stall)
				time.Sleep(stall)
				resume()
				time.Sleep(stall)
			}
		}()
	}
	time.Sleep(until + longest - now())
	w.expect(others, 0, "froze for another edge's host", func(v *watcher) bool { return v.longestGap(since(began)).length() > outlier.Stall })
	w.expectNormal(crowd)
}

// zonesOfOneEdge lays the fleet out as scale/breadth does. A tenth of the edges fall silent for good while calls are late.
func zonesOfOneEdge(w *world, edges, each int) {
	crowd := w.seatAtCost(edges, each, 0.3, func(l *layout) {
		l.zones = zoning{count: edges + 1, placed: map[netip.Addr]int{}}
		for _, s := range slices.Concat(w.newServers("origin", 1, l.origins), w.newServers("relay", 2, l.relays), w.newServers("door", 4, l.doors)) {
			l.zones.placed[s.addr] = edges + int(s.addr.As4()[3])
		}
	})
	began, others := now(), crowd
	mend := w.delayCalls(between(w, 50*time.Millisecond, 200*time.Millisecond))
	for _, s := range w.inAnyOrder(w.edges)[:edges/10] {
		_, others = others.split(s)
		w.pause(s)
	}
	time.Sleep(3 * time.Second)
	mend()
	w.expect(others, 0, "froze at a healthy edge", func(v *watcher) bool { return v.longestGap(since(began)).length() > outlier.Stall })
	w.expectNormal(crowd)
}
