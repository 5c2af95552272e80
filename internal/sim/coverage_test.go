package sim

import (
	"context"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules check that a session which counts as covered outlives its edge, and that a panel elects a backup where it can.

func init() {
	schedules["cover-needs-room"] = schedule{bothEdgesAreFull, 3}
	schedules["cover-in-the-interim"] = schedule{onlyALowerEdgeIsLeft, 2}
	schedules["cover-past-an-unheard-arbiter"] = schedule{backupIsCutFromAnArbiter, 4}
	schedules["cover-against-relays"] = schedule{edgeIsCutOffWithTwoRelays, 6}
	schedules["migrate-below-in-a-split"] = schedule{selectedEdgeIsCutOffWithAFeed, 4}
	schedules["hand-over-past-vanished-viewers"] = schedule{edgeLosesItsFeedAfterViewersVanish, 4}
	addKnownIssue("half-of-the-fleet-dies", twoOfFourNodesDie, `died with half of the fleet`)
}

func (w *world) totals() status.Audience {
	return must(w.operator(w.origins[0]).Fleet(context.Background())).Totals
}

// startAtFirstOrigin starts a fleet without relays, whose sender is at the first origin even if that was not the first to be ready.
func (w *world) startAtFirstOrigin(origins, edges int) {
	const query = "?origin=origin-1&priority=2&encoder=own"
	w.startMigrating(edges, func(l *layout) { l.origins, l.relays, l.senderQuery = origins, 0, query })
	if w.sender.origin != w.origins[0].name {
		w.sender.leave()
		w.sender = w.publish(query)
		time.Sleep(2 * groupLength)
	}
}

// bothEdgesAreFull compares the count of covered sessions with those that outlive their edge.
func bothEdgesAreFull(w *world) {
	seats := between(w, 12, 24)
	w.startMigrating(2, withoutLowerLayers(seats))
	crowd := w.seatOn(w.edges[0], seats)
	w.seatOn(w.edges[1], seats)
	covered := w.totals().Covered
	w.kill(w.edges[0])
	time.Sleep(resumeWithin)
	if survived := len(crowd.watchingAt(now())); covered != 2*survived {
		w.failf("%d sessions counted as covered, and %d of one edge's went on", covered, survived)
	}
}

// onlyALowerEdgeIsLeft restarts an edge, so that its viewers end up at the highest that they know.
func onlyALowerEdgeIsLeft(w *world) {
	w.startMigrating(2)
	crowd := w.seatOn(w.edges[0], 4)
	w.drain(w.edges[0])()
	time.Sleep(resumeWithin)
	if totals := w.totals(); totals.Covered != 0 || totals.CoveredInInterim != len(crowd) {
		w.failf("%d sessions count as covered, and %d in the interim", totals.Covered, totals.CoveredInInterim)
	}
}

// backupIsCutFromAnArbiter cuts a link that carries no media.
func backupIsCutFromAnArbiter(w *world) {
	w.startAtFirstOrigin(2, 2)
	crowd := w.seatOn(w.edges[0], 4)
	w.cutLink(w.edges[1], w.origins[1])
	time.Sleep(between(w, 5*time.Second, 30*time.Second))
	if covered := w.totals().Covered; covered != len(crowd) {
		w.failf("%d of %d sessions are covered", covered, len(crowd))
	}
	began := now()
	w.kill(w.edges[0])
	time.Sleep(resumeWithin)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// edgeIsCutOffWithTwoRelays leaves an edge only those, while its backups have every origin.
func edgeIsCutOffWithTwoRelays(w *world) {
	w.startMigrating(3, func(l *layout) { l.origins, l.relays = between(w, 2, 3), between(w, 2, 3) })
	crowd := w.seatOn(w.edges[0], 4)
	began := now()
	w.divide([]*server{w.edges[0], w.relays[0], w.relays[1]})
	time.Sleep(2 * resumeWithin)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// twoOfFourNodesDie kills half of a fleet in which each edge is an origin too.
func twoOfFourNodesDie(w *world) {
	w.configure = func(s *server, config *node.Config) {
		if s.role == "edge" {
			config.Role = []string{"origin", "edge"}
		}
	}
	w.startMigrating(3, func(l *layout) { l.origins, l.relays, l.senderQuery = 1, 0, "?origin=origin-1" })
	crowd := w.seatOn(w.edges[0], 4)
	w.kill(w.edges[0])
	w.kill(w.edges[1])
	time.Sleep(resumeWithin)
	w.expect(crowd, 0, "died with half of the fleet", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// selectedEdgeIsCutOffWithAFeed has an interim edge take sessions over, while their clients still talk to one that cannot know it.
func selectedEdgeIsCutOffWithAFeed(w *world) {
	w.startAtFirstOrigin(3, 2)
	w.publish("?origin=origin-3&priority=1&encoder=own")
	crowd := w.seatOn(w.edges[0], 4)
	w.drain(w.edges[0])()
	time.Sleep(resumeWithin)
	refusals, tap := 0, w.network.Tap
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		tap(from, to, datagram)
		var refusal stun.ErrorCodeAttribute
		if m := new(stun.Message); stun.IsMessage(datagram) && stun.Decode(datagram, m) == nil && refusal.GetFrom(m) == nil && refusal.Code == stun.CodeForbidden {
			refusals++
		}
	}
	began, heal := now(), w.divide([]*server{w.edges[1], w.origins[2]})
	time.Sleep(between(w, 3*time.Second, 10*time.Second))
	heal()
	time.Sleep(resumeWithin)
	if w.expectGaps(crowd, began, resumeWithin, resumeWithin); refusals > 0 {
		w.failf("the edge gave up sessions that live, and refused %d checks", refusals)
	}
}

// edgeLosesItsFeedAfterViewersVanish has a backup with room for those who are left. The others must neither count as covered, nor take its seats.
func edgeLosesItsFeedAfterViewersVanish(w *world) {
	w.startMigrating(2, withoutLowerLayers(24), func(l *layout) { l.origins, l.relays = 1, 0 })
	crowd := w.seatOn(w.edges[0], 24)
	w.seatOn(w.edges[1], 20)
	w.vanish(crowd[6:])
	time.Sleep(3 * time.Second)
	if totals := w.totals(); totals.Covered != totals.Viewers {
		w.failf("%d of %d viewers are covered", totals.Covered, totals.Viewers)
	}
	began := now()
	w.fail(w.edges[0], "loses its feed", nil)
	w.cutLink(w.edges[0], w.origins[0])
	time.Sleep(resumeWithin)
	w.expectGaps(crowd[:6], began, longestStall, 2*time.Second)
}

// cutLink loses all packets between two nodes, and no others.
func (w *world) cutLink(a, b *server) {
	w.network.Lost = func(from, to *simnet.Machine) bool {
		return from == a.machine && to == b.machine || from == b.machine && to == a.machine
	}
}
