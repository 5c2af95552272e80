package sim

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

func init() {
	schedules["hand-over-with-loss"] = schedule{handOverWithLoss, 20}
	schedules["hand-over-after-a-lost-start"] = schedule{handOverAfterALostStart, 20}
	schedules["hand-over-without-feedback"] = schedule{handOverWithoutFeedback, 3}
	schedules["hand-over-after-a-keyframe-in-a-cut"] = schedule{handOverAfterAKeyframeInACut, 4}
	schedules["hand-over-to-even-out"] = schedule{handOverToEvenOut, 4}
	schedules["hand-over-to-a-full-edge"] = schedule{handOverToAFullEdge, 6}
	schedules["migrate-after-a-join"] = schedule{migrateAfterAJoin, 20}
	schedules["edge-dies-in-a-handshake"] = schedule{edgeDiesInAHandshake, 12}
	schedules["edge-is-cut-in-a-handshake"] = schedule{edgeIsCutInAHandshake, 4}
	schedules["failure-after-a-late-join"] = schedule{migrateAfterALateJoin, 0}
	knownIssues["a-failover-waits-behind-a-joiners-request"] = knownIssue{"failure-after-a-late-join", `had no video`, 1, 3}
	schedules["edge-drains-in-a-handshake"] = schedule{edgeDrainsInAHandshake, 12}
	schedules["cut-edge-answers-offers"] = schedule{cutEdgeAnswersOffers, 8}
	schedules["edge-dies-in-its-first-handshake"] = schedule{edgeDiesInItsFirstHandshake, 6}
	schedules["edge-is-cut-briefly-in-a-handshake"] = schedule{edgeIsCutBrieflyInAHandshake, 8}
	schedules["edge-and-backup-are-cut-in-a-handshake"] = schedule{edgeAndBackupAreCutInAHandshake, 8}
}

func lostAFrameSince(began time.Duration) func(*watcher) bool {
	return func(v *watcher) bool {
		frames := v.framesIn(since(began - freeze))
		return len(frames) == 0 || int(frames[len(frames)-1].number-frames[0].number) != len(frames)-1
	}
}

// handOverWithLoss loses the last packets that a draining edge sends. Only its backups can repair those, and no keyframe comes to help.
func handOverWithLoss(w *world) {
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.stream.frameRate, l.deaf, l.group = 25, true, time.Minute })
	crowd := w.seatMixed(8)
	time.Sleep(2 * time.Second)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	w.cut(edge, toViewers)
	time.Sleep(between(w, 50*time.Millisecond, 120*time.Millisecond))
	w.drain(edge)
	time.Sleep(4 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectGaps(crowd, began, freeze/2, freeze/2)
	w.expect(crowd, 0, "lost a frame", lostAFrameSince(began))
}

// handOverAfterALostStart cuts an edge from its viewers just as it sends a client's first media. The edge then drains
// or loses its feed, before it can have noticed the cut. The backup must begin with a keyframe.
func handOverAfterALostStart(w *world) {
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.stream.frameRate, l.group = 25, time.Second })
	edge := w.edge(w.seatMixed(8)[0].edgeAt(now()))
	joining := w.arrive(1, 0)
	witness, isCut, tap := joining[0], false, w.network.Tap
	witness.stock, witness.unnumbered, witness.query = true, oneOf(w, false, true), "?edge="+edge.name
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		if !isCut && witness.machine != nil && to.Addr() == witness.machine.Addr() && transport.Classify(datagram) >= transport.KindRTP {
			isCut = true
			w.cut(edge, oneOf(w, toViewers, viewers))
		}
		tap(from, to, datagram)
	}
	for until := now() + startWithin; !isCut && now() < until; {
		time.Sleep(time.Millisecond)
	}
	if oneOf(w, true, false) {
		time.Sleep(between(w, 50*time.Millisecond, 600*time.Millisecond))
		w.drain(edge)
	} else {
		w.side = map[netip.Addr]int{edge.addr: 1, w.origins[0].addr: 2}
	}
	w.await(joining, resumeWithin, "had no video from a backup")
	w.expect(joining, 0, "P1: its wire began with a delta frame", func(v *watcher) bool { return !v.firstOnWire.key })
}

// handOverWithoutFeedback drains clients that acknowledge no packet. They need no keyframe either.
func handOverWithoutFeedback(w *world) {
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.stream.frameRate, l.deaf, l.group = 25, true, time.Minute })
	crowd := w.arrive(6, time.Second)
	for _, v := range crowd {
		v.stock, v.unnumbered = true, true
	}
	time.Sleep(6 * time.Second)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	w.drain(edge)
	time.Sleep(4 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)
	w.expect(crowd, 0, "lost a frame", lostAFrameSince(began))
}

// handOverAfterAKeyframeInACut has the only keyframe come while an edge is finding out that it reaches no viewer. It must leave that to the backups.
func handOverAfterAKeyframeInACut(w *world) {
	w.startMigrating(3, func(l *layout) { l.stream.frameRate, l.deaf, l.group = 25, true, time.Minute })
	crowd, _ := w.seatMixed(24).split(w.edges[0])
	began := now()
	w.cut(w.edges[0], toViewers)
	time.Sleep(1200 * time.Millisecond)
	w.sender.keyDue = true
	time.Sleep(3 * time.Second)
	w.expectGaps(crowd, began, 2*time.Second, forever)
}

// handOverToEvenOut crowds two edges with a dead one's stock clients, and then empties one of the two.
func handOverToEvenOut(w *world) {
	l, capacity := w.smallLayout(statedBits, 3)
	l.viewerPath.Loss = 0
	w.start(l)
	time.Sleep(2 * time.Second)
	crowd := w.arrive(capacity, time.Second)
	for _, v := range crowd {
		v.stock = true
	}
	time.Sleep(5 * time.Second)
	w.kill(w.edges[0])
	time.Sleep(5 * time.Second)
	gone, crowd := crowd.split(w.edges[2])
	w.leave(gone)
	began := now()
	time.Sleep(25 * time.Second)
	evenedOut := crowd.where(func(v *watcher) bool { return v.edgeAt(now()) == w.edges[2].name })
	if len(evenedOut) == 0 {
		w.failf("no stock client has gone to the edge with room")
	}
	w.expect(evenedOut, 0, "lost a frame", lostAFrameSince(began))
	w.awaitTopLayer(evenedOut, 2*groupLength)
	w.expectGaps(crowd, began, freeze, forever)
}

// handOverToAFullEdge drains an edge beside one that has room for its viewers only on their lowest layers.
func handOverToAFullEdge(w *world) {
	l, capacity := w.smallLayout(statedBits, 2)
	l.viewerPath.Loss = 0
	w.start(l)
	time.Sleep(2 * time.Second)
	crowd, began := w.seatMixed(capacity*7/10), now()
	w.drain(w.edges[0])
	time.Sleep(10 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == w.edges[0].name })
	w.expectGaps(crowd, began, freeze, forever)
}

// migrateAfterAJoin kills an edge just after viewers have joined a stream whose sender makes keyframes only when asked.
func migrateAfterAJoin(w *world) { killAfterAJoin(w, 3*time.Second, 8*time.Second) }

// migrateAfterALateJoin has them join so late in a group that they ask for a keyframe.
func migrateAfterALateJoin(w *world) { killAfterAJoin(w, 11*time.Second, 14*time.Second) }

func killAfterAJoin(w *world, leastGroup, mostGroup time.Duration) {
	w.startMigrating(3, func(l *layout) {
		l.stream.frameRate, l.deaf, l.group = 25, false, time.Hour
		l.encoders[1].begins, l.encoders[2].begins = forever, forever // a rise to another layer would need a keyframe
	})
	crowd := w.seatMixed(9)
	time.Sleep(5 * time.Second)
	w.sender.keyDue = true
	time.Sleep(between(w, leastGroup, mostGroup))
	w.arrive(3, 0)
	time.Sleep(between(w, 700*time.Millisecond, time.Second))
	began := now()
	w.kill(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(5 * time.Second)
	w.expectGaps(crowd, began, freeze, audioGap)
}

// edgeDiesInAHandshake kills an edge while stock clients are at every step of joining it. Each must get video or learn of the failure.
func edgeDiesInAHandshake(w *world) {
	failInAHandshake(w, true, func(edge *server) { w.kill(edge) })
}

// edgeIsCutInAHandshake cuts it from the fleet instead. Its viewers still reach it, but it must finish no handshake that no backup has.
func edgeIsCutInAHandshake(w *world) {
	failInAHandshake(w, false, func(edge *server) { w.cut(edge, nodes) })
}

// cutEdgeAnswersOffers lets viewers use that edge's own door too. No backup hears of the offers that it answers just after the cut.
func cutEdgeAnswersOffers(w *world) {
	failInAHandshake(w, true, func(edge *server) { w.cut(edge, nodes) })
}

// edgeIsCutBrieflyInAHandshake has it back before its backups would abort the handshakes, but after it has lost their pacts.
func edgeIsCutBrieflyInAHandshake(w *world) {
	w.startMigrating(between(w, 2, 4))
	w.interruptHandshakes(false, func(edge *server) {
		time.AfterFunc(between(w, 600*time.Millisecond, 1300*time.Millisecond), w.cut(edge, nodes))
	})
}

// edgeAndBackupAreCutInAHandshake leaves the edge a backup that takes the keys. The other backup has none, and must not abort a session that has connected.
func edgeAndBackupAreCutInAHandshake(w *world) {
	w.startMigrating(3)
	w.interruptHandshakes(true, func(edge *server) {
		companion := w.edges[(slices.Index(w.edges, edge)+1)%len(w.edges)]
		time.AfterFunc(2*time.Second, w.divide([]*server{edge, companion}))
	})
}

// backupIsCutAsAnEdgeDiesInAHandshake keeps the keys from one backup, and also the news that the other has taken over.
func backupIsCutAsAnEdgeDiesInAHandshake(w *world) {
	w.startMigrating(3)
	joining := w.interruptHandshakes(true, func(edge *server) {
		w.side = map[netip.Addr]int{w.edges[0].addr: 1, w.edges[1].addr: 1, w.edges[2].addr: 1}
		w.side[w.edges[(slices.Index(w.edges, edge)+1)%len(w.edges)].addr] = 2
		time.Sleep(100 * time.Millisecond)
		w.kill(edge)
	})
	w.expectConsent(joining)
}

// edgeDrainsInAHandshake must hand over every stock client that it has answered, even if one of its backups has just been paused.
func edgeDrainsInAHandshake(w *world) {
	w.startMigrating(3)
	joining := w.interruptHandshakes(false, func(edge *server) {
		if oneOf(w, true, false) {
			time.AfterFunc(between(w, time.Second, 2*time.Second), w.pause(w.edges[(slices.Index(w.edges, edge)+1)%len(w.edges)]))
			time.Sleep(between(w, 0, 200*time.Millisecond))
		}
		w.drain(edge)
	})
	w.expect(w.viewers, 0, "has no video", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(joining, 0, "was aborted", wasAborted)
}

func failInAHandshake(w *world, ownDoor bool, fail func(edge *server)) {
	w.startMigrating(between(w, 2, 4))
	if !slices.ContainsFunc(w.interruptHandshakes(ownDoor, fail), wasAborted) {
		w.failf("no handshake was aborted")
	}
}

func wasAborted(v *watcher) bool {
	return slices.ContainsFunc(v.setbacks, func(s setback) bool { return errors.Is(s.err, dial.ErrEdgeFailed) && s.at <= v.offers[0]+startWithin })
}

// interruptHandshakes has an edge fail while stock clients join it, and returns those.
func (w *world) interruptHandshakes(ownDoor bool, fail func(edge *server)) audience {
	seated := w.seatMixed(12)
	time.Sleep(2 * time.Second)
	edge := w.edge(seated[0].edgeAt(now()))
	var joining audience
	for range 16 {
		v := w.arrive(1, time.Millisecond)[0]
		v.stock, v.browser, v.query, joining = true, true, "?edge="+edge.name, append(joining, v)
		if !ownDoor {
			v.given = slices.DeleteFunc(slices.Clone(w.edges), func(e *server) bool { return e == edge })
		}
		time.Sleep(between(w, 5*time.Millisecond, 20*time.Millisecond))
	}
	fail(edge)
	time.Sleep(resumeWithin + 2*time.Second)
	w.expect(joining, 0, "had neither video nor word of the failure", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
	w.expect(slices.Concat(seated, joining), 0, "was aborted although it had connected", func(v *watcher) bool { return v.connected != 0 && wasAborted(v) })
	return joining
}

// edgeDiesInItsFirstHandshake kills an edge that has no other session, and may have only just started.
func edgeDiesInItsFirstHandshake(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	if oneOf(w, true, false) {
		w.kill(edge)()
		time.Sleep(time.Second)
	}
	crowd := w.arrive(1, 0)
	v := crowd[0]
	v.stock, v.browser, v.query, v.given = true, true, "?edge="+edge.name, w.edges[:1]
	for until := now() + startWithin; len(v.sessions) == 0 && now() < until; {
		time.Sleep(time.Millisecond)
	}
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(startWithin)
	w.expect(crowd, 0, "was not told of the failure", func(v *watcher) bool { return !wasAborted(v) })
}
