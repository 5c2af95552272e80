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

func toldNotLive(v *watcher) bool {
	return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.NotLive) })
}

func init() {
	schedules["split"], schedules["side-stops"] = schedule{split, 30}, schedule{sideStops, 20}
}
