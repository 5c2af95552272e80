package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/lab/link"
)

func init() {
	schedules["thinned-link"] = schedule{thinnedLink, 10}
	schedules["thinned-hand-over"] = schedule{thinnedHandOver, 20}
}

// browsersShare is how much of a browser's temporal layers is disposable.
const browsersShare = 0.3

// rareKeyframes is a ladder whose sender makes a keyframe only when a schedule says so. A viewer cannot leave its layer meanwhile.
func rareKeyframes(top int) func(*layout) {
	return func(l *layout) {
		l.stream = stream{frameRate: 30, bitrates: [...]int{top / 8, top / 3, top}, disposable: browsersShare}
		l.sound, l.deaf, l.group, l.viewerPath.Loss = false, true, time.Hour, 0
	}
}

// seatBehindLinks seats viewers on the top layer whose links can be narrowed, beside witnesses whose links cannot.
func (w *world) seatBehindLinks(count int, shortestQueue, longestQueue time.Duration) (narrow, witnesses audience, narrowTo func(rate float64)) {
	var miles []*lastMile
	for _, v := range w.arrive(count, time.Second) {
		if v.id%4 == 0 {
			witnesses = append(witnesses, v)
			continue
		}
		v.stock, v.browser = true, true
		narrow, miles = append(narrow, v), append(miles, v.behind(link.Settings{}))
	}
	for range 4 {
		time.Sleep(groupLength)
		w.sender.keyDue = true
	}
	w.awaitTopLayer(narrow, groupLength)
	queue := between(w, shortestQueue, longestQueue)
	return narrow, witnesses, func(rate float64) {
		w.step("links carry %.0f bit/s, behind queues of %v", rate, queue)
		for _, m := range miles {
			m.set(link.Settings{Rate: link.Rate(rate), Queue: queue})
		}
	}
}

func lacksAReferenceSince(began time.Duration) func(*watcher) bool {
	return func(v *watcher) bool {
		frames := v.framesIn(since(began))
		for i := 1; i < len(frames); i++ {
			if last := frames[i-1]; frames[i].number-last.number > 2 || frames[i].number-last.number == 2 && last.disposable {
				return true
			}
		}
		return len(frames) == 0
	}
}

// thinnedLink narrows links to less than their layer needs, but more than its references do. Their video goes on at a lower frame rate until a keyframe comes.
func thinnedLink(w *world) {
	rate := between(w, 600_000, 2_000_000)
	l := twoEdges(stream{}, 0, simnet.Path{})
	rareKeyframes(rate)(&l)
	w.start(l)
	narrow, witnesses, narrowTo := w.seatBehindLinks(8, 100*time.Millisecond, 500*time.Millisecond)
	began := now()
	narrowTo(between(w, 0.88, 0.98) * float64(rate))
	time.Sleep(5 * time.Second)
	settled := now()
	time.Sleep(20 * time.Second)
	w.expect(narrow, 0, "skipped the rest of a group", lacksAReferenceSince(settled))
	narrowTo(0)
	time.Sleep(5 * time.Second)
	widened := now()
	time.Sleep(2 * groupLength)
	w.expect(narrow, 0, "lost a frame on a wide link", lostAFrameSince(widened))
	w.expect(witnesses, 0, "lost a frame", lostAFrameSince(began))
}

// thinnedHandOver loses the last packets that a draining edge sends to viewers for whom it passes frames over.
// Their backups must repair each packet with the frame that it was part of, since no keyframe comes to help.
func thinnedHandOver(w *world) {
	rate := between(w, 600_000, 2_000_000)
	w.startMigrating(between(w, 2, 3), rareKeyframes(rate))
	narrow, _, narrowTo := w.seatBehindLinks(8, 100*time.Millisecond, 500*time.Millisecond)
	narrowTo(0.9 * float64(rate))
	time.Sleep(between(w, 8*time.Second, 10*time.Second))
	edge, began := w.edge(narrow[0].edgeAt(now())), now()
	own, _ := narrow.split(edge)
	w.expect(own, 0, "is not thinned", func(v *watcher) bool { return !lostAFrameSince(began)(v) })
	w.cut(edge, toViewers)
	time.Sleep(between(w, 80*time.Millisecond, 150*time.Millisecond))
	w.drain(edge)
	narrowTo(0)
	time.Sleep(4 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectGaps(narrow, began, freeze, forever)
}
