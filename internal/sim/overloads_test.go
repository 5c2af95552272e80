package sim

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/simnet"
)

// calm has no trouble at all: the fleet carries its capacity at the top layer.
func calm(scarce ...resource) func(*world) {
	return func(w *world) {
		first := w.seat(w.startSmall(oneOf(w, scarce...), between(w, 1, 3)), 0.8)
		time.Sleep(5 * time.Second)
		w.keepPicture(first, since(0), freeze)
		w.awaitTopLayer(first, 0)
	}
}

// fill brings an idle edge nearly all that its processor carries, within a second.
func fill(w *world) { w.seat(w.startSmall(processor, 1), 0.9) }

// surge brings one of some multiples of the capacity within a few seconds.
func surge(scarce resource, times ...int) func(*world) {
	return func(w *world) {
		capacity := w.startSmall(scarce, between(w, 1, 2))
		first := w.seat(capacity, between(w, 0.3, 0.7))
		w.overload(scarce, capacity, first, oneOf(w, times...), between(w, time.Second, 5*time.Second))
	}
}

// swell brings twice the capacity, at a pace at which an edge can measure what it carries on the way.
func swell(scarce resource) func(*world) {
	return func(w *world) {
		capacity := w.startSmall(scarce, 1)
		w.overload(scarce, capacity, w.seat(capacity, between(w, 0.3, 0.7)), 2, between(w, 6*time.Second, 8*time.Second))
	}
}

// overload fills an audience up to so many times the capacity, and then takes the crowd away again.
func (w *world) overload(scarce resource, capacity int, first audience, times int, within time.Duration) {
	began, crowd := now(), w.arrive(times*capacity-len(first), within)
	time.Sleep(max(10*time.Second, within+5*time.Second))
	w.keepGoodput(since(began))
	// Layers are lowered before anyone is refused, and that makes room for more than the capacity.
	if watching := len(w.viewers.watchingAt(now())); watching < capacity || scarce != seats && watching < capacity*5/4 {
		w.failf("viewers are refused with room to spare: %d watch, and the fleet carries %d at the top layer", watching, capacity)
	}
	oneOf(w, w.leave, w.vanish)(crowd)
	w.expectAdmission(10 * time.Second)
	w.keepPicture(first, since(began), w.toleratedGap())
}

// handshakeRush brings twice or ten times the new HTTPS connections that a core can take, to an edge that has room.
func handshakeRush(w *world) {
	l, capacity := w.smallLayout(processor, 1)
	l.https, l.costs = true, measured
	l.costs.TLS *= time.Duration(oneOf(w, 1, 3)) // ECDSA or RSA
	w.start(l)
	w.rushDoor(w.seat(capacity, between(w, 0.3, 0.7)), oneOf(w, 2, 2, 10))
}

// rushDoor brings so many times the connections that a door promises to answer in a second.
func (w *world) rushDoor(first audience, times int) {
	began, crowd := now(), w.arrive(times*statedConnections, time.Second)
	time.Sleep(time.Second + startWithin + 100*time.Millisecond)
	refused := crowd.where(func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Full) })
	})
	w.expect(refused, 0.9, "never told to wait longer for the crowd", func(v *watcher) bool {
		return !slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.wait > signal.Full.RetryAfter() })
	})
	w.vanish(crowd)
	w.expectAdmission(10 * time.Second)
	w.keepPicture(first, since(began), freeze)
}

// moverRush kills one of two edges, whose viewers are seconds' worth of joins for the other.
func moverRush(w *world) {
	_, others := w.seatAtSlowDoors().split(w.edges[0])
	began := now()
	w.kill(w.edges[0])
	time.Sleep(7 * time.Second)
	w.keepPicture(others, since(began), freeze)
}

// newcomerRush brings so many times the joins a second that the edges can do.
func newcomerRush(times time.Duration) func(*world) {
	return func(w *world) {
		first, began := w.seatAtSlowDoors(), now()
		w.arrive(2*len(first), 3*time.Second/times)
		time.Sleep(7 * time.Second)
		w.keepPicture(first, since(began), freeze)
	}
}

// seatAtSlowDoors starts two edges on which a join takes 10 ms, and seats viewers who keep them a third busy.
func (w *world) seatAtSlowDoors() audience {
	const each, perViewer = 150, 280 * time.Microsecond // each second, at the measured costs
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{})
	l.costs, l.thinning = slower(measured, 1, 5), between(w, 0.3, 0.45)/each/perViewer.Seconds()
	w.start(l)
	w.arrive(2*each, 4*time.Second)
	time.Sleep(between(w, 6*time.Second, 6*time.Second+groupLength))
	return w.viewers
}

// squeeze takes away most of an edge's processor or path, so that not even the lowest layers fit, and gives it back.
func squeeze(scarce resource) func(*world) {
	return func(w *world) {
		w.squeezeFullEdge(w.startSmall(scarce, 1), map[resource]int{processor: 4, bits: 7}[scarce])
	}
}

func (w *world) squeezeFullEdge(capacity, divisor int) {
	all := w.arrive(capacity*9/10, 3*time.Second)
	time.Sleep(between(w, 5*time.Second, 5*time.Second+groupLength))
	all = all.watchingAt(now())
	slices.SortFunc(all, func(a, b *watcher) int { return cmp.Compare(a.sessions[0].granted, b.sessions[0].granted) })
	oldest, edge := all[:len(all)/3], w.edges[0]
	widen := w.squeeze(edge, divisor)
	time.Sleep(8 * time.Second)
	settled := now()
	time.Sleep(4 * time.Second)
	w.keepPicture(oldest, since(settled), w.toleratedGap())
	w.expect(all, 0, "neither a picture nor a reason on a squeezed edge", func(v *watcher) bool {
		return v.longestGap(since(settled)).length() > longestStall && !v.toldWhyIn(since(0))
	})
	widen()
	w.awaitTopLayer(all, time.Minute)
}

// narrowsBriefly narrows an edge's path for a second, while far viewers come and go at a steady rate.
func narrowsBriefly(w *world) {
	w.narrowInAChurn(8, 1, simnet.Path{Bitrate: 10e6, Queue: 200 * time.Millisecond})
}

// narrowInAChurn has the viewers come for some seconds before the path narrows, and widens it again after some more.
func (w *world) narrowInAChurn(before, lasts int, narrow simnet.Path) {
	const perSecond, stay = 15, 10 * time.Second
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{250_000, 250_000, 250_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges, l.viewerPath = 1, simnet.Path{Delay: 100 * time.Millisecond, Loss: 0.025}
	w.start(l)
	churn := func(seconds int) {
		for range seconds {
			crowd := w.arrive(perSecond, time.Second)
			time.AfterFunc(stay, func() { w.leave(crowd) })
			time.Sleep(time.Second)
		}
	}
	churn(before)
	from := now()
	w.edges[0].machine.SetPath(narrow)
	churn(lasts)
	w.edges[0].machine.SetPath(l.path)
	w.narrowed = span{from, now() + narrow.Queue + l.viewerPath.Delay}
	churn(10)
	due := now()
	churn(5)
	w.expect(w.viewers, 0, "still refused 10 s after the path has widened", func(v *watcher) bool { return v.toldWhyIn(since(due)) })
}

// kickoff brings a crowd to an edge that has a few viewers, and a path with room for all.
func kickoff(w *world) { w.kickOff(2*time.Second, 4*time.Second) }

// suddenKickoff brings it faster than the edge can measure that room.
func suddenKickoff(w *world) { w.kickOff(100*time.Millisecond, 300*time.Millisecond) }

func (w *world) kickOff(shortest, longest time.Duration) {
	l := twoEdges(small, 100*time.Millisecond, simnet.Path{})
	l.edges = 1
	w.start(l)
	w.arrive(between(w, 1, 20), time.Second)
	time.Sleep(between(w, 4*time.Second, 4*time.Second+groupLength))
	w.arrive(between(w, 300, 600), between(w, shortest, longest))
	time.Sleep(10 * time.Second)
}

// tightKickoff is a kickoff at a path that carries many times the first viewers, but not the crowd.
func tightKickoff(w *world) {
	fits := between(w, 120, 300)
	path := oneOf(w, simnet.Path{Bitrate: float64(fits) * 180e3}, simnet.Path{Packets: float64(fits) * 35})
	path.Queue = between(w, 30*time.Millisecond, 150*time.Millisecond)
	l := twoEdges(small, 100*time.Millisecond, path)
	l.edges = 1
	w.start(l)
	first := w.arrive(between(w, 5, 20), time.Second)
	time.Sleep(between(w, 4*time.Second, 4*time.Second+groupLength))
	began := now()
	w.arrive(3*fits, between(w, 2*time.Second, 4*time.Second))
	time.Sleep(10 * time.Second)
	w.keepPicture(first, since(began), longestStall)
}

// bitrateRises has the sender's bitrate rise, as from a lobby to play, at an edge that is filled to its --max-mbit. The lowest layers still fit.
func bitrateRises(w *world) {
	l := twoEdges(stream{frameRate: 10, bitrates: [...]int{100_000, 400_000, 1_200_000}}, 100*time.Millisecond, simnet.Path{})
	l.edges, l.maxMbit = 1, 12
	w.start(l)
	all := w.arrive(between(w, 8, 12), 2*time.Second)
	time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
	began := now()
	w.sender.gain = between(w, 1.5, 5)
	w.step("the bitrate rises %.1f times", w.sender.gain)
	time.Sleep(12 * time.Second)
	w.keepPicture(all, since(began), longestStall)
}

// catchUpTogether has a crowd fill a stated link late in a long group, so that all have seconds to catch up on.
func catchUpTogether(w *world) {
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{400_000, 400_000, 400_000}}, 100*time.Millisecond, simnet.Path{Bitrate: 33e6, Queue: 100 * time.Millisecond})
	l.edges, l.maxMbit, l.deaf, l.group = 1, 30, true, 10*time.Second
	w.start(l)
	w.arrive(25, 2*time.Second)
	time.Sleep(between(w, 3*time.Second, 7*time.Second))
	crowd := w.arrive(35, time.Second)
	began := now()
	time.Sleep(8 * time.Second)
	w.keepPicture(crowd.where(func(v *watcher) bool { return len(v.frames) > 0 }), since(began), freeze)
}

// silentSessions fills the seats with viewers who have closed their tabs, or who never connect.
func silentSessions(w *world) {
	capacity := w.startSmall(seats, between(w, 1, 2))
	if oneOf(w, true, false) {
		w.vanish(w.seat(capacity, 1))
	} else {
		for _, v := range w.arrive(capacity, time.Second) {
			v.mute = true
		}
		time.Sleep(time.Second + 200*time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	newcomers := w.arrive(capacity/2, 0)
	w.await(newcomers, startWithin, "kept out by silent sessions")
	w.expect(newcomers, 0, "refused because of silent sessions", func(v *watcher) bool { return v.toldWhyIn(since(0)) })
}
