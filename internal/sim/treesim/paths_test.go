package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

func TestBadPathsToSomeChildrenCostTheOthersNothing(t *testing.T) {
	eachSeed(t, 16, func(w *world) {
		e, share := heavy, 1/float64(1+w.seed%2*4)
		e.interval = time.Duration(float64(e.interval) / share)
		w.playing(shape{origins: 1, edges: 3 + w.random.IntN(4)}, e)
		edges := slices.Clone(w.edges)
		w.random.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
		bad := 2 + w.random.IntN(len(edges)-2)
		for _, edge := range edges[:bad] {
			w.impair(edge, w.origins[0], link.Settings{Rate: link.Rate((0.2 + w.random.Float64()/2) * share * heavyFeed)})
		}
		w.edges = edges[bad:]
		w.requireFed(300 * time.Millisecond)
		w.requireFlow(12*time.Second, 200*time.Millisecond)

		cold := w.edges[0]
		w.edges = w.edges[1:]
		if len(w.edges) > 0 {
			cold.start()
			w.run(recovery)
			w.require(cold.serving(), "an edge that starts meanwhile is not fed")
		}
	})
}

func TestAnEdgeSeldomReturnsToARelayWithABadPath(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 6, func(w *world) {
		w.playing(shape{origins: 1, relays: 2, edges: 1}, heavy)
		edge := w.edges[0]
		preferred, before := edge.feeder(), edge.counters().Switches
		w.impair(edge, preferred, []link.Settings{{MTU: 1100}, {Rate: heavyFeed / 2}, {Rate: heavyFeed * 0.8, Queue: time.Second}}[w.seed%3])
		w.run(3 * time.Second)
		w.requireFlow(25*time.Second, 200*time.Millisecond)
		switches := edge.counters().Switches - before
		w.require(switches == 1, "it changed relays %d times", switches)
		w.impair(edge, preferred, link.Settings{})
		w.run(time.Minute)
		w.require(edge.feeder() == preferred, "it has not returned")
	})
}

// For a moment the origin feeds the links that the relays have given up as well as their new ones.
func TestALinkThatBeginsBehindAQueueIsNotTakenForALongOne(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.delay = everywhere(time.Millisecond)
		w.playing(shape{origins: 1, relays: 2, edges: 2}, heavy)
		limit(w.origins, 2.8, time.Second)
		w.run(3 * time.Second)
		origin := w.origins[0]
		w.impairAll(origin, severed)
		w.run(time.Second + w.upTo(50*time.Millisecond))
		for _, relay := range w.relays {
			w.impair(relay, origin, link.Settings{})
		}
		w.run(time.Second)
		links := w.lastLink
		w.edges[0].kill()
		w.edges[1].kill()
		w.run(5 * time.Second)
		w.require(w.lastLink == links, "the relays dialled %d more times", w.lastLink-links)
	})
}

func TestCatchingUpDoesNotFillADeepQueue(t *testing.T) {
	testkit.Slow(t)
	eachRoundTrip(t, 6, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 1, relays: 2, edges: 2}, heavy)
		origin := w.origins[0]
		limit(w.origins, 2.8, time.Second)
		w.run(3 * time.Second)
		w.senders[0].stock, w.senders[0].prefer = true, origin
		w.impairAll(origin, severed)
		w.run(time.Second + w.upTo(2*time.Second))
		for _, relay := range w.relays {
			w.impair(relay, origin, link.Settings{})
		}
		w.run(time.Second)
		got := w.measure(8 * time.Second)
		w.require(got.stall < 4500*time.Millisecond, "%+v", got)
		w.requireFlow(5*time.Second, viewerPatience)
	})
}
