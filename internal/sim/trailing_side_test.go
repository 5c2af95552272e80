package sim

import "time"

// splitDrainTrailing is splitDrain to a side that has everything later. Its sender says so.
func splitDrainTrailing(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.sound, l.deaf, l.thinning, l.senderQuery = 2, 20, true, true, 1, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss, l.group = between(w, 5*time.Millisecond, 30*time.Millisecond), 0, 500*time.Millisecond
	w.start(l)
	behind := between(w, 650*time.Millisecond, 800*time.Millisecond)
	w.publish("?origin=origin-2&priority=1&trail=" + behind.String()).behind = behind
	time.Sleep(3 * time.Second)
	w.divide([]*server{w.origins[1], w.edges[1]})
	time.Sleep(8 * time.Second)
	crowd, _ := w.seat(6, 1).split(w.edges[0])
	if len(crowd) == 0 { // by chance, in one run of 64
		crowd, _ = w.seat(12, 1).split(w.edges[0])
	}
	if len(crowd) == 0 {
		w.failf("nobody is on the side that leads")
	}
	began := now()
	w.drain(w.edges[0])
	time.Sleep(6 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == w.edges[0].name })
	w.expectNoOverlap(crowd)
	w.expectMovingPicture(crowd, began, behind+l.group+time.Second)
	w.expect(crowd, 0, "the sound went back, or stopped", func(v *watcher) bool {
		for i, s := range v.sounds[1:] {
			if last := v.sounds[i]; s.at > began && (s.number <= last.number || s.at-last.at > behind+time.Second/2) {
				return true
			}
		}
		return now()-v.sounds[len(v.sounds)-1].at > time.Second
	})
}

func init() { schedules["split-drain-trailing"] = schedule{splitDrainTrailing, 10} }
