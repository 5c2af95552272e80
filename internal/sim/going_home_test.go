package sim

import (
	"net/netip"
	"slices"
	"time"
)

func init() {
	schedules["home-after-a-lost-zone"] = schedule{goHomeAfterALostZone, 4}
	schedules["home-is-out-of-reach"] = schedule{homeIsOutOfReach, 2}
	schedules["new-edge-takes-its-share"] = schedule{newEdgeTakesItsShare, 4}
	schedules["drain-beside-new-edges"] = schedule{drainBesideNewEdges, 6}
}

// expectEveryFrame holds a crowd to an unbroken run of pictures from a time on.
func (w *world) expectEveryFrame(crowd audience, from time.Duration) {
	w.expect(crowd, 0, "missed a frame", func(v *watcher) bool {
		frames := v.framesIn(since(from))
		for i := 1; i < len(frames); i++ {
			if frames[i].number != frames[i-1].number+1 {
				w.step("viewer %d got frame %d at %v, after %d at %v", v.id, frames[i].number, frames[i].at, frames[i-1].number, frames[i-1].at)
				return true
			}
		}
		return !v.watchesAt(now())
	})
}

// expectSeats expects so many of the crowd on each of some edges.
func (w *world) expectSeats(crowd audience, edges []*server, least, most int) {
	for _, edge := range edges {
		if own, _ := crowd.split(edge); len(own) < least || len(own) > most {
			w.failf("%s has %d of %d viewers at %v, and not %d to %d", edge.name, len(own), len(crowd), now(), least, most)
		}
	}
}

// seatAbroad takes the edges of the second of two zones away, and returns once its viewers play in the first.
func (w *world) seatAbroad() (crowd audience, restart func()) {
	w.homes = map[netip.Addr]viewerHome{}
	w.startMigrating(4, func(l *layout) {
		l.doors, l.zones = oneOf(w, 0, 2), zoning{count: 2, delay: between(w, time.Millisecond, 100*time.Millisecond)}
	})
	time.Sleep(3 * time.Second)
	w.arriveIn(1, 4, time.Second)
	crowd = w.arriveIn(2, 10, time.Second)
	time.Sleep(5 * time.Second)
	var restarts []func()
	for _, s := range w.inZone(slices.Concat(w.edges, w.frontDoors), 2) {
		restarts = append(restarts, w.kill(s))
	}
	time.Sleep(10 * time.Second)
	w.expectSeats(crowd, w.inZone(w.edges, 2), 0, 0)
	return crowd, func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

func goHomeAfterALostZone(w *world) {
	crowd, restart := w.seatAbroad()
	restart()
	began := now()
	time.Sleep(45 * time.Second)
	w.expectSeats(crowd, w.inZone(w.edges, 1), 0, 0)
	w.expectSeats(crowd, w.inZone(w.edges, 2), 3, 7)
	w.expectEveryFrame(w.viewers, began)
	w.keepPicture(w.viewers, since(began), freeze)
	w.expect(crowd, 0, "asked a door over twice", func(v *watcher) bool { return v.offersIn(since(began)) > 2 })
}

// homeIsOutOfReach has the zone come back for the fleet, but not for its viewers. Each tries it once.
func homeIsOutOfReach(w *world) {
	crowd, restart := w.seatAbroad()
	isViewer := func(addr netip.AddrPort) bool { return w.watching[addr.Addr()] }
	w.network.Dropped = func(from, to netip.AddrPort) bool { return isViewer(from) && w.zoneOf(to.Addr()) == 2 }
	restart()
	back := now()
	time.Sleep(80 * time.Second)
	w.expect(crowd, 0, "is sent home again and again", func(v *watcher) bool {
		tries := slices.DeleteFunc(slices.Clone(v.sessions), func(s session) bool { return s.granted < back || w.zoneOf(w.edge(s.edge).addr) != 2 })
		return !v.watchesAt(now()) || len(tries) > 0 && tries[len(tries)-1].granted-tries[0].granted > resumeWithin
	})
	w.keepPicture(crowd, since(back), resumeWithin)
	w.viewers = nil // that try is a failover, for which the judge knows of no fault
}

// seatBeforeNewEdges seats viewers while some edges have yet to start, and then starts those.
func (w *world) seatBeforeNewEdges(old, added, viewers int, changes ...func(*layout)) audience {
	w.startMigrating(old, append(changes, func(l *layout) { l.doors = 1 })...)
	crowd := w.arrive(viewers, time.Second)
	time.Sleep(5 * time.Second)
	for _, edge := range w.newServers("edge", 3, old+added)[old:] {
		w.edges = append(w.edges, edge)
		w.boot(edge)
		for i := range w.seconds {
			w.seconds[i].edges = append(w.seconds[i].edges, w.seconds[i].edges[0])
		}
	}
	return crowd
}

func newEdgeTakesItsShare(w *world) {
	old := between(w, 1, 3)
	crowd, began := w.seatBeforeNewEdges(old, 1, 6*(old+1)), now()
	time.Sleep(50 * time.Second)
	w.expectSeats(crowd, w.edges, 5, 7)
	w.expect(crowd, 1.2/float64(old+1), "moved", func(v *watcher) bool { return v.movedIn(since(began)) })
	settled := now()
	time.Sleep(25 * time.Second)
	w.expect(crowd, 0, "moved in an even fleet", func(v *watcher) bool { return v.offersIn(since(settled)) > 0 })
	w.expectEveryFrame(crowd, began)
}

// drainBesideNewEdges replaces both edges, whose sessions have only each other as backups.
func drainBesideNewEdges(w *world) {
	crowd := w.seatBeforeNewEdges(2, 2, 24)
	time.Sleep(between(w, 2*time.Second, 6*time.Second))
	began := now()
	w.drain(w.edges[0])
	time.Sleep(4 * time.Second)
	w.expectSeats(crowd, w.edges[1:], 4, 13)
	w.drain(w.edges[1])
	time.Sleep(6 * time.Second)
	w.expectSeats(crowd, w.edges[2:], 10, 14)
	w.expectEveryFrame(crowd, began)
}
