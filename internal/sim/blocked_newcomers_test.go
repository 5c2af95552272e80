package sim

import (
	"net/netip"
	"slices"
	"time"
)

func init() {
	schedules["drain-beside-blocked-newcomers"] = schedule{drainBesideBlockedNewcomers, 6}
}

// drainBesideBlockedNewcomers has the only other edge hear of nobody but newcomers whose firewall lets no media pass.
func drainBesideBlockedNewcomers(w *world) {
	w.startMigrating(2, func(l *layout) { l.doors = 1 })
	crowd := w.seatOn(w.edges[0], between(w, 4, 12))
	blocked := w.arrive(30, 30*time.Second)
	for _, v := range blocked {
		v.stock, v.query = true, "?edge="+w.edges[1].name
	}
	w.network.Dropped = func(from, _ netip.AddrPort) bool {
		return slices.ContainsFunc(blocked, func(v *watcher) bool { return v.machine != nil && v.machine.Addr() == from.Addr() })
	}
	time.Sleep(between(w, 16*time.Second, 22*time.Second))
	began := now()
	w.drain(w.edges[0])
	time.Sleep(10 * time.Second)
	w.keepPicture(crowd, since(began), freeze)
	w.viewers = crowd // the others can have no picture
}
