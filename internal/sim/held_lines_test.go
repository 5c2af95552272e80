package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["held-lines-migrate"] = schedule{edgeWithHeldLinesDies, 2}
	schedules["held-lines-ask-again"] = schedule{func(w *world) {
		w.noMigration = true
		edgeWithHeldLinesDies(w)
	}, 2}
	schedules["opened-line-migrates"] = schedule{edgeDiesAfterALineOpens, 2}
	provoke("an-added-stream-takes-a-movers-room", func(w *world) { w.killEdgeOfAdders(108, 1) }, `lost the stream that it had`, 20)
}

// edgeWithHeldLinesDies leaves room for all that was playing, and for few of the streams that were waiting. Those open once others have left.
func edgeWithHeldLinesDies(w *world) {
	crowd, adders := w.killEdgeOfAdders(60, 6)
	stayers := adders.where(func(v *watcher) bool { return !v.playsOther(1) })
	stayers = stayers[:min(len(stayers), 4)]
	w.leave(crowd.where(func(v *watcher) bool { return !slices.Contains(stayers, v) }))
	w.waitOut(stayers, resumeWithin, "lacks the added stream although there is room", func(v *watcher) bool { return !v.playsOther(1) })
}

// edgeDiesAfterALineOpens kills an edge soon after it has found room for a stream that had waited. The backup must go on with that stream too.
func edgeDiesAfterALineOpens(w *world) {
	crowd, adders := w.seatAdders(60, 6)
	lacksIt := func(v *watcher) bool { return !v.playsOther(1) }
	stayer := adders.where(lacksIt)[:1]
	w.leave(crowd.where(func(v *watcher) bool { return v != stayer[0] }))
	w.waitOut(stayer, resumeWithin, "lacks the added stream although there is room", lacksIt)
	time.Sleep(time.Second)
	w.kill(w.edges[0])
	time.Sleep(2 * time.Second) // a backup opens no held line so soon
	w.expect(stayer, 0, "lacks the added stream that it was playing", lacksIt)
	w.viewers = nil // the refusals before are not judged
}

// seatAdders has the first edge's viewers add a stream of so many times the bitrate, for which some wait.
// The other edges have room for everybody's first stream.
func (w *world) seatAdders(viewers int, gain float64) (crowd, adders audience) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{200_000, 200_000, 200_000}}, 200*time.Millisecond, simnet.Path{Bitrate: 14e6, Queue: 100 * time.Millisecond})
	l.edges, l.doors, l.maxMbit = 3, 1, 14
	w.start(l)
	w.publishAs(cam, "").gain = gain
	crowd = w.seatPages(viewers, false)
	time.Sleep(6 * time.Second)
	adders, _ = crowd.split(w.edges[0])
	w.wishWithin(adders, time.Second, viewer.Wish{Stream: streamName}, viewer.Wish{Stream: cam.Stream})
	time.Sleep(6 * time.Second)
	return crowd, adders
}

// killEdgeOfAdders kills the edge at which some of those wait.
func (w *world) killEdgeOfAdders(viewers int, gain float64) (crowd, adders audience) {
	crowd, adders = w.seatAdders(viewers, gain)
	w.kill(w.edges[0])
	time.Sleep(3 * resumeWithin)
	w.expect(adders, 0, "lost the stream that it had", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.viewers = nil // the refusals that go with it are not judged
	return crowd, adders
}
