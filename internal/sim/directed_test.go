package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules each bring about the trigger of one known issue, so they need no search for a seed.
func init() {
	schedules["calls-are-cut-in-a-handshake"] = schedule{edgeLosesItsCalls, 10}
	for name, bug := range map[string]struct {
		play   func(*world)
		reason string
	}{
		"a-paused-edge-costs-more-audio":         {edgeIsPaused, `lost audio`},
		"a-cut-backup-aborts-a-migrated-session": {backupIsCutAsAnEdgeDiesInAHandshake, `no consent check was answered`},
		"a-keyframe-follows-a-death":             {edgeDiesJustBeforeAKeyframe, `had no video`},
		"a-sender-restarts-as-an-edge-dies":      {senderRestartsAsAnEdgeDies, `had no video`},
		"an-interim-edge-repairs-nothing":        {lossWhileTheSelectedEdgeIsAway, `lost a frame`},
		"an-overstated-path-freezes-its-viewers": {crowdAtAnOverstatedPath, `a seated viewer froze`},
	} {
		schedules[name] = schedule{bug.play, 0}
		knownIssues[name] = knownIssue{name, bug.reason, 1, 10}
	}
	provoke("a-deep-queue-keeps-collapsing", pathNarrowsBehindADeepQueue, `still froze|a long gap without a reason`, 120)
	provoke("an-unproven-path-refuses-migrations", edgeDiesBesideAnUnprovenPath, `asked again`, 150)
	schedules["interim-keyframes-are-lost"] = schedule{keyframesAreLostInTheInterim, 6}
}

func (w *world) expectNoOffers(crowd audience, began time.Duration) {
	w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
}

// edgeLosesItsCalls cuts an edge's TCP to all other nodes during a viewer's handshake. It still has its feed and its viewers.
func edgeLosesItsCalls(w *world) {
	w.startMigrating(3)
	edge := w.edges[0]
	w.seatOn(edge, 4)
	crowd := w.arrive(1, 0)
	crowd[0].query = "?edge=" + edge.name
	for until := now() + startWithin; len(crowd[0].sessions) == 0 && now() < until; {
		time.Sleep(time.Millisecond)
	}
	began := now()
	w.cutCalls(edge)
	time.Sleep(5 * time.Second)
	w.expectNoOffers(crowd, began)
}

// pathNarrowsBehindADeepQueue leaves an edge little more than its viewers' lowest layers take.
func pathNarrowsBehindADeepQueue(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{120_000, 300_000, 700_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	crowd := w.seatCalmly(80)
	w.edges[0].machine.SetPath(simnet.Path{Bitrate: 12e6, Queue: 800 * time.Millisecond})
	time.Sleep(15 * time.Second)
	settled := now()
	time.Sleep(20 * time.Second)
	w.expect(crowd, 0, "still froze 15 s after the path had narrowed", func(v *watcher) bool { return v.longestGap(since(settled)).length() > freeze })
}

// edgeDiesBesideAnUnprovenPath kills an edge whose neighbour's path has no limit, but has never carried so many viewers.
func edgeDiesBesideAnUnprovenPath(w *world) {
	w.start(twoEdges(stream{frameRate: 10, bitrates: [...]int{80_000, 80_000, 80_000}}, 250*time.Millisecond, simnet.Path{}))
	for i, count := range []int{160, 60} {
		for _, v := range w.arrive(count, 5*time.Second) {
			v.query = "?edge=" + w.edges[i].name
		}
	}
	time.Sleep(8 * time.Second)
	began := now()
	w.kill(w.edges[0])
	time.Sleep(resumeWithin)
	w.expectNoOffers(w.viewers, began)
}

// edgeDiesBesideOneBusyNeighbour kills one of two edges. The other's stated path carries all viewers once it has lowered their layers.
func edgeDiesBesideOneBusyNeighbour(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 200_000, 300_000}}, 250*time.Millisecond, simnet.Path{Bitrate: 16e6, Queue: 100 * time.Millisecond})
	l.doors, l.maxMbit = 1, 16
	w.start(l)
	crowd, began := w.seatCalmly(90), now()
	w.kill(w.edges[0])
	time.Sleep(resumeWithin)
	w.expectNoOffers(crowd.watchingAt(now()), began)
}

// awaitKeyframe returns just after a viewer has had its next keyframe.
func (w *world) awaitKeyframe(v *watcher) {
	for began := now(); now() < began+2*groupLength && !slices.ContainsFunc(v.framesIn(since(began)), func(f shown) bool { return f.key }); {
		time.Sleep(5 * time.Millisecond)
	}
}

// edgeDiesJustBeforeAKeyframe has a sender that ignores requests make its keyframe while the dead edge's lease still runs.
func edgeDiesJustBeforeAKeyframe(w *world) {
	w.startMigrating(3, func(l *layout) { l.deaf = true })
	crowd := w.seatMixed(4).where(isStock)
	w.awaitKeyframe(crowd[0])
	time.Sleep(groupLength - 150*time.Millisecond)
	began := now()
	w.kill(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(resumeWithin)
	w.expectGaps(crowd, began, freeze, forever)
}

// senderRestartsAsAnEdgeDies has a sender with a trail publish again while its viewers migrate.
func senderRestartsAsAnEdgeDies(w *world) {
	w.statesNoTrail = true
	w.startMigrating(3, func(l *layout) { l.deaf = false })
	crowd := w.seatMixed(6)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	w.sender.leave()
	w.kill(edge)
	w.sender = w.publish("")
	time.Sleep(2 * resumeWithin)
	w.expectGaps(own, began, startWithin, forever)
}

// seatInTheInterim drains the higher of some stock clients' two edges, and leaves it stopped. Their feedback still goes there.
func (w *world) seatInTheInterim() audience {
	w.startMigrating(2, func(l *layout) { l.stream.frameRate = 25 })
	crowd := w.seatOn(w.edges[0], 2)
	w.drain(w.edges[0])()
	time.Sleep(4 * time.Second)
	w.drain(w.edges[1])
	time.Sleep(2 * time.Second)
	return crowd
}

// keyframesAreLostInTheInterim loses a part of every keyframe. Each would otherwise cost its whole group.
func keyframesAreLostInTheInterim(w *world) {
	crowd, began := w.seatInTheInterim(), now()
	deltaSize := w.layout.stream.bitrates[media.MaxLayers-1] / 8 / w.layout.stream.frameRate * 6 / 5 // and more
	w.ail(w.edges, "loses packets of keyframes", true, nil)
	for range 4 {
		time.Sleep(between(w, time.Second, 1800*time.Millisecond))
		w.sender.keyDue = true
		sawKey := false
		w.network.TooLarge = func(_, to netip.AddrPort, size int) bool {
			first := !sawKey && size > deltaSize && to.Addr() == crowd[0].machine.Addr()
			sawKey = sawKey || first
			return first
		}
	}
	time.Sleep(2 * time.Second)
	w.keepPicture(crowd, since(began), freeze)
}

func lossWhileTheSelectedEdgeIsAway(w *world) {
	crowd := w.seatInTheInterim()
	began, heal := now(), w.cut(w.edges[0], toViewers)
	time.Sleep(120 * time.Millisecond)
	heal()
	time.Sleep(3 * time.Second)
	w.expect(crowd, 0, "lost a frame", lostAFrameSince(began))
}

// crowdAtAnOverstatedPath states three times the rate that an edge's path carries.
func crowdAtAnOverstatedPath(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 100_000, 100_000}}, 250*time.Millisecond, simnet.Path{Bitrate: 10e6, Queue: 300 * time.Millisecond})
	l.edges, l.doors, l.maxMbit = 1, 1, 30
	w.start(l)
	first := w.seatCalmly(50)
	w.arrive(150, time.Second)
	time.Sleep(8 * time.Second)
	w.neverFreeze(first, since(0))
}

// edgeIsPaused holds a paused edge's viewers to the gap in audio that a dead edge's have.
func edgeIsPaused(w *world) {
	w.startMigrating(3)
	crowd := w.seatOn(w.edges[0], 2)
	w.pause(w.edges[0])
	time.Sleep(audioGap + 100*time.Millisecond)
	w.expect(crowd, 0, "lost audio for too long", func(v *watcher) bool { return now()-v.sounds[len(v.sounds)-1].at > audioGap })
	time.Sleep(resumeWithin)
}
