package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules hold failovers to their waits in the fleets of scale/event and scale/breadth. See journal/waits-in-a-failover.md.

func init() {
	schedules["movers-keyframe-follows-the-term"] = schedule{keyframeFollowsTheTerm, 8}
	schedules["movers-of-two-edges-share-a-keyframe"] = schedule{twoEdgesShareAKeyframe, 8}
	schedules["origin-is-killed-above-two-tiers"] = schedule{originIsKilledAboveTwoTiers, 8}
}

// afterTheTerm is how long after a long term its edge's viewers may still be without video.
const afterTheTerm = 400 * time.Millisecond

// seatInZonesOf starts busy edges in small zones, under two tiers of relays and a sender that keeps its beat.
func (w *world) seatInZonesOf(zoneSize, frameRate, edges, each int) audience {
	return w.seatAtCost(edges, each, 0.3, func(l *layout) {
		l.relays, l.keepsBeat, l.senderQuery, l.senderDelay = 10, true, "?origin=origin-1", time.Millisecond
		l.thinning *= float64(l.stream.frameRate) / float64(frameRate)
		l.stream.frameRate, l.viewerPath = frameRate, simnet.Path{Delay: 20 * time.Millisecond}
		l.zones = zoning{count: edges + 1, placed: map[netip.Addr]int{}}
		for _, s := range slices.Concat(w.newServers("origin", 1, l.origins), w.newServers("relay", 2, l.relays), w.newServers("door", 4, l.doors)) {
			l.zones.placed[s.addr] = edges + 1
		}
		for i, s := range w.newServers("edge", 3, edges) {
			l.zones.placed[s.addr] = 1 + i/zoneSize
		}
	})
}

// keyframeFollowsTheTerm takes away the edge of a newcomer. That one asks a door again before the term has ended, and wants a keyframe at once.
func keyframeFollowsTheTerm(w *world) {
	crowd := w.seatInZonesOf(oneOf(w, 1, 2), 30, 4, 6)
	newcomer := w.arrive(1, 0)[0]
	time.Sleep(between(w, 500*time.Millisecond, time.Second))
	edge, began := w.edge(newcomer.edgeAt(now())), now()
	own, _ := crowd.split(edge)
	oneOf(w, w.kill, w.pause)(edge)
	time.Sleep(resumeWithin)
	w.keepPicture(own, since(began), lease.LongTerm+afterTheTerm)
}

// twoEdgesShareAKeyframe has their terms end up to 300 ms apart. A keyframe that is asked for after the first would leave the second's viewers waiting 2 s.
func twoEdgesShareAKeyframe(w *world) {
	crowd := w.seatInZonesOf(1, 30, 6, 6)
	struck, began, apart := w.inAnyOrder(w.edges), now(), between(w, 100*time.Millisecond, 300*time.Millisecond)
	w.pause(struck[0])
	time.Sleep(apart)
	w.pause(struck[1])
	time.Sleep(resumeWithin)
	w.keepPicture(crowd, since(began), lease.LongTerm+apart+afterTheTerm)
}

// originIsKilledAboveTwoTiers has the sender wait out a pause of its origin, but not its death.
func originIsKilledAboveTwoTiers(w *world) {
	crowd := w.seatInZonesOf(2, 60, 4, 4)
	resume := w.pause(w.origins[0])
	time.Sleep(between(w, 150*time.Millisecond, 240*time.Millisecond))
	resume()
	if time.Sleep(between(w, 2500*time.Millisecond, 3*time.Second)); w.sender.origin != w.origins[0].name {
		w.failf("a short pause has moved the sender")
	}
	began := now()
	w.kill(w.origins[0])
	time.Sleep(2 * time.Second)
	w.keepPicture(crowd, since(began), 300*time.Millisecond)
}
