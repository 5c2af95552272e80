package sim

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

// An edge is unwell if it runs and answers, but its viewers get their video late or in part.

func init() {
	schedules["unwell-edge"] = schedule{func(w *world) { w.leaveUnwellEdge(oneOf(w, w.dropLargePackets, w.stutter), leaveWithin) }, 30}
	schedules["unwell-medley"] = schedule{unwellMedley, 30}
	// A link that loses packets or has narrowed also holds up the edge's calls to its backups, which a stock client cannot do without.
	schedules["unwell-lossy"] = schedule{func(w *world) { w.leaveUnwellEdge(w.losePackets, 3*leaveWithin) }, 20}
	schedules["unwell-link"] = schedule{func(w *world) { w.leaveUnwellEdge(oneOf(w, w.narrowToAThird, w.losePackets), leaveWithin) }, 0}
	sideEffects["unwell-link"] = leftLate
	provoke("an-edge-with-a-poor-link-is-left-late", func(w *world) { w.leaveUnwellEdge(w.loseMorePackets, leaveWithin) }, leftLate, 100, longGap, lateStart)
	schedules["unwell-edge-comes-back"] = schedule{unwellEdgeComesBack, 4}
	schedules["unwell-pair"] = schedule{twoEdgesAreUnwell, 4}
	schedules["unwell-everywhere"] = schedule{faultIsShared, 12}
	schedules["unwell-for-a-few"] = schedule{edgeFailsAFew, 6}
	schedules["outlive-unwell-edges"] = schedule{outliveUnwellEdges, 8}
}

const leftLate = `a gap over 3s|the unwell edge`

// leaveWithin is how long viewers may stay at an unwell edge.
const leaveWithin = 5 * time.Second

// anyAilment makes some edges unwell, all in the same way.
func (w *world) anyAilment(edges ...*server) (cure func()) {
	return oneOf(w, w.dropLargePackets, w.narrowToAThird, w.losePackets, w.stutter)(edges...)
}

// ail notes an ailment as a fault of each edge, and returns the function that ends it.
func (w *world) ail(edges []*server, what string, dropsMedia bool, undo func(*server)) (cure func()) {
	var mends []func()
	for _, edge := range edges {
		mends = append(mends, w.fail(edge, what, func() { undo(edge) }))
		w.faults[len(w.faults)-1].dropsMedia = dropsMedia
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func (w *world) dropLargePackets(edges ...*server) (cure func()) {
	mtu := between(w, 850, 1000)
	w.network.TooLarge = func(from, to netip.AddrPort, size int) bool {
		return size > mtu && w.watching[to.Addr()] && slices.ContainsFunc(edges, func(e *server) bool { return e.addr == from.Addr() })
	}
	return w.ail(edges, fmt.Sprintf("loses packets of over %d bytes to viewers", mtu), true, func(*server) { w.network.TooLarge = nil })
}

// narrowToAThird leaves each edge about a third of its load.
func (w *world) narrowToAThird(edges ...*server) (cure func()) {
	share, queue := between(w, 0.3, 0.5), between(w, 40*time.Millisecond, 150*time.Millisecond)
	return w.changePaths(edges, fmt.Sprintf("narrows to %.0f%% of its load behind %v", 100*share, queue), func(edge *server, path *simnet.Path) {
		own, _ := w.viewers.split(edge)
		path.Bitrate, path.Queue = share*float64(max(len(own), 1)*w.layout.stream.bitrates[media.MaxLayers-1]), queue
	})
}

func (w *world) losePackets(edges ...*server) (cure func()) {
	return w.lose(between(w, 0.1, 0.15), edges)
}

func (w *world) loseMorePackets(edges ...*server) (cure func()) {
	return w.lose(between(w, 0.2, 0.25), edges)
}

func (w *world) lose(loss float64, edges []*server) (cure func()) {
	return w.changePaths(edges, fmt.Sprintf("loses %.0f%% each way", 100*loss), func(_ *server, path *simnet.Path) { path.Loss = loss })
}

func (w *world) changePaths(edges []*server, what string, change func(*server, *simnet.Path)) (cure func()) {
	usual := w.layout.path
	usual.Delay = max(usual.Delay, 500*time.Microsecond)
	for _, edge := range edges {
		path := usual
		change(edge, &path)
		edge.machine.SetPath(path)
	}
	return w.ail(edges, what, true, func(edge *server) { edge.machine.SetPath(usual) })
}

func (w *world) stutter(edges ...*server) (cure func()) {
	down, up, over := between(w, 450*time.Millisecond, 700*time.Millisecond), between(w, 300*time.Millisecond, time.Second), false
	for _, edge := range edges {
		go func(machine *simnet.Machine) {
			for ; !over; time.Sleep(up) {
				machine.Pause()
				time.Sleep(down)
				machine.Resume()
			}
		}(edge.machine)
	}
	return w.ail(edges, fmt.Sprintf("stops for %v after each %v", down, up), false, func(*server) { over = true })
}

// seatBesideDoors starts edges without doors of their own, and seats so many viewers on each. Half are stock clients.
func (w *world) seatBesideDoors(edges, each int) audience {
	w.startMigrating(edges, func(l *layout) {
		l.stream = stream{frameRate: 10, bitrates: [...]int{90_000, 180_000, 450_000}}
		l.doors, l.deaf, l.sound, l.feedback = 1, false, oneOf(w, false, true), between(w, 60*time.Millisecond, 200*time.Millisecond)
	})
	return w.seatMixed(edges * each)
}

// degradedEdges names those of which the operator is warned that they are being left.
func (w *world) degradedEdges() (names []string) {
	for _, n := range must(w.operator(w.origins[0]).Fleet(context.Background())).Nodes {
		if strings.Contains(fmt.Sprint(n.Warnings), "degraded") {
			names = append(names, n.Name)
		}
	}
	return names
}

func (r *record) leftItsEdgeIn(s span) bool {
	return r.edgeAt(s.from) != r.edgeAt(s.to) || r.movedIn(s)
}

// leaveUnwellEdge has one edge's viewers leave it. Nobody else notices, and newcomers are kept from it.
func (w *world) leaveUnwellEdge(ail func(...*server) (cure func()), stockWithin time.Duration) {
	crowd := w.seatBesideDoors(between(w, 2, 4), between(w, 4, 7))
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, others := crowd.split(edge)
	ail(edge)
	time.Sleep(leaveWithin)
	w.expect(own, 0, "is still at the unwell edge", func(v *watcher) bool { return !v.stock && v.edgeAt(now()) == edge.name })
	newcomers := w.seatMixed(4)
	if failedOver := strings.Contains(w.history.String(), "taking its sessions over"); failedOver && stockWithin > leaveWithin {
		newcomers = nil // the edge may have lost all its viewers before a verdict, as in the known issue
	}
	w.expect(newcomers, 0, "was sent to the unwell edge", func(v *watcher) bool { return len(v.sessions) != 1 || v.sessions[0].edge == edge.name })
	time.Sleep(began + stockWithin - now())
	w.expect(own, 0, "is a stock client, and stayed at the unwell edge", func(v *watcher) bool { return v.stock && v.edgeAt(began+stockWithin) == edge.name })
	w.keepPicture(own, since(began), longestStall)
	w.keepPicture(others, since(began), freeze)
	w.expect(others, 0, "moved although its edge was well", func(v *watcher) bool { return v.leftItsEdgeIn(since(began)) })
}

// unwellMedley draws an ailment of any length, and then a failure or a drain of any edge. The promises hold throughout.
func unwellMedley(w *world) {
	crowd := w.seatBesideDoors(between(w, 3, 4), 4)
	cure := w.anyAilment(oneOf(w, w.edges...))
	time.Sleep(between(w, 500*time.Millisecond, 7*time.Second))
	cure()
	time.Sleep(between(w, 3*time.Second, 6*time.Second))
	mend := oneOf(w, w.kill, w.pause, w.drain)(oneOf(w, w.edges...))
	time.Sleep(between(w, 500*time.Millisecond, 5*time.Second))
	mend()
	w.await(crowd, resumeWithin, "no picture after the trouble ended")
}

// unwellEdgeComesBack has viewers come all the while. Few are risked on the edge while it is unwell, and it gets its share once it is cured.
func unwellEdgeComesBack(w *world) {
	w.seatBesideDoors(3, 5)
	edge := w.edges[0]
	cure := w.dropLargePackets(edge)
	time.Sleep(leaveWithin)
	if warned := w.degradedEdges(); !slices.Equal(warned, []string{edge.name}) {
		w.failf("the operator is warned of %v", warned)
	}
	risked := w.arrive(15, 15*time.Second)
	for _, v := range risked {
		v.bearsOut = func(reason string) bool {
			return v.sessions[0].edge == edge.name && (reason == dial.PacketLoss || reason == dial.LinkTooThin)
		}
	}
	time.Sleep(15 * time.Second)
	w.expect(risked, 0.3, "was sent to the unwell edge", func(v *watcher) bool { return len(v.sessions) > 0 && v.sessions[0].edge == edge.name })
	cure()
	w.arrive(10, 40*time.Second)
	time.Sleep(75 * time.Second)
	if back, _ := w.viewers.split(edge); len(back) < len(w.viewers)/5 || w.degradedEdges() != nil {
		w.failf("%d of %d viewers are at the cured edge, and the operator is warned of %v", len(back), len(w.viewers), w.degradedEdges())
	}
}

// twoEdgesAreUnwell has more unwell edges than may be left at a time.
func twoEdgesAreUnwell(w *world) {
	crowd, began := w.seatBesideDoors(5, 12), now()
	w.stutter(w.edges[:2]...)
	time.Sleep(leaveWithin + 2*time.Second)
	left := map[string]bool{}
	for _, v := range crowd.where(func(v *watcher) bool { return v.leftItsEdgeIn(since(began)) }) {
		left[v.edgeAt(began)] = true
	}
	if len(left) != 1 {
		w.failf("viewers have left %v", left)
	}
	w.viewers = nil // the promises do not hold at the other edge
}

// edgeFailsAFew has an edge lose large packets to too few of its viewers for a verdict. They ask a door for another edge.
func edgeFailsAFew(w *world) {
	crowd := w.seatBesideDoors(3, 8)
	edge, began := w.edge(crowd[1].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	few := own.where(func(v *watcher) bool { return !v.stock })
	few = few[:min(len(few), 2)]
	w.network.TooLarge = func(from, to netip.AddrPort, size int) bool {
		return size > 900 && from.Addr() == edge.addr && slices.ContainsFunc(few, func(v *watcher) bool { return v.machine.Addr() == to.Addr() })
	}
	time.Sleep(2 * leaveWithin)
	w.keepPicture(few, since(began), resumeWithin)
	w.expect(crowd, 0, "is at the wrong edge", func(v *watcher) bool { return v.leftItsEdgeIn(since(began)) != slices.Contains(few, v) })
	w.viewers = crowd.where(func(v *watcher) bool { return !slices.Contains(few, v) }) // the judge knows of no fault that would explain their gap
}

// faultIsShared has a fault that no move could escape.
func faultIsShared(w *world) {
	crowd, began := w.seatBesideDoors(between(w, 2, 4), between(w, 4, 7)), now()
	var end func()
	switch between(w, 0, 2) {
	case 0:
		w.step("the sender stutters")
		over := false
		go func() {
			for ; !over; time.Sleep(1200 * time.Millisecond) {
				w.sender.machine.Hold(700*time.Millisecond, 0)
			}
		}()
		end = func() { over = true }
	case 1:
		end = w.loseAtAProvider(crowd, between(w, 0.3, 0.9))
	default:
		end = oneOf(w, w.stutter, w.loseToViewers)(w.edges...)
	}
	time.Sleep(between(w, 5*time.Second, 10*time.Second))
	end()
	time.Sleep(leaveWithin)
	w.expect(crowd, 0, "moved for a fault that all edges share", func(v *watcher) bool { return v.leftItsEdgeIn(since(began)) })
	if strings.Contains(w.history.String(), "standing=degraded") {
		w.failf("an edge was found degraded")
	}
	w.viewers = nil // the promises do not hold under such a fault
}

func (w *world) loseToViewers(...*server) (end func()) { return w.loseAtAProvider(w.viewers, 1) }

// loseAtAProvider loses a part of what is sent to a share of each edge's viewers.
func (w *world) loseAtAProvider(crowd audience, share float64) (end func()) {
	loss, behind := between(w, 0.1, 0.45), map[netip.Addr]bool{}
	w.step("%.0f%% of the viewers lose %.0f%%", 100*share, 100*loss)
	for _, edge := range w.edges {
		own, _ := crowd.split(edge)
		for _, v := range own[:int(share*float64(len(own)))] {
			behind[v.machine.Addr()] = true
		}
	}
	w.network.Dropped = func(_, to netip.AddrPort) bool {
		if behind[to.Addr()] && w.random.Float64() < loss {
			w.mediaCutAt[to.Addr()] = now()
			return true
		}
		return false
	}
	return func() { w.network.Dropped = nil }
}

// outliveUnwellEdges holds the hand-overs from one unwell edge after another to the liveness check.
func outliveUnwellEdges(w *world) {
	crowd := w.seatBesideDoors(between(w, 3, 4), 4)
	for _, i := range w.random.Perm(len(w.edges))[:2] {
		cure := w.anyAilment(w.edges[i])
		time.Sleep(between(w, time.Second, 8*time.Second))
		cure()
		time.Sleep(between(w, 10*time.Second, 15*time.Second))
	}
	w.expectLiveness(crowd)
}
