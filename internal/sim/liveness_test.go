package sim

import (
	"net/http"
	"sync"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

// The leases prove that two edges never both send on a session. These schedules check that one does: whatever has happened,
// after a calm period every session is served and covered, and it then outlives its edge.

func init() {
	schedules["outlive-faults"] = schedule{outliveFaults, 12}
	schedules["outlive-overlaps"] = schedule{outliveOverlaps, 20}
	schedules["outlive-a-join-at-a-new-edge"] = schedule{outliveAJoinAtANewEdge, 4}
	schedules["outlive-an-outage-in-a-drain"] = schedule{viewerHasAnOutageInADrain, 6}
	schedules["unseen-edge"] = schedule{newcomersCannotHearTheirEdge, 4}
	schedules["slow-newcomer-at-a-deserted-edge"] = schedule{slowNewcomerFollowsAVanishedViewer, 3}
	schedules["outlive-a-cut"] = schedule{outliveACut, 8}
	schedules["outlive-a-join-in-a-restart"] = schedule{outliveAJoinInARestart, 4}
	schedules["outlive-a-backups-restart"] = schedule{backupRestartsDuringAJoin, 4}
	schedules["outlive-an-unreached-backup"] = schedule{deathBesideAnUnreachedBackup, 6}
	schedules["outlive-a-failed-heir"] = schedule{drainBesideAFailedBackup, 10}
	schedules["unreached-edge"] = schedule{newcomersMeetAnUnreachedEdge, 8}
	schedules["outlive-a-lacking-backup"] = schedule{backupLacksAStream, 8}
	schedules["outlive-a-passing-lack"] = schedule{lackPasses, 8}
	schedules["outlive-own-outages"] = schedule{loneViewerHasOutages, 10}
}

// calmPeriod is how long a fleet may take to bring every backup back.
const calmPeriod = 35 * time.Second

// expectLiveness is the check. The crowd must be all who watch.
func (w *world) expectLiveness(crowd audience) {
	w.expectCover(crowd)
	began := now()
	oneOf(w, w.drain, w.kill)(w.edge(oneOf(w, crowd...).edgeAt(now())))
	time.Sleep(resumeWithin + time.Second)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// expectCover waits for a calm period, and expects every session to be served and to have a backup.
func (w *world) expectCover(crowd audience) {
	time.Sleep(calmPeriod)
	w.expect(crowd, 0, "is not served after a calm period", func(v *watcher) bool { return !v.watchesAt(now()) })
	if totals := w.totals(); totals.Covered+totals.CoveredInInterim != len(crowd) {
		w.failf("%d and %d of %d sessions are covered after a calm period", totals.Covered, totals.CoveredInInterim, len(crowd))
	}
}

// seatStock seats stock clients wherever the doors of some edges put them.
func (w *world) seatStock(count int, doors []*server) audience {
	crowd := w.arrive(count, time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.given = true, true, doors
	}
	time.Sleep(2 * time.Second)
	return crowd
}

// outliveFaults has one edge after another fail or drain and come back, while more viewers join the others.
func outliveFaults(w *world) {
	w.startMigrating(between(w, 2, 4))
	crowd := w.seatStock(6, w.edges)
	for range between(w, 1, 3) {
		time.Sleep(between(w, 8*time.Second, 12*time.Second))
		order := w.random.Perm(len(w.edges))
		mend := oneOf(w, w.anyEdgeFault, w.anyEdgeFault, w.drain)(w.edges[order[0]])
		var mended sync.WaitGroup
		mended.Go(func() {
			time.Sleep(between(w, 200*time.Millisecond, 10*time.Second))
			mend()
		})
		time.Sleep(between(w, 0, 3*time.Second))
		crowd = append(crowd, w.seatOn(w.edges[order[1]], 2)...)
		mended.Wait()
	}
	w.expectLiveness(crowd)
}

// outliveOverlaps has two edges out of service at once, while viewers join, restart ICE and renew their tokens.
func outliveOverlaps(w *world) {
	w.startMigrating(between(w, 3, 4), func(l *layout) { l.doors = 1 })
	crowd, door := w.arrive(8, time.Second), w.frontDoors[0]
	renewal := http.Header{"Content-Type": {"application/json"}, "Authorization": {
		"Bearer " + must(token.Sign(w.ring, token.Scope{Action: token.Watch, Broadcast: broadcast}, time.Now().Add(time.Hour))),
	}}
	var events sync.WaitGroup
	soon := func(event func()) {
		wait := between(w, 4*time.Second, 8*time.Second)
		events.Go(func() { time.Sleep(wait); event() })
	}
	for _, v := range crowd {
		v.stock, v.browser = true, true
		soon(func() { w.insist(v, door, `{"renew":true,"serial":1}`, renewal) })
		if v.id%2 == 1 {
			wire := restartable(v)
			soon(func() { w.step("viewer %d restarts ICE", v.id); wire.restart(door) })
		}
	}
	order := w.random.Perm(len(w.edges))
	for _, i := range order[:2] {
		soon(func() {
			mend := oneOf(w, w.anyEdgeFault, w.anyEdgeFault, w.drain)(w.edges[i])
			time.Sleep(between(w, 200*time.Millisecond, 10*time.Second))
			mend()
		})
	}
	soon(func() { crowd = append(crowd, w.seatOn(w.edges[order[2]], 2)...) })
	events.Wait()
	w.expectLiveness(crowd)
}

// outliveACut cuts the only edge with viewers from them or from the fleet. Its backup's calls to it fail, or arrive late.
func outliveACut(w *world) {
	w.startMigrating(2)
	crowd := w.seatOn(w.edges[0], 8)
	heal := w.cut(w.edges[0], oneOf(w, viewers, nodes, toNodes))
	time.Sleep(between(w, 3*time.Second, 15*time.Second))
	heal()
	w.expectLiveness(crowd)
}

// outliveAJoinInARestart has viewers join while the only other edge is away.
func outliveAJoinInARestart(w *world) {
	w.startMigrating(2)
	restart := oneOf(w, w.drain, w.kill)(w.edges[1])
	time.Sleep(between(w, 0, 8*time.Second))
	crowd := w.seatOn(w.edges[0], 6)
	restart()
	w.expectLiveness(crowd)
}

// drainBesideAFailedBackup drains an edge just after one of its backups has failed, or long after one has lost its viewers.
func drainBesideAFailedBackup(w *world) {
	w.startMigrating(3)
	crowd := w.seatOn(w.edges[0], 10)
	var mend func()
	if oneOf(w, true, false) {
		mend = w.silence(w.edges[1])
		time.Sleep(between(w, 0, 200*time.Millisecond))
	} else {
		mend = w.cut(w.edges[1], oneOf(w, viewers, toViewers, fromViewers))
		time.Sleep(between(w, 0, 14*time.Second))
	}
	began, restart := now(), w.drain(w.edges[0])
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, freeze, freeze)
	mend()
	restart()
	w.expectLiveness(crowd)
}

// deathBesideAnUnreachedBackup kills an edge while one of its backups is cut from the viewers. That one must hand on what it wins.
func deathBesideAnUnreachedBackup(w *world) {
	w.startMigrating(3)
	crowd := w.seatOn(w.edges[0], 10)
	heal := w.cut(w.edges[1], viewers)
	time.Sleep(between(w, 0, 14*time.Second))
	began, restart := now(), w.kill(w.edges[0])
	time.Sleep(resumeWithin + time.Second)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
	heal()
	restart()
	w.expectLiveness(crowd)
}

// newcomersMeetAnUnreachedEdge has stock clients come long after one edge was cut from all viewers.
func newcomersMeetAnUnreachedEdge(w *world) {
	w.startMigrating(3)
	w.seatStock(between(w, 0, 20), w.edges)
	heal := w.cut(w.edges[0], viewers)
	time.Sleep(10 * time.Second)
	var crowd audience
	for range 20 {
		crowd = append(crowd, w.seatStock(3, w.edges[1:])...)
	}
	time.Sleep(startWithin)
	w.expect(crowd, 0, "had neither video nor an alert", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
	w.expect(crowd, 0.25, "was sent to the edge", wasAborted)
	if !w.warnsOfReach() {
		w.failf("the operator is not warned")
	}
	heal()
	time.Sleep(10 * time.Second)
	if back, _ := w.seatStock(6, w.edges[1:]).split(w.edges[0]); len(back) == 0 || w.warnsOfReach() {
		w.failf("the edge is not back in service")
	}
}

// newcomersCannotHearTheirEdge has stock clients ask for an edge that hears them, and whose own packets are lost.
func newcomersCannotHearTheirEdge(w *world) {
	w.startMigrating(3)
	w.seatOn(w.edges[0], between(w, 1, 8))
	w.cut(w.edges[0], toViewers)
	crowd := w.arrive(3, 10*time.Second)
	for _, v := range crowd {
		v.stock, v.given, v.query = true, w.edges[1:], "?edge=edge-1"
	}
	time.Sleep(10*time.Second + startWithin)
	w.expect(crowd, 0, "had neither video nor an alert", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
}

// slowNewcomerFollowsAVanishedViewer has a slow handshake at a healthy edge that seems cut off.
func slowNewcomerFollowsAVanishedViewer(w *world) {
	w.startMigrating(3)
	w.vanish(w.seatOn(w.edges[0], 1))
	time.Sleep(10 * time.Second)
	crowd := w.arrive(1, 0)
	crowd[0].stock, crowd[0].query = true, "?edge=edge-1"
	until := now() + between(w, 2300*time.Millisecond, 4*time.Second)
	crowd[0].wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
		return slowHandshake{open(receiver), until}
	}
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "has no video", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.viewers = nil // the promises' limits do not hold for so slow a client
}

// slowHandshake loses a client's DTLS flights for a while.
type slowHandshake struct {
	dial.Wire
	until time.Duration
}

func (s slowHandshake) Send(to transport.Candidate, datagram []byte) {
	if now() >= s.until || transport.Classify(datagram) != transport.KindDTLS {
		s.Wire.Send(to, datagram)
	}
}

// backupLacksAStream cuts a backup from the origin of one of the sessions' two streams, and then stops their edge.
func backupLacksAStream(w *world) {
	w.startAtFirstOrigin(2, 3)
	w.publishAs(media.StreamID{Broadcast: broadcast, Stream: "cam"}, "?origin=origin-2")
	w.cutLink(w.edges[1], w.origins[0])
	time.Sleep(between(w, 4*time.Second, 12*time.Second))
	crowd := w.arrive(8, time.Second)
	for _, v := range crowd {
		v.stock, v.twoLines, v.given, v.query = true, true, w.edges[:1], "?edge=edge-1&streams=game,cam"
	}
	time.Sleep(4 * time.Second)
	began, limit := now(), freeze
	if oneOf(w, true, false) {
		w.drain(w.edges[0])
	} else {
		w.kill(w.edges[0])
		limit = resumeWithin
	}
	time.Sleep(2 * resumeWithin)
	w.keepPicture(crowd, since(began), limit)
}

// loneViewerHasOutages cuts the link of an edge's only viewer. That must not use up the session's places.
func loneViewerHasOutages(w *world) {
	w.startMigrating(3)
	w.leave(w.arrive(1, 0)) // the first viewer is a witness, whose link must lose nothing
	crowd := w.seatOn(w.edges[0], 1)
	for range 3 {
		client := crowd[0].machine
		w.network.Lost = func(from, to *simnet.Machine) bool { return from == client || to == client }
		mend := w.fail(w.edges[0], "loses its only viewer", func() { w.network.Lost = w.isCut })
		time.Sleep(between(w, 1500*time.Millisecond, 2500*time.Millisecond))
		mend()
		time.Sleep(resumeWithin)
		w.expect(crowd, 0, "has left its healthy edge", func(v *watcher) bool { return hasMigrated(v) || !v.watchesAt(now()) })
	}
}

// viewerHasAnOutageInADrain has a session handed over unheard. It must stay at its heir when its link is back.
func viewerHasAnOutageInADrain(w *world) {
	w.startMigrating(3)
	crowd := w.seatOn(w.edges[0], 4)[1:2] // the first is a witness
	client := crowd[0].machine
	w.network.Lost = func(from, to *simnet.Machine) bool { return from == client || to == client }
	w.drain(w.edges[0])
	time.Sleep(between(w, 3*time.Second, 3500*time.Millisecond))
	w.network.Lost, w.sender.keyDue = w.isCut, true
	time.Sleep(resumeWithin)
	if covered := w.totals().Covered; covered != 4 || !crowd[0].watchesAt(now()) {
		w.failf("%d of 4 sessions still have a higher edge, and the viewer watches: %v", covered, crowd[0].watchesAt(now()))
	}
}

// outliveAJoinAtANewEdge has viewers come while an edge starts that is far from its backups.
func outliveAJoinAtANewEdge(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors, l.path.Delay = 1, between(w, 12*time.Millisecond, 25*time.Millisecond) })
	w.kill(w.edges[0])()
	crowd := w.arrive(40, 2*time.Second)
	for _, v := range crowd {
		v.stock, v.query = true, "?edge=edge-1"
	}
	w.expectLiveness(crowd)
}

// lackPasses cuts an edge from the origin of one of its sessions' streams, and their backups from either origin. Only the edge's link returns.
func lackPasses(w *world) {
	w.startAtFirstOrigin(2, 3)
	w.publishAs(media.StreamID{Broadcast: broadcast, Stream: "cam"}, "?origin=origin-2")
	time.Sleep(4 * time.Second)
	crowd := w.arrive(8, time.Second)
	for _, v := range crowd {
		v.stock, v.twoLines, v.given, v.query = true, true, w.edges[:1], "?edge=edge-1&streams=game,cam"
	}
	time.Sleep(4 * time.Second)
	lost := oneOf(w, w.origins[0], w.origins[1])
	cuts := map[*simnet.Machine]*simnet.Machine{w.edges[0].machine: w.origins[1].machine}
	for _, backup := range w.edges[1:] {
		cuts[backup.machine] = lost.machine
	}
	w.network.Lost = func(from, to *simnet.Machine) bool { return cuts[from] == to || cuts[to] == from }
	mend := w.fail(w.edges[0], "loses an origin", func() { delete(cuts, w.edges[0].machine) })
	time.Sleep(between(w, 3*time.Second, 7*time.Second))
	mend()
	time.Sleep(15 * time.Second)
	w.expect(crowd, 0, "has left its healthy edge", func(v *watcher) bool { return hasMigrated(v) || !v.watchesAt(now()) })
}
