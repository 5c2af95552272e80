package sim

import "time"

func init() {
	schedules["origin-stays-frozen"] = schedule{originFreezes(false), 3}
	schedules["origin-wakes-in-a-takeover"] = schedule{originFreezes(true), 10}
}

// originFreezes stops the origin on air just after another sender has connected. It may wake soon after.
func originFreezes(wakes bool) func(*world) {
	const frozenFor, takeover = 2400 * time.Millisecond, 3700 * time.Millisecond
	return func(w *world) {
		l, _ := w.smallLayout(seats, 3)
		l.origins, l.seats, l.thinning, l.group, l.senderQuery = 2, 40, 1, time.Hour, "?origin=origin-2&priority=1&apart"
		l.viewerPath.Delay, l.viewerPath.Loss = 5*time.Millisecond, 0
		w.start(l)
		crowd := w.seat(3, 1)
		time.Sleep(between(w, 4*time.Second, 5*time.Second))
		w.publish("?origin=origin-1&priority=2&apart")
		time.Sleep(500 * time.Millisecond)
		due, wake := now()+takeover, w.pause(w.origins[1])
		if time.Sleep(frozenFor); wakes {
			wake()
		}
		time.Sleep(resumeWithin)
		w.expect(crowd, 0, "no picture when the takeover was due", func(v *watcher) bool {
			return len(v.framesIn(span{due - 500*time.Millisecond, due})) == 0
		})
	}
}
