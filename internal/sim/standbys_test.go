package sim

import "time"

// startTwins starts an encoder that makes keyframes only on request, with a connection to each of two origins.
func (w *world) startTwins(origins int, delay time.Duration) (primary, standby *sender) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.thinning, l.group, l.senderDelay, l.senderQuery = origins, 40, 1, time.Hour, delay, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss = 10*time.Millisecond, 0
	w.start(l)
	primary, standby = w.sender, w.publish("?origin=origin-2&priority=1")
	primary.twin, standby.twin = standby, primary
	time.Sleep(4 * time.Second)
	return primary, standby
}

// twinLeaves has a distant encoder lose one of its connections, in a fleet that is whole. Its movers then get their keyframes at once.
// The origins are the voters, so that the death of one and then of an edge leaves a majority.
func twinLeaves(w *world) { w.loseATwin(3) }

// twinLeavesTwoOrigins has an edge for its third voter, so those two deaths leave no majority.
func twinLeavesTwoOrigins(w *world) { w.loseATwin(2) }

func (w *world) loseATwin(origins int) {
	primary, standby := w.startTwins(origins, between(w, 200*time.Millisecond, 250*time.Millisecond))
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

// twinLeavesAfterARequest kills an edge just as its viewer has risen to the top layer, on a keyframe that the distant encoder was asked for.
func twinLeavesAfterARequest(w *world) {
	_, standby := w.startTwins(3, between(w, 200*time.Millisecond, 250*time.Millisecond))
	standby.leave()
	time.Sleep(10 * time.Second)
	crowd := w.seat(1, 1)
	w.awaitTopLayer(crowd, 10*time.Second)
	restart := w.kill(w.edge(crowd[0].edgeAt(now())))
	w.awaitKeyframe(crowd[0]) // on the lowest layer
	restart()
	time.Sleep(freeze)
	w.awaitTopLayer(crowd, 10*time.Second)
	began := now()
	w.kill(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(resumeWithin)
	w.keepPicture(crowd, since(began), resumeWithin-requestGap)
}

// twinsLoseTheirVoters kills an origin and then the viewers' edges, so that for a while only one of three voters is alive.
// Viewers who fail over then depend on periodic keyframes, and no two requests may meet as the voters return.
func twinsLoseTheirVoters(w *world) {
	w.startTwins(2, between(w, 200*time.Millisecond, 250*time.Millisecond))
	w.layout.group = groupLength
	w.kill(oneOf(w, w.origins...))
	time.Sleep(10 * time.Second)
	crowd := w.seat(2, 1)
	for range 3 {
		time.Sleep(between(w, 3*time.Second, 8*time.Second))
		began, restart := now(), w.kill(w.edge(crowd[0].edgeAt(now())))
		time.Sleep(resumeWithin + time.Second)
		w.keepPicture(crowd, since(began), resumeWithin)
		restart()
	}
}

// twinsOriginFails has the origin on air fail in a fleet that is seconds old, while viewers keep asking for keyframes.
func twinsOriginFails(w *world) {
	w.startTwins(2, between(w, 5*time.Millisecond, 60*time.Millisecond))
	crowd := w.seat(4, 1)
	w.restless(crowd, 30*time.Second)
	time.Sleep(between(w, 0, 3*time.Second))
	began, mend := now(), oneOf(w, w.kill, w.pause, w.drain, func(s *server) func() { return w.cut(s, oneOf(w, nodes, toNodes, fromNodes)) })(w.origins[0])
	time.Sleep(between(w, 4*time.Second, 8*time.Second))
	mend()
	time.Sleep(14 * time.Second)
	w.keepPicture(crowd, since(began), startWithin)
}

// twinsPathHolds has the path to the primary hold its requests for seconds, while the standby takes over.
func twinsPathHolds(w *world) {
	primary, _ := w.startTwins(2, between(w, 60*time.Millisecond, 120*time.Millisecond))
	w.layout.group = groupLength // no request can be made while one is held
	w.restless(w.seat(4, 1), 30*time.Second)
	for range 2 {
		time.Sleep(between(w, 0, 3*time.Second))
		hold := between(w, 2*time.Second, 5*time.Second)
		w.step("the primary's path holds packets for %v", hold)
		primary.machine.Hold(hold, hold)
		time.Sleep(hold + 9*time.Second)
	}
}

// randomElections strikes one encoder's origins and paths, in a fleet whose nodes draw the election's times at random.
func randomElections(w *world) {
	w.randomElections = true
	primary, standby := w.startTwins(2, between(w, 5*time.Millisecond, 100*time.Millisecond))
	crowd := w.seat(4, 1)
	w.restless(crowd, time.Minute)
	for range 6 {
		side, lasts := between(w, 0, 1), between(w, 200*time.Millisecond, 5*time.Second)
		mend := oneOf(w, w.kill, w.pause, func(origin *server) func() { return w.divide([]*server{origin, w.edges[side]}) }, func(*server) func() {
			oneOf(w, primary, standby).machine.Hold(oneOf(w, 0, lasts), lasts)
			return func() {}
		})(w.origins[side])
		time.Sleep(lasts)
		mend()
		time.Sleep(between(w, 0, 8*time.Second))
	}
	if len(crowd[0].framesIn(since(0))) == 0 {
		panic("nothing was played, so nothing was judged")
	}
}

func init() {
	schedules["random-elections"] = schedule{randomElections, 40}
	schedules["twin-leaves"] = schedule{twinLeaves, 20}
	schedules["twin-leaves-after-a-request"] = schedule{twinLeavesAfterARequest, 8}
	addKnownIssue("no-majority-no-keyframe", twinLeavesTwoOrigins, `a gap over 3s`)
	schedules["twins-lose-their-voters"] = schedule{twinsLoseTheirVoters, 20}
	schedules["twins-origin-fails"] = schedule{twinsOriginFails, 40}
	schedules["twins-path-holds"] = schedule{twinsPathHolds, 20}
}
