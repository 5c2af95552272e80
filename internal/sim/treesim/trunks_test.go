package treesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/lab/link"
)

// trunks is how many relays feed from the origins, in a fleet of up to three zones.
const trunks = 6

var branched = shape{origins: 2, relays: 15, edges: 15, zones: 3}

// childrenOf returns the running nodes among these that the parent feeds or stands by for.
func (w *world) childrenOf(parent *host, among []*host) []*host {
	if parent.node == nil {
		return nil
	}
	links := parent.node.Stats(w.now).Children
	return slices.DeleteFunc(slices.Clone(among), func(h *host) bool {
		return !h.running() || !slices.ContainsFunc(links, func(l hop.Stats) bool { return l.Name == h.Name })
	})
}

// trunkInUse returns a trunk that feeds a branch.
func (w *world) trunkInUse() *host {
	for {
		if feeder := pick(w, w.relays).feeder(); feeder.Tier == topology.Relay {
			return feeder
		}
	}
}

func (w *world) requireOriginsFeed(relays, edges int) {
	for _, origin := range w.origins {
		gotRelays, gotEdges := len(w.childrenOf(origin, w.relays)), len(w.childrenOf(origin, w.edges))
		w.require(gotRelays == relays && gotEdges == edges, "%s feeds %d relays and %d edges", origin.Name, gotRelays, gotEdges)
	}
}

func TestOriginLoadIsFlat(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		var copies []uint64
		for _, s := range []shape{{2, 3, 5, 3}, {2, 6, 92, 3}, {2, 24, 974, 3}} {
			fleet := newWorld(w.seed)
			fleet.delay = zoned
			fleet.build(s)
			e := thin
			e.layers = 1
			sender := fleet.addSender(e)
			fleet.run(3500 * time.Millisecond)
			origin, edge := sender.session.origin, fleet.edges[0]
			sent, received := origin.counters().ChunksSent, edge.counters().ChunksReceived
			fleet.requireFlow(time.Second, 150*time.Millisecond)
			fleet.requireOriginsFeed(min(s.relays, trunks), 0)
			w.require(fleet.failure == nil, "%+v: %v", s, fleet.failure)
			copies = append(copies, (origin.counters().ChunksSent-sent)/(edge.counters().ChunksReceived-received))
		}
		w.require(slices.Max(copies) <= trunks, "at 10, 100 and 1,000 nodes the origin sent %v copies", copies)
	})
}

func TestWhichRelaysAreTrunks(t *testing.T) {
	for s, want := range map[shape]int{{2, 6, 1, 1}: 6, {2, 6, 1, 2}: 6, {2, 20, 1, 1}: 6, {2, 20, 1, 2}: 6, {2, 20, 1, 5}: 10} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				w.playing(s, thin)
				w.requireOriginsFeed(want, 0)
				for _, relay := range w.relays {
					feeder := relay.feeder()
					direct := feeder.Tier == topology.Origin
					w.require(direct || feeder.Zone == relay.Zone && feeder.feeder().Tier == topology.Origin, "%s feeds from %s", relay.Name, feeder.Name)
				}
			})
		})
	}
}

func TestTrunkFails(t *testing.T) {
	testkit.Slow(t)
	views := map[string]func(*world){
		"views agree":    func(*world) {},
		"views differ":   (*world).confuse,
		"gossip blocked": func(w *world) { w.listed = nil },
	}
	faults := []func(w *world, trunk *host){
		func(_ *world, trunk *host) { trunk.kill() },
		func(_ *world, trunk *host) { trunk.start() },
		func(w *world, trunk *host) { trunk.paused = true; w.after(w.upTo(2*time.Second), trunk.wake) },
		func(w *world, trunk *host) {
			w.impair(trunk, w.senders[0].session.origin, link.Settings{Cut: link.Both})
		},
	}
	for name, view := range views {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 2*len(faults), func(w *world) {
				w.delay = zoned
				w.playing(branched, lively)
				w.requireFed(700 * time.Millisecond)
				trunk := w.trunkInUse()
				view(w)
				w.requireFlow(w.upTo(5*time.Second)+time.Millisecond, 200*time.Millisecond)
				faults[int(w.seed)%len(faults)](w, trunk)
				w.requireFlow(4*time.Second, 600*time.Millisecond)
			})
		})
	}
}

func TestBothTrunksOfAZoneDie(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 6, func(w *world) {
		w.delay = zoned
		w.playing(branched, lively)
		w.requireFed(edgePatience)
		zone := w.trunkInUse().Zone
		dead := slices.DeleteFunc(w.childrenOf(w.origins[0], w.relays), func(h *host) bool { return h.Zone != zone })
		for _, trunk := range dead {
			trunk.kill()
		}
		w.requireFlow(3*time.Second, 600*time.Millisecond)
		for _, relay := range w.relays {
			relay.doubts = dead
		}
		w.requireFlow(6*time.Second, 200*time.Millisecond)
		w.requireOriginsFeed(trunks, 0)
	})
}

func TestEveryTrunkDies(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.delay = zoned
		w.playing(branched, lively)
		for _, trunk := range w.childrenOf(w.origins[0], w.relays) {
			trunk.kill()
		}
		w.requireFlow(6*time.Second, 1300*time.Millisecond)
		w.require(w.senders[0].published == 1, "the sender had to publish again")
	})
}

func TestOriginFailsAboveBranches(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.delay = zoned
		w.playing(branched, lively)
		w.requireFed(700 * time.Millisecond)
		s := w.senders[0]
		s.prefer = w.otherOrigin(0)
		dead := s.session.origin
		// On even seeds its whole zone goes with it.
		for _, h := range w.hosts {
			if h == dead || w.seed%2 == 0 && h.Zone == dead.Zone {
				h.kill()
			}
		}
		got := w.measure(4 * time.Second)
		w.require(got.stall < 1200*time.Millisecond && s.published == 2, "%+v in %d publications", got, s.published)
		children := len(s.prefer.node.Stats(w.now).Children)
		w.require(children <= trunks, "the other origin has %d children", children)
	})
}

func TestOriginsFeedFewEdgesWhileRelaysLive(t *testing.T) {
	eachRoundTrip(t, 1, func(w *world, roundTrip time.Duration) {
		w.playing(shape{origins: 2, relays: 3, edges: 3 * downstream.MaxStrays}, thin)
		for _, edge := range w.edges {
			for _, relay := range w.relays {
				w.impair(edge, relay, link.Settings{Cut: link.Both})
			}
		}
		w.run(4 * time.Second)
		w.requireOriginsFeed(len(w.relays), downstream.MaxStrays)
		for _, relay := range w.relays {
			relay.kill()
		}
		w.run(600*time.Millisecond + 5*roundTrip)
		w.requireOriginsFeed(0, len(w.edges))
	})
}

// Were such an edge kept waiting by the sender's origin, it would hold its viewers before a still picture.
func TestAnEdgeThatOneOriginFeedsIsTakenByTheOther(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		w.delay = zoned
		w.playing(shape{origins: 2, relays: 3, edges: 3 * downstream.MaxStrays, zones: 3}, thin)
		for _, edge := range w.edges {
			for _, relay := range w.relays {
				w.impair(edge, relay, link.Settings{Cut: link.Both})
			}
		}
		w.run(3 * time.Second)
		served := w.childrenOf(w.senders[0].session.origin, w.edges)
		for _, edge := range w.edges {
			w.require(!edge.node.Ready(w.now) || slices.Contains(served, edge), "%s is ready, and gets no stream", edge.Name)
		}
		w.run(2 * time.Second)
		served = w.childrenOf(w.senders[0].session.origin, w.edges)
		w.require(len(served) <= len(w.origins)*downstream.MaxStrays, "the origin feeds %d edges", len(served))
	})
}

// loseRelays cuts every edge of a playing fleet from every relay.
func (w *world) loseRelays(edges int) {
	w.playing(shape{origins: 2, relays: 2, edges: edges}, thin)
	for _, edge := range w.edges {
		for _, relay := range w.relays {
			w.impair(edge, relay, severed)
		}
	}
}

func TestOriginsTakeMoreEdgesOneByOne(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.loseRelays(3 * downstream.MaxStrays)
		w.run(7 * time.Second)
		served := len(w.childrenOf(w.senders[0].session.origin, w.edges))
		w.require(served < len(w.edges), "all %d edges came in at once", served)
		w.run(7 * time.Second)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
	})
}

// charge makes each child cost the sender's origin a share of its core.
func (w *world) charge(share *float64) (origin *host) {
	const poll = 100 * time.Millisecond
	origin = w.senders[0].session.origin
	w.every(poll, func() {
		fed := len(w.childrenOf(origin, w.hosts))
		origin.asOrigin().NoteWork(downstream.WorkSample{Busy: time.Duration(min(float64(fed)**share, 1) * float64(poll)), Span: poll})
	})
	return origin
}

func TestOriginsTakeNoMoreEdgesThanHalfACoreFeeds(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 2, func(w *world) {
		fit := []int{48, 20}[w.seed%2]
		share := 0.5 / float64(fit)
		w.loseRelays(fit + 10)
		origin := w.charge(&share)
		w.run(30 * time.Second)
		served := len(w.childrenOf(origin, w.edges))
		w.require(served >= fit-len(w.relays) && served <= fit+1, "the sender's origin feeds %d edges, where %d children fit", served, fit)
	})
}

func TestACrowdOfEdgesThatLoseEveryRelayIsFed(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		share := 0.002
		w.loseRelays(58)
		origin := w.charge(&share)
		w.run(30 * time.Second)
		w.requireFlow(time.Second, 300*time.Millisecond)

		share = 0.04 // its streams have grown
		w.run(10 * time.Second)
		for range 20 {
			w.run(time.Second)
			served := len(w.childrenOf(origin, w.hosts))
			w.require(served >= downstream.MaxStrays && served <= 21, "it feeds %d children, where 25 take all its time", served)
		}
	})
}

func TestEveryRelayDies(t *testing.T) {
	testkit.Slow(t)
	eachRoundTrip(t, 2, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 2, relays: 3, edges: 3 * downstream.MaxStrays}, lively)
		for _, relay := range w.relays {
			relay.kill()
		}
		w.requireFlow(3*time.Second, 1300*time.Millisecond)
	})
}
