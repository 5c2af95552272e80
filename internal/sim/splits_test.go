package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// seatTwoSides starts a fleet that has viewers on all edges, and returns an idle origin with a relay, if there are any, and an edge or two.
func (w *world) seatTwoSides() (side []*server) {
	w.seat(w.startRedundant(seats, between(w, 3, 4)), 0.25)
	idle := slices.IndexFunc(w.origins, func(s *server) bool { return s.name != w.sender.origin })
	return slices.Concat(w.origins[idle:idle+1], w.relays[:len(w.relays)/2], w.edges[:len(w.edges)/2])
}

// split cuts the fleet in two, for longer than gossip and the tree remember the other side.
func split(w *world) {
	side := w.seatTwoSides()
	began, heal := now(), w.divide(side)
	time.Sleep(between(w, 18*time.Second, 25*time.Second))
	w.keepPicture(w.viewers, since(began), resumeWithin)
	w.await(w.arrive(3, 0), resumeWithin, "a newcomer has no picture")
	heal()
	time.Sleep(3 * time.Second)
	w.expect(w.viewers, 0, "told that the stream is not live", toldNotLive)
}

// splitRejects is split, by a firewall whose refusals are like those of machines whose nodes have stopped.
func splitRejects(w *world) {
	w.network.Rejects = true
	split(w)
}

// splitRejectsLate has the cut come, and last, for longer than a node keeps an idle connection. It then heals, and the other side crashes.
func splitRejectsLate(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery, w.network.Rejects = 2, "?origin=origin-1", true
	w.start(l)
	time.Sleep(between(w, 2*time.Minute, 5*time.Minute))
	heal := w.divide([]*server{w.origins[1], w.edges[1]})
	time.Sleep(5 * time.Minute)
	newcomer := w.arrive(1, 0)
	newcomer[0].given = w.edges[1:]
	w.await(newcomer, resumeWithin, "a newcomer has no picture")
	w.leave(newcomer)
	heal()
	time.Sleep(10 * time.Second)
	w.sender.machine.Kill()
	w.kill(w.origins[0])
	w.kill(w.edges[0])
	time.Sleep(40 * time.Second)
	newcomer = w.arrive(1, 0)
	newcomer[0].given = w.edges[1:]
	time.Sleep(startWithin)
	w.expect(newcomer, 0, "not told that the stream is not live", func(v *watcher) bool { return !toldNotLive(v) })
}

// splitRestart restarts the only edge on the side without the sender, which then never hears of the other side at first hand.
func splitRestart(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-1"
	w.start(l)
	w.network.Rejects = oneOf(w, false, true)
	time.Sleep(2 * time.Second)
	edge := w.edges[1]
	w.divide([]*server{w.origins[1], edge})
	time.Sleep(between(w, 0, 15*time.Second))
	w.kill(edge)()
	for range 7 {
		time.Sleep(between(w, time.Second, 8*time.Second))
		w.arrive(1, 0)[0].given = []*server{edge}
	}
	w.await(w.viewers, resumeWithin, "a newcomer has no picture")
	w.expect(w.viewers, 0, "told that the stream is not live", toldNotLive)
}

// restartBehindFirewall restarts a node that is origin and edge, alone or with an origin, behind a firewall that rejects their calls to the fleet.
func restartBehindFirewall(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery, w.network.Rejects = 2, "?origin=origin-1", true
	w.start(l)
	side := oneOf(w, w.edges[:1], w.edges[1:], []*server{w.edges[1], w.origins[1]})
	heal := w.divide(side)
	time.Sleep(between(w, 0, 15*time.Second))
	var restarts []func()
	for _, s := range side {
		restarts = append(restarts, w.kill(s))
	}
	side[0].role = "origin,edge"
	for _, restart := range restarts {
		restart()
	}
	for range 7 {
		time.Sleep(between(w, 100*time.Millisecond, 8*time.Second))
		w.arrive(1, 0)[0].given = side[:1]
	}
	heal()
	w.await(w.viewers, 15*time.Second, "no picture once the firewall is open")
	w.expect(w.viewers, 0, "told that the stream is not live", toldNotLive)
}

// sideDies has viewers wait for a stream beside machines that are off, whose doors they are told of as lost.
func sideDies(w *world) {
	side := w.seatTwoSides()
	w.leave(w.viewers)
	w.sender.machine.Kill()
	for _, s := range side {
		w.cut(s, everyone)
	}
	w.faults = append(w.faults, fault{server: side[0], from: now(), until: forever, total: true}) // nothing is sent
	time.Sleep(time.Minute)                                                                       // gossip may take half of that to give them up
	waiting := w.arrive(6, 2*time.Second)
	for _, v := range waiting {
		v.given = w.edges[len(w.edges)-1:]
	}
	time.Sleep(between(w, 10*time.Second, 20*time.Second))
	w.expect(waiting, 0, "told anything but unavailable", func(v *watcher) bool {
		return len(v.setbacks) == 0 || slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason != string(signal.Unavailable) })
	})
	w.publish("")
	w.await(waiting, startWithin, "no picture soon after the start")
}

// splitNewcomers gives viewers one door, on the side without the sender, once gossip has given the other side up.
func splitNewcomers(w *world) {
	side := w.seatTwoSides()
	w.divide(side)
	time.Sleep(between(w, 25*time.Second, 40*time.Second))
	newcomers := w.arrive(3, 0)
	for _, v := range newcomers {
		v.given = side[len(side)-1:]
	}
	w.await(newcomers, resumeWithin, "a newcomer has no picture")
}

// sideStops kills the sender, and then an origin and edges together. Their machines say so, which is no cut.
func sideStops(w *world) { w.stopSide(w.seatTwoSides()) }

// sideHangsAndStops has them hang first, for longer than an idle connection is kept. Nobody watches meanwhile.
func sideHangsAndStops(w *world) {
	w.startRedundant(seats, 3)
	time.Sleep(10 * time.Second)
	idle := slices.IndexFunc(w.origins, func(s *server) bool { return s.name != w.sender.origin })
	side := []*server{w.origins[idle], w.edges[0]}
	w.sender.machine.Kill()
	for _, s := range side {
		w.pause(s)
	}
	time.Sleep(between(w, 2*time.Minute, 3*time.Minute))
	w.stopSide(side)
}

func (w *world) stopSide(side []*server) {
	w.sender.machine.Kill()
	stayers := w.viewers
	for _, s := range side {
		_, stayers = stayers.split(s)
		w.kill(s)
	}
	began := now()
	w.faults = append(w.faults, fault{server: side[0], from: began, until: forever, total: true}) // nothing is sent
	time.Sleep(30 * time.Second)
	w.expect(stayers, 0, "looked for another edge", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
	newcomer := w.arrive(1, 0)
	time.Sleep(startWithin)
	w.expect(newcomer, 0, "not told that the stream is not live", func(v *watcher) bool { return !toldNotLive(v) })
}

// drainAfterADeath drains the edge to which new viewers have just fled, while their tickets still name the dead one.
func drainAfterADeath(w *world) {
	l, _ := w.smallLayout(seats, 3)
	l.seats, l.deaf, l.thinning = 20, true, 1
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 30*time.Millisecond), 0
	w.start(l)
	crowd := w.seat(6, 1)
	first := w.edge(crowd[0].edgeAt(now()))
	movers, _ := crowd.split(first)
	w.kill(first)
	time.Sleep(between(w, 7*time.Second, 10*time.Second))
	began := now()
	w.drain(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(8 * time.Second)
	w.expectMovingPicture(movers, began, time.Second)
}

// splitDrain cuts a fleet in two, with a sender of the same camera on each side, and drains the edge of either.
func splitDrain(w *world) {
	w.startForSplitDrain()
	w.publish("?origin=origin-2&priority=1")
	w.seat(4, 1)
	w.divide([]*server{w.origins[1], w.edges[1]})
	w.drainAcross()
}

// splitDrainSameTicks has the second sender connect during the split, at an origin that has never heard of the first, and whose clock differs.
func splitDrainSameTicks(w *world) {
	w.startForSplitDrain()
	far := []*server{w.origins[1], w.edges[1]}
	w.divide(far)
	w.layout.revocations.CaughtUp = true // or nodes that start there would take no token
	offset := oneOf(w, -600*time.Millisecond, 600*time.Millisecond)
	for _, s := range far {
		s.clockOffset = offset
		w.kill(s)()
	}
	time.Sleep(5 * time.Second)
	all := w.origins
	w.origins = far[:1] // whose door the sender is given
	w.publish("?origin=origin-2&priority=0")
	w.origins = all
	w.drainAcross()
}

func (w *world) startForSplitDrain() {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.sound, l.deaf, l.thinning, l.senderQuery = 2, 20, true, true, 1, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 60*time.Millisecond), 0
	w.start(l)
	time.Sleep(between(w, 0, groupLength))
}

func (w *world) drainAcross() {
	time.Sleep(8 * time.Second)
	crowd := w.seat(6, 1)
	began, edge := now(), w.edge(crowd[0].edgeAt(now()))
	w.drain(edge)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
	w.expectMovingPicture(crowd, began, longestStall)
	w.expectNoOverlap(w.viewers)
	w.expect(w.viewers, 0, "the sound went back, or stopped for a second", func(v *watcher) bool {
		for i, s := range v.sounds[1:] {
			if last := v.sounds[i]; s.at > began && (s.number <= last.number || s.at-last.at > time.Second) {
				w.step("viewer %d heard %+v after %+v", v.id, s, last)
				return true
			}
		}
		return now()-v.sounds[len(v.sounds)-1].at > time.Second
	})
}

func toldNotLive(v *watcher) bool {
	return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.NotLive) })
}

func init() {
	schedules["split"], schedules["side-stops"] = schedule{split, 30}, schedule{sideStops, 20}
	schedules["split-newcomers"] = schedule{splitNewcomers, 20}
	schedules["split-rejects"] = schedule{splitRejects, 20}
	schedules["split-rejects-late"] = schedule{splitRejectsLate, 3}
	schedules["split-restart"] = schedule{splitRestart, 20}
	schedules["side-hangs-and-stops"] = schedule{sideHangsAndStops, 3}
	schedules["drain-after-a-death"] = schedule{drainAfterADeath, 10}
	schedules["restart-behind-firewall"] = schedule{restartBehindFirewall, 10}
	schedules["side-dies"] = schedule{sideDies, 10}
	schedules["split-drain-same-ticks"] = schedule{splitDrainSameTicks, 20}
	schedules["split-drain"] = schedule{splitDrain, 30}
}
