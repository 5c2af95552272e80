package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/node"
)

func init() { schedules["revocations-zone-lost"] = schedule{revokingOutlivesAZone, 6} }

// revokingOutlivesAZone has the keepers chosen while only one zone has edges. That zone is lost once the others' are back.
func revokingOutlivesAZone(w *world) {
	w.keepDisks(func(config *node.Config) { config.Public = false })
	l, _ := w.smallLayout(seats, 6)
	l.origins, l.relays, l.doors, l.thinning, l.noMigration = 3, 0, 0, 1, true
	l.zones = zoning{count: 3, delay: between(w, time.Millisecond, 40*time.Millisecond)}
	w.start(l)
	time.Sleep(2 * time.Second)
	lost := between(w, 1, 3)
	var restarts []func()
	for _, edge := range w.edges {
		if w.zoneOf(edge.addr) != lost {
			restarts = append(restarts, w.kill(edge))
		}
	}
	must(w.revoke(w.origins[0], false, "ann"))
	time.Sleep(80 * time.Second)
	for _, restart := range restarts[:between(w, 1, len(restarts))] {
		restart()
	}
	time.Sleep(10 * time.Second)
	for _, s := range w.inZone(w.servers(), lost) {
		oneOf(w, w.kill, w.pause)(s)
	}
	time.Sleep(between(w, 0, 10*time.Second))
	left := slices.DeleteFunc(slices.Clone(w.origins), func(s *server) bool { return w.zoneOf(s.addr) == lost })
	if _, err := w.revoke(left[0], false, "bob"); err != nil || w.accepts(left[1], "bob") || w.accepts(left[1], "ann") || !w.accepts(left[1], "eve") {
		w.failf("with zone %d lost, revoking gives %v, or a door does not obey", lost, err)
	}
}
