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
func sideStops(w *world) {
	side := w.seatTwoSides()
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

// splitDrain cuts a fleet in two, with a sender of the same camera on each side, and drains the edge of either.
func splitDrain(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.seats, l.sound, l.deaf, l.thinning, l.senderQuery = 2, 20, true, true, 1, "?origin=origin-1&priority=2"
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 60*time.Millisecond), 0
	w.start(l)
	time.Sleep(between(w, 0, groupLength))
	w.publish("?origin=origin-2&priority=1")
	w.seat(4, 1)
	w.divide([]*server{w.origins[1], w.edges[1]})
	time.Sleep(8 * time.Second)
	crowd := w.seat(6, 1)
	began, edge := now(), w.edge(crowd[0].edgeAt(now()))
	w.drain(edge)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
	w.expectMovingPicture(crowd, began, longestStall)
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
	schedules["split-newcomers"] = schedule{splitNewcomers, 0}
	schedules["split-drain"] = schedule{splitDrain, 30}
}
