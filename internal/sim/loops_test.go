package sim

import (
	"net/netip"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/sim/simnet"
)

// In these schedules the fleet's own reactions could spread a trouble, or keep it going.

func init() {
	schedules["storm-before-a-keyframe"] = schedule{stormBeforeAKeyframe, 8}
	schedules["full-links-recover"] = schedule{fullLinksRecover, 4}
}

// fullLinksRecover has every call come late for a second, on links that nobody has stated and that are 80% full in packets.
// No edge is better off than another, so a move would only spread the shortage.
func fullLinksRecover(w *world) {
	const edges, each = 5, 60
	w.startMigrating(edges, func(l *layout) {
		l.origins, l.relays, l.deaf, l.seats, l.costs, l.sound = 2, 2, false, 4*each, measured, false
		l.stream.bitrates, l.feedback, l.viewerPath.Delay = thin.bitrates, 400*time.Millisecond, 20*time.Millisecond
	})
	crowd := w.arrive(edges*each, 3*time.Second)
	for _, v := range crowd {
		v.stock, v.browser = v.id%3 == 1, v.id%6 == 1
	}
	time.Sleep(between(w, 12*time.Second, 14*time.Second))
	w.fitPathsInPackets(0.8, time.Second)
	time.Sleep(8 * time.Second)
	mend := w.delayCalls(400 * time.Millisecond)
	time.Sleep(time.Second)
	mend()
	time.Sleep(10 * time.Second)
	calm := now()
	time.Sleep(20 * time.Second)
	w.expect(crowd, 0.01, "moved long after the fault", func(v *watcher) bool { return v.leftItsEdgeIn(since(calm)) })
	w.expect(crowd, 0.01, "asked a door long after the fault", func(v *watcher) bool { return v.offersIn(since(calm)) > 0 })
	w.keepPicture(crowd, since(calm), freeze)
	w.viewers = nil // the judge knows of no fault that would explain the gaps before
}

// fitPathsInPackets narrows each edge's path until its present packets fill a share of it.
func (w *world) fitPathsInPackets(share float64, queue time.Duration) {
	const over = 2 * groupLength
	var before []float64
	for _, edge := range w.edges {
		before = append(before, edge.machine.Usage().Packets)
	}
	time.Sleep(over)
	for i, edge := range w.edges {
		rate := (edge.machine.Usage().Packets - before[i]) / over.Seconds()
		edge.machine.SetPath(simnet.Path{Delay: 500 * time.Microsecond, Packets: rate / share, Queue: queue})
	}
}

// stormBeforeAKeyframe has all viewers lose one packet, and later ask for a keyframe, half a second before the sender makes one anyway.
// Those of the first edge ask sooner by some lead, which stands for the age of the loads in a fleet of over 128 edges.
func stormBeforeAKeyframe(w *world) {
	const edges, each = 4, 20
	lead := between(w, 600*time.Millisecond, 800*time.Millisecond)
	light := stream{frameRate: 30, bitrates: [...]int{60_000, 100_000, 200_000}}
	w.start(layout{origins: 2, relays: 2, edges: edges, doors: 2, stream: light, feedback: time.Second / 17, viewerPath: home, seats: 100, maxMbit: 1000})
	time.Sleep(3 * time.Second)
	crowd := w.arrive(edges*each, 2*time.Second)
	for i, v := range crowd {
		v.browser, v.query = true, "?edge="+w.edges[i%edges].name
	}
	time.Sleep(5 * time.Second)
	loses := map[netip.Addr]bool{}
	for _, v := range crowd {
		loses[v.machine.Addr()], w.mediaCutAt[v.machine.Addr()] = true, forever
	}
	w.network.TooLarge = func(_, to netip.AddrPort, size int) (lost bool) {
		if lost = size > 300 && loses[to.Addr()]; lost {
			delete(loses, to.Addr())
		}
		return lost
	}
	w.awaitKeyframe(crowd[0])
	time.Sleep(groupLength - between(w, 400*time.Millisecond, 550*time.Millisecond))
	began := now()
	first, others := crowd.split(w.edges[0])
	for _, part := range []audience{first, others} {
		w.step("%d viewers ask for a keyframe", len(part))
		for _, v := range part {
			v.post(func(now mono.Time) { v.core.AskKeyframes(now) })
		}
		time.Sleep(lead)
	}
	time.Sleep(3 * time.Second)
	w.keepPicture(crowd, since(began), freeze)
	if strings.Contains(w.history.String(), "standing=suspect") {
		w.failf("an edge was suspect, although no picture had stopped")
	}
}
