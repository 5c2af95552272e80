package sim

import "time"

// startTwins starts an encoder that makes keyframes only on request, with a connection to each of two origins.
func (w *world) startTwins(delay time.Duration) (primary, standby *sender) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.thinning, l.group, l.senderDelay, l.senderQuery = 2, 40, 1, time.Hour, delay, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss = 10*time.Millisecond, 0
	w.start(l)
	primary, standby = w.sender, w.publish("?origin=origin-2&priority=1")
	primary.twin, standby.twin = standby, primary
	time.Sleep(4 * time.Second)
	return primary, standby
}

// twinLeaves has a distant encoder lose one of its connections, in a fleet that is whole. Its movers then wait for no turn.
func twinLeaves(w *world) {
	primary, standby := w.startTwins(between(w, 200*time.Millisecond, 250*time.Millisecond))
	oneOf(w, standby.leave, standby.machine.Kill, func() { standby.machine.Kill(); w.kill(w.origins[1]) },
		primary.leave, primary.machine.Kill, func() { primary.machine.Kill(); w.kill(w.origins[0]) })()
	time.Sleep(10 * time.Second)
	crowd := w.seat(2, 1)
	for range 3 {
		time.Sleep(between(w, 3*time.Second, 8*time.Second))
		began, restart := now(), w.kill(w.edge(crowd[0].edgeAt(now())))
		time.Sleep(resumeWithin)
		w.keepPicture(crowd, since(began), resumeWithin-requestGap) // no request has gone out lately
		restart()
	}
}

func init() { schedules["twin-leaves"] = schedule{twinLeaves, 20} }
