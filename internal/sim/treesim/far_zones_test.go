package treesim

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
)

// dense has the packets of a real stream, 900 a second, though they are small.
var dense = encoding{interval: time.Second / 50, keyInterval: 2 * time.Second, layers: 3, chunks: 6, chunkSize: truthSize}

// eachFarFleet runs a scenario on three zones whose links to each other lose 1%. The last zone has no origin.
func eachFarFleet(t *testing.T, seeds int, scenario func(w *world, roundTrip time.Duration)) {
	testkit.Slow(t)
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			eachSeed(t, seeds, func(w *world) {
				w.playingFarApart(roundTrip)
				scenario(w, roundTrip)
			})
		})
	}
}

func (w *world) playingFarApart(roundTrip time.Duration) { w.sendingFarApart(dense, roundTrip) }

func (w *world) sendingFarApart(stream encoding, roundTrip time.Duration) {
	w.delay = func(a, b *host) time.Duration {
		if a.Zone == b.Zone {
			return time.Millisecond
		}
		return roundTrip/2 + time.Millisecond
	}
	w.build(shape{origins: 2, relays: 6, edges: 6, zones: 3})
	w.loseBetweenZones()
	w.addSender(stream)
	w.run(15*time.Second + w.upTo(2*time.Second))
}

func (w *world) loseBetweenZones() {
	for _, child := range w.hosts {
		for _, parent := range w.hosts {
			if child.Zone != parent.Zone {
				w.impair(child, parent, link.Settings{Loss: 0.01})
			}
		}
	}
}

func (w *world) requireFedInOwnZone() {
	for _, edge := range w.edges {
		for _, l := range edge.node.Stats(w.now).Parents {
			w.require(l.State != status.Active || w.hostByName[l.Name].Zone == edge.Zone, "%s feeds from %s", edge.Name, l.Name)
		}
	}
}

func TestALossBetweenFarZonesCostsNoRoundTrip(t *testing.T) {
	eachFarFleet(t, 3, func(w *world, roundTrip time.Duration) {
		w.requireFed(edgePatience)
		w.every(100*time.Millisecond, w.requireFedInOwnZone)
		got := w.measure(20 * time.Second)
		w.require(got.missed == 0 && got.lag < roundTrip/2+100*time.Millisecond, "%+v", got)
	})
}

func TestParityDoesNotWaitForAThinStreamToFillABlock(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.sendingFarApart(lively, 300*time.Millisecond)
		got := w.measure(4 * time.Second)
		w.require(got.lag < 250*time.Millisecond, "%+v", got)
	})
}

func TestAFarZoneLosesItsRelays(t *testing.T) {
	eachFarFleet(t, 4, func(w *world, roundTrip time.Duration) {
		relays, killed := []*host{w.relays[2], w.relays[5]}, w.seed%2 == 0
		for _, relay := range relays {
			if killed {
				relay.kill()
			}
			for _, origin := range w.origins {
				w.impair(relay, origin, link.Settings{Cut: link.Both})
			}
		}
		got := w.measure(6 * time.Second)
		w.require(got.stall < 3*roundTrip+500*time.Millisecond, "%+v", got)
		w.loseBetweenZones()
		for _, relay := range relays {
			if killed {
				relay.start()
			}
		}
		w.run(15 * time.Second)
		w.requireFedInOwnZone()
	})
}

// loseLastZonesRelays returns the worst of the 4 s that follow, in zones 300 ms apart.
func (w *world) loseLastZonesRelays() tally {
	w.playingFarApart(300 * time.Millisecond)
	w.relays[2].kill()
	w.relays[5].kill()
	return w.measure(4 * time.Second)
}

// Its reserve may be in a third zone, so that chunks cross two long links.
func TestAnEdgeThatFeedsFromAfarFindsTheSendersZone(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(w *world) {
		w.loseLastZonesRelays()
		got := w.measure(8 * time.Second)
		w.require(got.lag < 400*time.Millisecond, "an edge is %v behind live", got.lag)
	})
}

// failOverToAFarZone has the last zone's relays die in even seeds, and lose their parents in odd ones.
func (w *world) failOverToAFarZone(roundTrip, limit time.Duration) {
	w.playingFarApart(roundTrip)
	for _, relay := range []*host{w.relays[2], w.relays[5]} {
		if w.seed%2 == 0 {
			relay.kill()
		}
		for _, origin := range w.origins {
			w.impair(relay, origin, link.Settings{Cut: link.Both})
		}
	}
	got := w.measure(4 * time.Second)
	w.require(got.missed == 0, "%d frames were missed", got.missed)
	w.require(got.lag < limit, "an edge is %v behind live", got.lag)
}

// The limit leaves 0.2 s of P6's second for the viewer's own link.
func TestAFailoverAcrossALongLossyLinkStaysWithinASecondOfLive(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 4, func(w *world) { w.failOverToAFarZone(300*time.Millisecond, 800*time.Millisecond) })
}

func TestAFailoverAcross600MillisecondsStaysWithinASecondOfLive(t *testing.T) {
	testkit.Slow(t)
	if testkit.ExpectFailure(t, "behind live") {
		return
	}
	eachSeed(t, 1, func(w *world) { w.failOverToAFarZone(600*time.Millisecond, time.Second) })
}
