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
	w.expectNoOverlap(crowd)
}

// splitDrainWithoutAudio drains an edge that plays on until its own sender's next keyframe. The other side's may come meanwhile.
// There is no audio, which would show the clients early that the sides differ.
func splitDrainWithoutAudio(w *world) {
	w.noMigration = true
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.sound, l.deaf, l.thinning, l.senderQuery = 2, 20, false, true, 1, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss, l.group = between(w, 5*time.Millisecond, 60*time.Millisecond), 0, groupLength
	w.start(l)
	time.Sleep(between(w, 0, groupLength))
	behind := between(w, 0, 300*time.Millisecond)
	w.publish("?origin=origin-2&priority=1&trail=" + behind.String()).behind = behind
	time.Sleep(3 * time.Second)
	crowd := w.arrive(5, time.Second)
	for _, v := range crowd {
		v.query = "?edge=" + w.edges[0].name
	}
	time.Sleep(4 * time.Second)
	w.divide([]*server{w.origins[1], w.edges[1]})
	time.Sleep(between(w, 4*time.Second, 8*time.Second))
	w.drain(w.edges[0])
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "does not play on the other side", func(v *watcher) bool { return v.edgeAt(now()) != w.edges[1].name || !v.watchesAt(now()) })
	w.expectNoOverlap(crowd)
}

// expectNoOverlap holds the witnesses among a crowd to P2 on the wire, across their sessions.
func (w *world) expectNoOverlap(crowd audience) {
	w.expect(crowd, 0, "was sent a picture in two sessions", func(v *watcher) bool { return v.sentTwice })
}

func init() {
	schedules["takeover-drain"] = schedule{takeoverDrain, 30}
	schedules["split-drain-without-audio"] = schedule{splitDrainWithoutAudio, 20}
}
