package sim

import (
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// anyEdgeFault takes an edge out of service in one of the ways that count as its death.
func (w *world) anyEdgeFault(edge *server) (mend func()) {
	switch between(w, 0, 3) {
	case 0:
		return w.pause(edge)
	case 1:
		return w.cut(edge, oneOf(w, everyone, viewers, nodes, toViewers, fromViewers, toNodes, fromNodes))
	}
	return w.kill(edge)
}

// edgeFails takes an edge away and brings it back, at 70% of capacity.
func edgeFails(w *world) {
	w.seat(w.startSmall(anyResource(w), between(w, 2, 4)), 0.7)
	edge, began := oneOf(w, w.edges...), now()
	_, others := w.viewers.split(edge)
	mend := w.anyEdgeFault(edge)
	time.Sleep(between(w, time.Second, 6*time.Second))
	mend()
	time.Sleep(4 * time.Second)
	w.keepPicture(others, since(began), w.toleratedGap())
	w.await(w.viewers, 6*time.Second, "no picture 10 s after the edge is back")
}

// deafWhenNearlyEmpty has an edge stop hearing its viewers just as the only one has joined.
func deafWhenNearlyEmpty(w *world) {
	w.startSmall(seats, 2)
	joiner := w.arrive(1, 0)
	w.await(joiner, startWithin, "no picture although there is room")
	edge := w.edge(joiner[0].edgeAt(now()))
	w.cut(edge, fromViewers)
	time.Sleep(resumeWithin)
	w.expect(joiner, 0, "P5: still on an edge that is cut off", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
}

func allEdgesKilled(w *world) {
	first := w.seat(w.startSmall(anyResource(w), between(w, 1, 3)), 0.7)
	var restarts []func()
	for _, edge := range w.edges {
		restarts = append(restarts, w.kill(edge))
	}
	time.Sleep(between(w, time.Second, 8*time.Second))
	for _, restart := range restarts {
		restart()
	}
	w.await(first, 10*time.Second, "no picture 10 s after the restart")
	back := now()
	time.Sleep(3 * time.Second)
	w.keepPicture(first, since(back), w.toleratedGap())
}

// hiccup stops an edge for 0.6 s.
func hiccup(w *world) {
	w.seat(w.startSmall(anyResource(w), 2), 0.7)
	edge, began := oneOf(w, w.edges...), now()
	own, others := w.viewers.split(edge)
	resume := w.pause(edge)
	time.Sleep(600 * time.Millisecond)
	resume()
	time.Sleep(3 * time.Second)
	w.expect(own, 0.05, "moved for a hiccup", func(v *watcher) bool { return v.movedIn(since(began)) || hasMigrated(v) })
	w.keepPicture(others, since(began), w.toleratedGap())
}

// doorWakes has a newcomer come just as a door finds the offers of a crowd that has long gone.
func doorWakes(w *world) {
	capacity := w.startSmall(statedBits, 2)
	w.seat(capacity, 0.2)
	resume := w.pause(w.edges[0])
	time.Sleep(2 * time.Second)
	crowd := w.arrive(2*capacity, 100*time.Millisecond)
	time.Sleep(time.Second)
	w.leave(crowd)
	time.Sleep(between(w, 2500*time.Millisecond, 2900*time.Millisecond))
	resume()
	newcomer := w.arrive(1, 0)
	w.await(newcomer, startWithin, "no picture although there is room")
	w.expect(newcomer, 0, "told \"full\" for offers that nobody waits for", func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Full) })
	})
}

// evenOut restarts an edge beside those that took its viewers.
func evenOut(scarce ...resource) func(*world) {
	return func(w *world) {
		w.restartBeside(w.seat(w.startSmall(oneOf(w, scarce...), 2), 0.7))
	}
}

func (w *world) restartBeside(first audience) {
	restart := w.kill(oneOf(w, w.edges...))
	time.Sleep(8 * time.Second)
	restart()
	w.await(first, 10*time.Second, "no picture 10 s after the edge is back")
	time.Sleep(freeze)
	began := now()
	w.awaitTopLayer(first, 55*time.Second)
	w.keepPicture(first, since(began), w.toleratedGap())
	w.expect(first, 0.01, "a gap over 500 ms in being handed over", func(v *watcher) bool {
		if !v.movedIn(since(began)) {
			return false
		}
		moved := v.sessions[len(v.sessions)-1].granted
		return v.longestGap(span{moved, moved + groupLength}).length() > 500*time.Millisecond
	})
}

// treeFails takes away an origin or a relay, or drains any node. No viewer of another edge moves for that.
func treeFails(w *world) {
	w.seat(w.startRedundant(anyResource(w), 2), 0.4)
	s, began := oneOf(w, w.servers()...), now()
	_, others := w.viewers.split(s)
	fault := w.drain
	if s.role != "edge" {
		fault = oneOf(w, w.kill, w.pause, w.drain, func(s *server) func() { return w.cut(s, everyone) })
	}
	mend := fault(s)
	time.Sleep(between(w, 2*time.Second, 5*time.Second))
	mend()
	time.Sleep(2 * time.Second)
	w.keepPicture(w.viewers, since(began), 2500*time.Millisecond)
	w.expect(others, 0, "moved although its edge was well", func(v *watcher) bool { return v.movedIn(since(began)) })
}

// medley lets crowds and faults overlap at random. The promises hold throughout, and the fleet recovers.
func medley(w *world) {
	capacity := w.startRedundant(anyResource(w), between(w, 2, 3))
	first := w.seat(capacity, between(w, 0.2, 0.6))
	edge, feeder := oneOf(w, w.edges...), oneOf(w, slices.Concat(w.origins, w.relays)...)
	troubles := []func() (end func()){
		func() func() { return w.anyEdgeFault(edge) },
		func() func() { return oneOf(w, w.kill, w.pause)(feeder) },
		func() func() {
			crowd := w.arrive(between(w, 1, 3)*capacity, between(w, 0, 3*time.Second))
			return func() { oneOf(w, w.leave, w.vanish)(crowd) }
		},
	}
	var all sync.WaitGroup
	for _, trouble := range troubles {
		all.Go(func() {
			time.Sleep(between(w, 0, 4*time.Second))
			end := trouble()
			time.Sleep(between(w, 500*time.Millisecond, 6*time.Second))
			end()
		})
	}
	all.Wait()
	w.await(slices.Concat(first, w.arrive(1, 0)), 10*time.Second, "no picture 10 s after the trouble ended")
}
