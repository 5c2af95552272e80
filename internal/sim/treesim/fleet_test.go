package treesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/control/signal"
)

func TestKeyframeStormIsMerged(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		e := thin
		e.keyInterval = time.Hour
		w.playing(shape{origins: 2, relays: 3, edges: 40}, e)
		s, stormUntil := w.senders[0], w.now.Add(10*time.Second)
		before := s.session.origin.counters().KeyframeRequests
		for _, edge := range w.edges {
			w.every(10*time.Millisecond, func() {
				if w.now < stormUntil {
					edge.do(func() { edge.asEdge().RequestKeyframe(w.now, s.stream, 1) })
				}
			})
		}
		s.requests = 0
		w.run(13 * time.Second)
		arrived, passed := s.session.origin.counters().KeyframeRequests-before, s.requests
		w.require(arrived < 3*13*11 && passed >= 4, "%d wants reached the origin and %d the sender", arrived, passed)
		w.run(10 * time.Second)
		w.require(s.requests == passed, "the sender is still being asked")
	})
}

func TestWantLapses(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.playing(small, thin)
		s, edge := w.senders[0], w.edges[0]
		edge.do(func() { edge.asEdge().RequestKeyframe(w.now, s.stream, 2) })
		w.run(20 * time.Millisecond)
		w.require(s.session.publication.Wanted(w.now) == 1<<2, "the want did not go up at once")
		w.run(7 * time.Second)
		w.require(s.session.publication.Wanted(w.now) == 0, "a layer that is not sent is wanted for ever")
	})
}

// zoned puts zones 40 to 150 ms apart.
func zoned(a, b *host) time.Duration {
	switch {
	case a.Zone == b.Zone:
		return 500 * time.Microsecond
	case a.Zone == "zone-2" || b.Zone == "zone-2":
		return 75 * time.Millisecond
	}
	return 20 * time.Millisecond
}

// traffic returns the bytes that each node has sent and received.
func (w *world) traffic() map[*host]int64 {
	bytes := map[*host]int64{}
	for ends, p := range w.paths {
		for _, h := range ends {
			bytes[h] += p.up.Counters().Bytes + p.down.Counters().Bytes
		}
	}
	return bytes
}

// reportBusyEdges gives every edge the load and health of one in a large event.
func (w *world) reportBusyEdges() {
	for _, edge := range w.edges {
		viewers := 8500 + w.random.IntN(1000)
		health := signal.Health{Watching: viewers - 100, Troubled: 80, Size: 16_000, Welcomes: 312, Settled: true}
		edge.load = signal.Load{Seats: 15_000, Viewers: viewers, Health: health}
	}
}

// requireTotals requires every node to know the totals of each zone exactly. They are briefly off by each edge that changes its relay.
func (w *world) requireTotals() {
	deadline := w.now.Add(3 * time.Second)
	for _, h := range w.hosts {
		var want signal.Totals
		for _, edge := range w.edges {
			if edge != h && edge.running() {
				want.Add(signal.TotalOf(edge.Zone, edge.load))
			}
		}
		for _, zone := range want {
			for h.running() && h.node.OtherEdges().In(zone.Zone) != zone {
				w.require(w.now < deadline, "%s has the totals %+v, and not %+v", h.Name, h.node.OtherEdges(), zone)
				w.run(100 * time.Millisecond)
			}
		}
	}
}

func TestEveryNodeKnowsTheTotalsOfEachZone(t *testing.T) {
	for _, s := range []shape{{2, 2, 12, 2}, {2, 0, 30, 1}, {2, 9, 150, 3}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				w.delay = zoned
				w.build(s)
				w.reportBusyEdges()
				w.run(3 * time.Second)
				w.requireTotals()
				pick(w, w.edges).kill()
				pick(w, slices.Concat(w.origins, w.relays)).kill()
				w.reportBusyEdges()
				w.run(3 * time.Second)
				w.requireTotals()
			})
		})
	}
}

func TestLargeTree(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.delay = zoned
		w.build(shape{origins: 2, relays: 12, edges: 986, zones: 3})
		w.reportBusyEdges()
		e := thin
		e.layers = 1
		w.addSender(e)
		w.run(2 * time.Second)
		for _, h := range w.hosts {
			w.require(h.node.Ready(w.now), "%s is not ready", h.Name)
		}
		w.run(4 * time.Second)
		before := w.traffic()
		w.requireFlow(time.Second, 150*time.Millisecond)
		after := w.traffic()
		for _, edge := range w.edges {
			w.require(edge.feeder().Zone == edge.Zone, "%s feeds from another zone", edge.Name)
			w.require(after[edge]-before[edge] < 20_000, "%s moved %d bytes in a second", edge.Name, after[edge]-before[edge])
		}
		for _, origin := range w.origins {
			children := len(origin.node.Stats(w.now).Children)
			w.require(children == trunks, "%s has %d children", origin.Name, children)
		}
		for _, relay := range w.relays {
			if relay.Zone == "zone-1" {
				relay.kill()
			}
		}
		w.requireFlow(3*time.Second, edgePatience)
	})
}

func TestFullParentSendsChildrenDownTheList(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.build(shape{origins: 1, relays: 2, edges: downstream.MaxChildren + 100})
		w.run(4 * time.Second)
		for _, relay := range w.relays {
			stats := relay.node.Stats(w.now)
			w.require(len(stats.Children) <= downstream.MaxChildren+5 && stats.Refusals > 0, "%s has %d children", relay.Name, len(stats.Children))
		}
		for _, edge := range w.edges {
			w.require(edge.node.Ready(w.now), "%s is not ready", edge.Name)
		}
	})
}

// Each door takes the emptiest of four edges from its sample, and learns nothing from their answers.
func TestSurgeFillsEdgesEvenly(t *testing.T) {
	testkit.Slow(t)
	t.Run("80", func(t *testing.T) { surgeFillsEdgesEvenly(t, 80, 115) })
	t.Run("300", func(t *testing.T) { surgeFillsEdgesEvenly(t, 300, 140) }) // each door knows only some of these
}

func surgeFillsEdgesEvenly(t *testing.T, edges, mostPercent int) {
	eachSeed(t, 2, func(w *world) {
		const surge = 10 * time.Second
		viewers := 750 * edges
		w.build(shape{origins: 2, relays: 4, edges: edges})
		for _, edge := range w.edges {
			edge.load = signal.Load{Seats: 5000}
		}
		w.run(2 * time.Second)
		doors := w.hosts[:1+w.random.IntN(len(w.hosts))]
		for range viewers / 10 {
			sample := pick(w, doors).node.Edges()
			for range 10 {
				best := len(sample)
				for range 4 {
					best = min(best, w.random.IntN(len(sample)))
				}
				w.hostByName[sample[best].Name].load.Viewers++
			}
			w.run(surge / time.Duration(viewers/10))
		}
		busiest := slices.MaxFunc(w.edges, func(a, b *host) int { return a.load.Viewers - b.load.Viewers }).load.Viewers
		w.log("surge").Info("done", "doors", len(doors), "busiest", busiest)
		w.require(busiest < viewers/len(w.edges)*mostPercent/100, "the busiest edge has %d viewers", busiest)
	})
}

func TestEveryDoorFindsTheLastFreeSeats(t *testing.T) {
	testkit.Slow(t)
	for _, s := range []shape{{2, 0, 80, 1}, {2, 2, 80, 1}, {2, 6, 240, 3}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				w.delay = zoned
				w.build(s)
				for _, edge := range w.edges {
					edge.load = signal.Load{Seats: 5000, Viewers: 5000}
				}
				w.run(3 * time.Second)
				free := func(e loads.Edge) bool { return e.Viewers < e.Seats }
				for _, h := range w.hosts {
					edges := h.node.Edges()
					w.require(len(edges) > 1 && !slices.ContainsFunc(edges, free), "%s cannot tell that the fleet is full", h.Name)
				}
				last := pick(w, w.edges)
				last.load.Viewers--
				w.run(700 * time.Millisecond)
				for _, h := range w.hosts {
					w.require(h.node.Edges()[0].Name == last.Name, "%s has not heard of the free seat", h.Name)
				}
			})
		})
	}
}
