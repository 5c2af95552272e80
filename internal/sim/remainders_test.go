package sim

import (
	"net/netip"
	"time"

	"spillway.example/spillway/internal/control/affinity"
)

// These schedules bring about what is left of bugs that are partly fixed.
func init() {
	addKnownIssue("a-long-burst-ends-a-handshake", longBurstInAHandshake, `left a healthy edge in the handshake`)
	addKnownIssue("a-small-stream-reaches-a-fourth-edge", smallAudienceComesAtOnce, `although three have seats for all`)
	addKnownIssue("a-nat-bars-a-late-backup", backupIsAwayAsAViewerJoinsThroughANAT, `had no video`)
	sideEffects["a-nat-bars-a-late-backup"] = longGap

	// Only about two seeds in three show this.
	const name = "a-small-stream-reaches-a-fourth-edge"
	knownIssues[name] = knownIssue{name, knownIssues[name].reason, 1, 40}
}

// backupIsAwayAsAViewerJoinsThroughANAT has a NAT give each peer another port. An edge learns its own only from the viewer's packets.
func backupIsAwayAsAViewerJoinsThroughANAT(w *world) {
	w.startMigrating(2, w.withSpares)
	crowd := w.joinUntil(func(v *watcher) bool { return len(v.sessions) > 0 })
	viewer, backup, knowsPort := crowd[0].machine.Addr(), w.edges[1], false
	w.network.Dropped = func(from, to netip.AddrPort) bool {
		knowsPort = knowsPort || from.Addr() == viewer && to.Addr() == backup.addr && !backup.down
		return from.Addr() == backup.addr && to.Addr() == viewer && !knowsPort
	}
	restart := w.kill(backup)
	time.Sleep(40 * time.Second) // until the viewer has stopped checking it
	restart()
	time.Sleep(20 * time.Second)
	began := now()
	w.kill(w.edges[0])
	time.Sleep(2 * resumeWithin)
	w.expectGaps(crowd, began, resumeWithin, forever)
}

// longBurstInAHandshake has browsers lose more datagrams in a row than the edge's checks use up.
func longBurstInAHandshake(w *world) {
	startForHandshakes(w)
	crowd := w.arrive(4, time.Second)
	for _, v := range crowd {
		(&burstyWire{up: true, flight: 1, length: 40}).through(v)
	}
	time.Sleep(resumeWithin)
	w.expect(crowd, 0, "left a healthy edge in the handshake", func(v *watcher) bool { return len(v.sessions) > 1 })
}

// smallAudienceComesAtOnce has a few viewers come faster than their home edges admit them.
func smallAudienceComesAtOnce(w *world) {
	const seats = 60
	id := w.startTournament(8, seats, 9, func(l *layout) { l.costs = slower(measured, 1, 25) })[0]
	w.arriveAt(id, seats/3, 100*time.Millisecond)
	time.Sleep(6 * time.Second)
	if names := w.carriers(id); len(names) > affinity.GroupSize {
		w.failf("the stream reaches %d edges, although three have seats for all", len(names))
	}
}
