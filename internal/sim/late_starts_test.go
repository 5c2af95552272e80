package sim

import "time"

// In these schedules a stock client's first picture could be late.
func init() {
	addKnownIssue("a-stuttering-edge-holds-its-joiners", edgeStuttersInAHandshake, `started late`)
	schedules["hand-over-before-the-first-frame"] = schedule{edgeDrainsBeforeTheFirstFrame, 10}
}

func (w *world) expectTimelyStarts(joining audience) {
	w.expect(joining, 0, "started late", func(v *watcher) bool { return len(v.frames) > 0 && v.frames[0].at > v.offers[0]+startWithin })
}

// edgeStuttersInAHandshake stops an edge's process again and again, each time too briefly for its backups to act.
func edgeStuttersInAHandshake(w *world) {
	w.startMigrating(3)
	w.expectTimelyStarts(w.interruptHandshakes(false, func(edge *server) {
		for range 6 {
			resume := w.pause(edge)
			time.Sleep(650 * time.Millisecond)
			resume()
			time.Sleep(5 * time.Millisecond)
		}
	}))
}

// edgeDrainsBeforeTheFirstFrame drains an edge as a stock client joins it, just after a keyframe of a sender that ignores requests.
// With only one backup, the hand-over could come before the first frame.
func edgeDrainsBeforeTheFirstFrame(w *world) {
	w.startMigrating(2, func(l *layout) {
		l.deaf, l.group, l.viewerPath.Delay = true, 4*time.Second, oneOf(w, l.viewerPath.Delay, time.Millisecond)
	})
	w.awaitKeyframe(w.seatMixed(4)[0])
	joining := w.arrive(1, 0)
	v := joining[0]
	v.stock, v.browser = true, true
	for until := now() + startWithin; len(v.sessions) == 0 && now() < until; {
		time.Sleep(time.Millisecond)
	}
	w.drain(w.edge(v.edgeAt(now())))
	time.Sleep(resumeWithin)
	w.expectTimelyStarts(joining)
}
