package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/simnet"
)

// In these schedules an edge is filled by viewers who are seated already, or by its path's narrowing. Nobody who changed nothing may pay for that.

func init() {
	schedules["full-of-shown-players"] = schedule{wishesOutgrowALink(viewer.Wish{Stream: streamName, Layer: 2, Paused: true}), 3}
	schedules["full-of-raised-layers"] = schedule{wishesOutgrowALink(viewer.Wish{Stream: streamName}), 3}
	schedules["full-of-added-lines"] = schedule{linesOutgrowALink, 3}
	schedules["full-beside-hidden-players"] = schedule{fullBesideHiddenPlayers, 2}
	schedules["full-of-stock-players"] = schedule{narrowsUnderStockPlayers, 3}
	schedules["full-beside-an-empty-edge"] = schedule{stockPlayersLoseTheirSeats, 3}
	schedules["full-host-stalls"] = schedule{hostStalls, 4}
}

// startStatedEdge starts one edge without a door, whose link is truly stated.
func (w *world) startStatedEdge(s stream, mbit int) {
	l := twoEdges(s, 200*time.Millisecond, simnet.Path{Bitrate: float64(mbit) * 1e6, Queue: 100 * time.Millisecond})
	l.edges, l.doors, l.maxMbit = 1, 1, mbit
	w.start(l)
}

// wishWithin has each viewer of a crowd change to some wishes, within a time.
func (w *world) wishWithin(crowd audience, spread time.Duration, wishes ...viewer.Wish) {
	for _, v := range crowd {
		w.network.After(between(w, 0, spread), func() { v.wish(func([]viewer.Wish) []viewer.Wish { return wishes }) })
	}
}

// wishesOutgrowALink has most viewers of a half empty edge go from a modest wish to the top layer, which is several times too much.
func wishesOutgrowALink(modest viewer.Wish) func(*world) {
	return func(w *world) {
		w.startStatedEdge(stream{frameRate: 10, bitrates: [...]int{100_000, 400_000, between(w, 900_000, 1_500_000)}}, between(w, 10, 14))
		changers := w.seatPages(between(w, 20, 30), false)
		w.wishWithin(changers, time.Second, modest)
		time.Sleep(4 * time.Second)
		others := w.seatPages(10, false)
		w.wishWithin(others, 0, viewer.Wish{Stream: streamName})
		time.Sleep(between(w, 8*time.Second, 8*time.Second+groupLength))
		began := now()
		w.wishWithin(changers, between(w, 0, time.Second), viewer.Wish{Stream: streamName, Layer: 2})
		time.Sleep(2 * time.Second)
		w.await(changers, time.Second, "its video has not returned")
		time.Sleep(6 * time.Second)
		w.neverFreeze(others, since(began))
		w.expect(changers, 0.8, "stays on the lowest layer although there is room", func(v *watcher) bool { return v.frames[len(v.frames)-1].layer == 0 })
	}
}

// linesOutgrowALink has the oldest viewers add a stream, for which only some of them have room until the others leave.
func linesOutgrowALink(w *world) {
	w.startStatedEdge(stream{frameRate: 10, bitrates: [...]int{200_000, 200_000, 200_000}}, 14)
	w.publishAs(cam, "")
	adders := w.seatPages(20, false)
	others := w.seatPages(20, false)
	time.Sleep(6 * time.Second)
	began := now()
	w.wishWithin(adders, between(w, 0, 3*time.Second), viewer.Wish{Stream: streamName}, viewer.Wish{Stream: cam.Stream})
	time.Sleep(16 * time.Second)
	w.neverFreeze(w.viewers, since(began))
	playsAdded := func(v *watcher) bool { return v.playsOther(len(v.core.Target().Wishes()) - 1) }
	if served := adders.count(playsAdded); served == 0 || served == len(adders) {
		w.failf("%d of %d have the added stream", served, len(adders))
	}
	w.leave(others)
	w.waitOut(adders, resumeWithin, "lacks the added stream although there is room", func(v *watcher) bool { return !playsAdded(v) })
}

// fullBesideHiddenPlayers brings more viewers than an unstated path carries, to an edge most of whose sessions are sent nothing.
func fullBesideHiddenPlayers(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 100_000, 100_000}}, 200*time.Millisecond, simnet.Path{})
	l.edges, l.seats = 1, 1000
	w.start(l)
	first, hidden := w.seatCalmly(20), w.seatCalmly(between(w, 110.0, 140))
	w.wishWithin(hidden, time.Second, viewer.Wish{Stream: streamName, Paused: true})
	time.Sleep(3 * time.Second)
	w.layout.path = simnet.Path{Bitrate: between(w, 7.5e6, 8.5e6), Queue: 150 * time.Millisecond}
	w.edges[0].machine.SetPath(w.layout.path)
	later := w.arrive(90, 18*time.Second)
	time.Sleep(20 * time.Second)
	settled := now()
	time.Sleep(10 * time.Second)
	w.keepPicture(first, since(settled), freeze)
	w.expect(later, 0.99, "was not refused", func(v *watcher) bool {
		return !slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Full) || s.reason == string(signal.Measuring) })
	})
	w.viewers = first // the others' reasons are judged by what the path carries, and not by the room that is kept of it
}

// narrowsUnderStockPlayers takes away over half of a path for some seconds. Its viewers have no lower layer, and would never ask again.
func narrowsUnderStockPlayers(w *world) {
	const onWire = 125e3
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 100_000, 100_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	crowd := w.arrive(between(w, 60, 80), 5*time.Second)
	for _, v := range crowd {
		v.stock, v.browser = true, true
	}
	time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
	w.edges[0].machine.SetPath(simnet.Path{Bitrate: float64(len(crowd)) * onWire * between(w, 0.3, 0.5), Queue: between(w, 60*time.Millisecond, 200*time.Millisecond)})
	time.Sleep(between(w, time.Second, 6*time.Second))
	w.edges[0].machine.SetPath(simnet.Path{})
	w.waitOut(crowd, 25*time.Second, "stays dark after the path has widened", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(crowd, 0, "stays dark after the path has widened", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.viewers = nil // P6 cannot hold on such a path, and a stock player can be told no reason
}

// hostStalls has the link of a nearly full edge run at half its rate or less for about half a second, as on a host that steals time.
// Its viewers have no lower layer.
func hostStalls(w *world) {
	const onWire = 230e3
	l := twoEdges(stream{frameRate: 15, bitrates: [...]int{200_000, 200_000, 200_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges, l.doors, l.path = 1, 1, simnet.Path{Bitrate: 20e6, Queue: between(w, 50*time.Millisecond, 200*time.Millisecond)}
	l.maxMbit = oneOf(w, 20, 20, 0)
	w.start(l)
	crowd := w.arrive(int(between(w, 0.65, 0.75)*l.path.Bitrate/onWire), 8*time.Second)
	time.Sleep(between(w, 18*time.Second, 18*time.Second+groupLength))
	crowd = crowd.watchingAt(now()) // an unstated path may have no room for the last few
	began, slow := now(), l.path
	slow.Bitrate *= between(w, 0.25, 0.5)
	w.edges[0].machine.SetPath(slow)
	time.Sleep(between(w, 400*time.Millisecond, 600*time.Millisecond))
	w.edges[0].machine.SetPath(l.path)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "was sent away", func(v *watcher) bool { return len(v.sessions) > 1 || !v.watchesAt(now()) })
	w.keepPicture(crowd, since(began), longestStall)
}

// stockPlayersLoseTheirSeats narrows one of two edges for good. Those whom it has shed must reach the other, or get their seats back.
func stockPlayersLoseTheirSeats(w *world) {
	const onWire = 125e3
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 100_000, 100_000}}, 100*time.Millisecond, simnet.Path{})
	w.start(l)
	crowd := w.arrive(60, 5*time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, true, "?edge="+w.edges[0].name
	}
	time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
	w.edges[0].machine.SetPath(simnet.Path{Bitrate: float64(len(crowd)) * onWire * between(w, 0.5, 0.7), Queue: 100 * time.Millisecond})
	time.Sleep(17 * time.Second)
	w.expect(crowd, 0, "stays dark beside an edge with room", func(v *watcher) bool { return len(v.framesIn(since(now()-resumeWithin))) == 0 })
	w.viewers = nil // as above
}
