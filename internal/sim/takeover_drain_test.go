package sim

import "time"

// takeoverDrain has a higher priority take the stream while a draining edge's viewers wait for a keyframe of long groups.
func takeoverDrain(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.deaf, l.thinning, l.senderQuery = 2, 20, true, 1, "?origin=origin-1&priority=1"
	l.sound, l.group = oneOf(w, true, false), between(w, 4*time.Second, 6*time.Second)
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 30*time.Millisecond), 0
	w.start(l)
	crowd := w.seat(6, 1)
	w.publish("?origin=origin-2&priority=2")
	time.Sleep(between(w, 0, 2*l.group))
	began, edge := now(), w.edge(crowd[0].edgeAt(now()))
	w.drain(edge)
	time.Sleep(12 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
	w.expectMovingPicture(crowd, began, time.Second)
	w.expect(crowd, 0, "was sent a picture in two sessions", func(v *watcher) bool { return v.sentTwice })
}

// splitDrainOverlap holds a drain across a split to P2 on the wire. Neither edge knows where the other's pictures end or begin.
func splitDrainOverlap(w *world) {
	splitDrain(w)
	w.expect(w.viewers, 0, "was sent a picture in two sessions", func(v *watcher) bool { return v.sentTwice })
}

func init() {
	schedules["takeover-drain"] = schedule{takeoverDrain, 30}
	schedules["split-drain-overlap"] = schedule{splitDrainOverlap, 0}
	knownIssues["sessions-overlap-across-a-split"] = knownIssue{"split-drain-overlap", `in two sessions`, 7, 300}
}
