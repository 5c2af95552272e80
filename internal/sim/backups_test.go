package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// These schedules try the protocol between edges: who wins a pact when several nodes fail, and what stalls cost.

func init() {
	schedules["migrate-any-two-fail"] = schedule{migrateAnyTwoFail, 20}
	schedules["migrate-half-stops"] = schedule{migrateHalfStops, 20}
	schedules["migrate-fleet-pauses"] = schedule{migrateFleetPauses, 20}
	schedules["migrate-edge-stutters"] = schedule{migrateEdgeStutters, 10}
	schedules["migrate-rolling-restart"] = schedule{migrateRollingRestart, 10}
	schedules["migrate-crashes-in-turn"] = schedule{migrateCrashesInTurn, 10}
	schedules["migrate-owner-wakes-late"] = schedule{migrateOwnerWakesLate, 5}
	schedules["migrate-first-backup-is-full"] = schedule{migrateFirstBackupIsFull, 10}
	schedules["migrate-no-bad-viewer"] = schedule{migrateNoBadViewer, 3}

	schedules["migrate-after-a-handshake"] = schedule{migrateAfterAHandshake, 10}
	schedules["migrate-twice-in-a-group"] = schedule{migrateTwiceInAGroup, 10}
	schedules["migrate-at-a-keyframe"] = schedule{migrateAtAKeyframe, 20}
	schedules["migrate-in-an-overlap"] = schedule{migrateInAnOverlap, 4}
	schedules["migrate-past-a-lost-check"] = schedule{migratePastALostCheck, 8}
	schedules["migrate-after-lost-renewals"] = schedule{migrateAfterLostRenewals, 20}
	schedules["migrate-from-a-new-edge"] = schedule{migrateFromANewEdge, 6}
	schedules["migrate-in-pairs"] = schedule{migrateInPairs, 4}
	schedules["migrate-two-edges-fail"] = schedule{migrateTwoEdgesFail, 20}
	schedules["migrate-after-a-tie-breaker"] = schedule{ownerFollowsATieBreaker(0, 900*time.Millisecond), 20}
	schedules["backup-fails-in-its-takeover"] = schedule{backupFailsInItsTakeover, 0}
	schedules["migrate-most-nodes-fail"] = schedule{migrateMostNodesFail, 0}
	schedules["a-fourth-crash-with-an-idle-line"] = schedule{aFourthCrashWithAnIdleLine, 3}
	schedules["migrate-fleet-pauses-early-in-a-group"] = schedule{migrateFleetPausesEarlyInAGroup, 8}
	knownIssues["a-backup-fails-in-its-takeover"] = knownIssue{"backup-fails-in-its-takeover", `had no video`, 1, 3}
	knownIssues["a-backup-fails-with-most-of-its-arbiters"] = knownIssue{"migrate-most-nodes-fail", `had no video`, 1, 3}
}

// withSpares adds an idle origin, and perhaps relays.
func (w *world) withSpares(l *layout) {
	l.origins, l.relays, l.senderQuery = 2, oneOf(w, 0, 2), "?origin=origin-2"
}

// migrateAnyTwoFail takes an edge away together with an origin or a relay. The edge's viewers migrate, and no others do.
func migrateAnyTwoFail(w *world) {
	w.startMigrating(between(w, 3, 5), w.withSpares)
	crowd := w.seatMixed(12)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, others := crowd.split(edge)
	w.silence(edge)
	w.silence(oneOf(w, slices.Concat(w.origins[:1], w.relays)...))
	time.Sleep(6 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectGaps(own, began, videoGap, time.Second) // the backup may have to find another relay
	w.expectMigrations(others, began, 0)
	w.expectGaps(others, began, w.bystanderGap(), w.bystanderGap())
}

// bystanderGap is the longest gap for the viewers of a healthy edge while other nodes fail. One of them may be its relay.
func (w *world) bystanderGap() time.Duration {
	if len(w.relays) > 0 {
		return time.Second
	}
	return bystanderGap
}

// migrateHalfStops takes half of each tier away. The viewers of the other half keep their sessions.
func migrateHalfStops(w *world) {
	w.startMigrating(between(w, 2, 8), w.withSpares)
	stayers := w.seatMixed(16)
	began := now()
	for _, s := range slices.Concat(w.origins[:1], w.relays[:len(w.relays)/2], w.edges[:len(w.edges)/2]) {
		_, stayers = stayers.split(s)
		oneOf(w, w.kill, w.pause)(s)
	}
	time.Sleep(6 * time.Second)
	w.expectMigrations(stayers, began, 0)
	w.expectGaps(stayers, began, w.bystanderGap(), w.bystanderGap())
	w.viewers = stayers // a stock client whose edge stopped together with its backups has no video
}

func hasMigrated(v *watcher) bool { return len(v.migrations) > 0 }

// migrateFleetPauses stops every node at once, as a virtual machine's host does. That costs the pause, and no session.
func migrateFleetPauses(w *world) {
	w.startMigrating(between(w, 2, 4), w.withSpares)
	w.pauseFleet(w.seatMixed(12).where(isStock), between(w, 300*time.Millisecond, 1100*time.Millisecond))
}

// migrateFleetPausesEarlyInAGroup stops the fleet just after a keyframe, where giving up the rest of the group would cost most.
// The next frame has just reached the edges, and may not have left them.
func migrateFleetPausesEarlyInAGroup(w *world) {
	w.startMigrating(between(w, 2, 4), w.withSpares)
	crowd, interval := w.seatMixed(12).where(isStock), w.layout.stream.interval()
	w.awaitKeyframe(crowd[0])
	time.Sleep(interval - now()%interval + between(w, 5*time.Millisecond, 15*time.Millisecond))
	w.pauseFleet(crowd, between(w, 700*time.Millisecond, 900*time.Millisecond))
}

func (w *world) pauseFleet(crowd audience, length time.Duration) {
	began := now()
	for _, s := range w.servers() {
		time.AfterFunc(length+between(w, 0, 50*time.Millisecond), w.pause(s))
	}
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	w.expectGaps(crowd, began, length+freeze, length+freeze)
}

// migrateEdgeStutters has a busy machine stop an edge again and again, for longer than a lease. Its backups learn to wait.
// The other edges have too few viewers for it to be found degraded.
func migrateEdgeStutters(w *world) {
	w.startMigrating(between(w, 2, 4))
	crowd := slices.Concat(w.seatOn(w.edges[0], 6), w.seatOn(w.edges[1], 2))
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	for stall := 220 * time.Millisecond; now() < began+10*time.Second; stall = between(w, 100*time.Millisecond, 700*time.Millisecond) {
		resume := w.pause(edge)
		time.Sleep(stall)
		resume()
		time.Sleep(between(w, 200*time.Millisecond, time.Second))
	}
	time.Sleep(2 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	own, others := crowd.split(edge)
	w.expectGaps(others, began, bystanderGap, bystanderGap)

	began = now()
	w.kill(edge) // which they notice as soon as ever
	time.Sleep(4 * time.Second)
	w.expectGaps(own, began, videoGap, audioGap)
}

// migrateRollingRestart drains and replaces every edge in turn, twice over. Sessions are as well covered afterwards as before.
func migrateRollingRestart(w *world) {
	w.startMigrating(between(w, 2, 4), func(l *layout) { l.stream.frameRate = 25 })
	crowd, began := w.seatMixed(8), now()
	for _, i := range slices.Concat(w.random.Perm(len(w.edges)), w.random.Perm(len(w.edges))) {
		restart := w.drain(w.edges[i])
		time.Sleep(oneOf(w, 0, 8*time.Second))
		restart()
		time.Sleep(oneOf(w, 500*time.Millisecond, 4*time.Second))
	}
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, resumeWithin, forever)
	w.expectGaps(crowd.where(isStock), began, bystanderGap, bystanderGap)

	began = now()
	w.kill(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd.where(isStock), began, videoGap, audioGap)
}

// migrateCrashesInTurn kills a stock client's edge more often than an idle SSRC could bear. Losses are still repaired afterwards.
func migrateCrashesInTurn(w *world) {
	w.startMigrating(between(w, 2, 3))
	crowd, began := w.seatMixed(8).where(isStock), now()
	w.crashInTurn(crowd[0], between(w, lease.MaxJumps, 2*lease.MaxJumps-1))
	w.expectGaps(crowd, began, videoGap, audioGap)
	w.expectRepairs(crowd[0])
}

// expectRepairs has a viewer lose some packets, which must cost it no frame.
func (w *world) expectRepairs(v *watcher) {
	began := now()
	heal := w.cut(w.edge(v.edgeAt(now())), toViewers)
	time.Sleep(120 * time.Millisecond)
	heal()
	time.Sleep(3 * time.Second)
	w.expect(audience{v}, 0, "lost a frame", lostAFrameSince(began))
}

// crashInTurn kills a viewer's edge so many times. Each edge is started again.
func (w *world) crashInTurn(v *watcher, times int) {
	for range times {
		restart := w.kill(w.edge(v.edgeAt(now())))
		time.Sleep(between(w, 0, 5*time.Second))
		restart()
		time.Sleep(between(w, 8*time.Second, 12*time.Second))
	}
}

// aFourthCrashWithAnIdleLine has a stock client offer a line of audio for a stream that has none.
func aFourthCrashWithAnIdleLine(w *world) {
	w.startMigrating(3, func(l *layout) { l.sound = false })
	w.layout.sound = true
	crowd := w.seatOn(w.edges[0], 1)
	w.crashInTurn(crowd[0], lease.MaxJumps+1)
	w.await(crowd, resumeWithin, "no picture after a fourth crash")
}

// migrateOwnerWakesLate wakes an edge whose backup has taken over and has since been restarted. The new process must not renew the old one's pact.
func migrateOwnerWakesLate(w *world) {
	w.startMigrating(3)
	crowd, began := w.seatMixed(8), now()
	resume := w.pause(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(3 * time.Second)
	w.kill(w.edge(crowd[0].edgeAt(now())))()
	time.Sleep(between(w, 0, 3*time.Second))
	resume()
	time.Sleep(5 * time.Second)
	w.expectMigrations(crowd[:1], began, 2)
	w.expectGaps(crowd[:1], began, videoGap, audioGap)
}

// migrateFirstBackupIsFull fills one of a crowd's two backups, and then takes its edge away. The other backup gets the sessions.
func migrateFirstBackupIsFull(w *world) {
	const seats = 12
	w.startMigrating(3, withoutLowerLayers(seats))
	crowd := w.seatOn(w.edges[0], seats)
	w.seatOn(w.edges[1], seats)
	began := now()
	oneOf(w, w.kill, w.drain)(w.edges[0])
	time.Sleep(6 * time.Second)
	w.expectMigrations(crowd, began, 1)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// seatOn seats stock clients on one edge.
func (w *world) seatOn(edge *server, count int) audience {
	crowd := w.arrive(count, time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, true, "?edge="+edge.name
	}
	time.Sleep(4 * time.Second)
	w.expect(crowd, 0, "not watching on "+edge.name, func(v *watcher) bool { return !v.watchesAt(now()) || v.edgeAt(now()) != edge.name })
	return crowd
}

// migrateTwoEdgesFail takes two edges away, too close together for one to take over from the other. Every session has a backup that survives.
func migrateTwoEdgesFail(w *world) {
	w.startMigrating(between(w, 3, 6), oneOf(w, w.withSpares, func(*layout) {}))
	crowd, began := w.seatMixed(24), now()
	w.silence(w.edges[0])
	time.Sleep(oneOf(w, 0, between(w, 0, 150*time.Millisecond)))
	w.silence(w.edges[1])
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, videoGap+secondDelay, audioGap+secondDelay)
	w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
}

// ownerFollowsATieBreaker kills an edge that is one backup of some sessions, and breaks ties in their pact with the other. Their owner dies a little later.
func ownerFollowsATieBreaker(least, most time.Duration) func(*world) {
	return func(w *world) {
		w.killOwnerAfterATieBreaker(func() time.Duration { return between(w, 0, lease.RenewInterval) }, func() time.Duration { return between(w, least, most) })
	}
}

// killOwnerAfterATieBreaker takes the functions that say how long to wait before each death.
func (w *world) killOwnerAfterATieBreaker(first, second func() time.Duration) {
	w.startMigrating(3, w.withSpares, func(l *layout) { l.relays = 0 })
	crowd := w.seatOn(w.edges[1], 6)
	time.Sleep(first())
	began := now()
	w.kill(w.edges[0])
	time.Sleep(second())
	w.kill(w.edges[1])
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, videoGap+secondDelay, audioGap+secondDelay)
}

// migrateAfterAHandshake kills an edge in the middle of a stream of joins. Every stock client that has finished its handshake plays on.
func migrateAfterAHandshake(w *world) {
	w.startMigrating(between(w, 2, 4))
	crowd := w.arrive(between(w, 5, 40), time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, oneOf(w, true, false), "?edge="+w.edges[0].name
	}
	first := oneOf(w, crowd...)
	for limit := now() + startWithin; first.connected == 0 && now() < limit; {
		time.Sleep(time.Millisecond)
	}
	w.viewers = crowd.where(func(v *watcher) bool { return v.connected != 0 })
	time.Sleep(10 * time.Millisecond) // for a call to the backup
	w.kill(w.edges[0])
	w.await(w.viewers, videoGap, "no picture at its backup")
}

// migrateInPairs has edges fail two at a time, as in faults/edge-twice. Sessions use up their higher places, and go on at lower ones.
func migrateInPairs(w *world) {
	w.startMigrating(4, func(l *layout) { l.deaf = false })
	w.seatMixed(16)
	for range 3 {
		began, order := now(), w.random.Perm(len(w.edges))
		resumeFirst := w.pause(w.edges[order[0]])
		time.Sleep(2050 * time.Millisecond)
		resumeSecond := w.pause(w.edges[order[1]])
		time.Sleep(3 * time.Second)
		resumeFirst()
		resumeSecond()
		time.Sleep(8 * time.Second)
		w.expectGaps(w.viewers, began, resumeWithin, 1200*time.Millisecond) // a client that waits in vain for a migration takes longer
	}
}

// migrateTwiceInAGroup takes away a viewer's edge, and then its backup at about the time of the keyframe that it is waiting for.
// If that had not been sent, the third edge begins with it.
func migrateTwiceInAGroup(w *world) {
	const group = 3 * time.Second
	w.startMigrating(3, func(l *layout) { l.deaf, l.group = true, group })
	crowd := w.seatOn(w.edges[0], 1)
	keyAt := lastKeyframeAt(crowd[0]) + 2*group
	time.Sleep(keyAt - 2*time.Second - now())
	began, lead := now(), oneOf(w, between(w, 0, 100*time.Millisecond), between(w, 100*time.Millisecond, 250*time.Millisecond))
	w.kill(w.edges[0])
	time.Sleep(keyAt - lead - now())
	w.silence(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(2 * group)
	limit := 3 * time.Second
	if lead <= 100*time.Millisecond {
		limit += group // a viewer that may have had part of the keyframe waits for the next
	}
	w.expectGaps(crowd, began, limit, audioGap)
}

func lastKeyframeAt(v *watcher) (at time.Duration) {
	for _, f := range v.frames {
		if f.key {
			at = f.at
		}
	}
	return at
}

// migrateAtAKeyframe takes an edge away at about the time of a rare keyframe. If the edge failed first, its viewers go on from that one.
func migrateAtAKeyframe(w *world) {
	const group = 4 * time.Second
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.deaf, l.group = true, group })
	crowd := w.seatOn(w.edges[0], 4)
	time.Sleep(3 * group)
	lead := between(w, -100*time.Millisecond, 300*time.Millisecond)
	time.Sleep(lastKeyframeAt(crowd[0]) + 2*group - lead - now())
	began := now()
	w.silence(w.edges[0])
	time.Sleep(group + 2*time.Second)
	if lead > 120*time.Millisecond { // the keyframe's way from the origin to the viewer takes less
		w.expectGaps(crowd, began, time.Second, audioGap)
	}
	w.expectGaps(crowd, began, group+600*time.Millisecond, audioGap)
}

// backupFailsInItsTakeover cuts a backup off as it nominates itself to its first viewer.
func backupFailsInItsTakeover(w *world) {
	w.startMigrating(3)
	crowd, began, tap := w.seatOn(w.edges[0], 1), now(), w.network.Tap
	w.kill(w.edges[0])
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		tap(from, to, datagram)
		if i := slices.IndexFunc(w.edges, func(e *server) bool { return e.addr == from.Addr() }); i > 0 && w.watching[to.Addr()] && transport.Classify(datagram) == transport.KindSTUN {
			w.network.Tap = tap
			w.cut(w.edges[i], everyone)
		}
	}
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, resumeWithin, forever)
}

// migrateInAnOverlap brings one of our clients to a lower edge, which asks it to open a new session and dies while it has both.
// Only the new one may go on, or both would send the same frames.
func migrateInAnOverlap(w *world) {
	w.startMigrating(3, func(l *layout) { l.deaf = true })
	v := w.arrive(1, 0)[0]
	for range lease.MaxBackups {
		time.Sleep(4 * time.Second)
		w.drain(w.edge(v.edgeAt(now())))()
	}
	time.Sleep(8 * time.Second)
	began := now()
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(audioGap)
	lower := w.edge(v.edgeAt(now()))
	for v.connected < began && now() < began+30*time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	if v.connected < began || lower.down {
		w.failf("the session did not go on at a lower edge, or was not replaced")
		return
	}
	time.Sleep(50 * time.Millisecond)
	want := len(v.migrations)
	if v.edgeAt(now()) == lower.name {
		want++
	}
	w.kill(lower)
	if time.Sleep(resumeWithin); len(v.migrations) != want {
		w.failf("its sessions have migrated %d times, and not %d", len(v.migrations), want)
	}
}

// migratePastALostCheck kills the edge of viewers who have just joined, and whose first checks of one backup were lost.
// If that is their only backup, they are given time to check again.
func migratePastALostCheck(w *world) {
	w.startMigrating(between(w, 2, 3))
	w.network.Dropped = func(from, to netip.AddrPort) bool { return w.watching[from.Addr()] && to.Addr() == w.edges[1].addr }
	crowd := w.arrive(8, 0)
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, true, "?edge="+w.edges[0].name
	}
	if time.Sleep(time.Second); len(w.edges) == 2 {
		w.network.Dropped = nil
		time.Sleep(5 * time.Second)
	}
	began := now()
	w.kill(w.edges[0])
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// migrateAfterLostRenewals has an edge win its pacts with one backup or both, because a short loss has held up their calls. It dies soon after.
// Its sessions must be back in a pact by then. Some may still have the succession of the earlier pacts, and others that of the new ones.
func migrateAfterLostRenewals(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	crowd, rest := w.seatMixed(24).split(edge)
	w.leave(rest)
	w.side = map[netip.Addr]int{edge.addr: 1, w.edges[1].addr: 2, w.edges[2].addr: oneOf(w, 1, 2)}
	time.Sleep(400 * time.Millisecond)
	w.side = nil
	time.Sleep(between(w, 600*time.Millisecond, 1500*time.Millisecond))
	began := now()
	w.kill(edge)
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, videoGap+secondDelay, audioGap+secondDelay)
}

// migrateFromANewEdge kills an edge whose stock clients came the moment that it was ready.
func migrateFromANewEdge(w *world) {
	w.startMigrating(between(w, 2, 4))
	edge := w.edges[0]
	time.Sleep(between(w, 0, time.Second))
	w.kill(edge)()
	w.awaitReady(edge, 2*time.Second)
	crowd := w.arrive(4, 100*time.Millisecond)
	for _, v := range crowd {
		v.stock, v.query, v.given = true, "?edge="+edge.name, w.edges[:1]
	}
	time.Sleep(4 * time.Second)
	began := now()
	w.kill(edge)
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// secondDelay is how much later a session's second backup takes over than its first would.
const secondDelay = 250 * time.Millisecond

// migrateMostNodesFail leaves an edge only the origin that feeds it.
func migrateMostNodesFail(w *world) {
	crowd, began := w.killHelpers(3), now()
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, freeze, forever)
}

// migrateNoBadViewer has the links of half of the viewers go quiet for a while. Their edges are healthy, so none of them is handed over.
func migrateNoBadViewer(w *world) {
	w.startMigrating(2)
	crowd := w.seatMixed(32)
	for _, v := range crowd.where(isStock) {
		time.AfterFunc(between(w, 0, 2*time.Second), func() { v.machine.Hold(2*time.Second, 0) })
	}
	time.Sleep(7 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	w.viewers = crowd.where(func(v *watcher) bool { return !v.stock }) // P6 does not hold on the others' links
}
