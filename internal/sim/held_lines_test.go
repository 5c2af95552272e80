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
}

// edgeWithHeldLinesDies kills an edge many of whose viewers wait for room for a second stream. The others have room for all their first ones.
func edgeWithHeldLinesDies(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{200_000, 200_000, 200_000}}, 200*time.Millisecond, simnet.Path{Bitrate: 14e6, Queue: 100 * time.Millisecond})
	l.edges, l.doors, l.maxMbit = 3, 1, 14
	w.start(l)
	w.publishAs(cam, "")
	crowd := w.seatPages(96, false)
	time.Sleep(6 * time.Second)
	adders, _ := crowd.split(w.edges[0])
	w.wishWithin(adders, time.Second, viewer.Wish{Stream: streamName}, viewer.Wish{Stream: cam.Stream})
	time.Sleep(6 * time.Second)
	w.kill(w.edges[0])
	time.Sleep(3 * resumeWithin)
	w.expect(adders, 0, "lost the stream that it had", func(v *watcher) bool { return !v.watchesAt(now()) })
	stayers := adders[:len(adders)/2]
	w.leave(crowd.where(func(v *watcher) bool { return !slices.Contains(stayers, v) }))
	w.waitOut(stayers, resumeWithin, "lacks the added stream although there is room", func(v *watcher) bool { return !v.playsOther(1) })
	w.viewers = nil // the refusals that go with it are not judged
}
