package treesim

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
)

var (
	small = shape{origins: 2, relays: 2, edges: 2}
	// lively has the frame rate of a game feed, so that stalls are measured finely.
	lively = encoding{interval: time.Second / 60, keyInterval: 2 * time.Second, layers: 2, chunks: 1, chunkSize: truthSize}
	// heavy is 8.3 Mbit/s in full packets.
	heavy = encoding{interval: time.Second / 50, keyInterval: 2 * time.Second, layers: 3, chunks: 3, chunkSize: media.MaxPayload}
)

// playing builds a fleet, and runs it until every edge has settled on its relays.
func (w *world) playing(s shape, encodings ...encoding) {
	w.build(s)
	for _, e := range encodings {
		w.addSender(e)
	}
	w.run(5*time.Second + w.upTo(2*time.Second))
}

// eachRoundTrip runs a scenario on short, middling and long links.
func eachRoundTrip(t *testing.T, seeds int, scenario func(w *world, roundTrip time.Duration)) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			eachSeed(t, seeds, func(w *world) {
				w.delay = everywhere(roundTrip)
				scenario(w, roundTrip)
			})
		})
	}
}

func TestRelayFails(t *testing.T) {
	faults := map[string]func(w *world, relay *host){
		"killed":    func(_ *world, relay *host) { relay.kill() },
		"restarted": func(_ *world, relay *host) { relay.start() },
		"paused":    func(w *world, relay *host) { relay.paused = true; w.after(w.upTo(2*time.Second), relay.wake) },
		"cut from above": func(w *world, relay *host) {
			w.impair(relay, w.senders[0].session.origin, link.Settings{Cut: link.Both})
		},
		"cut from below":  func(w *world, relay *host) { w.impair(w.edges[0], relay, link.Settings{Cut: link.Down}) },
		"deaf to an edge": func(w *world, relay *host) { w.impair(w.edges[0], relay, link.Settings{Cut: link.Up}) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 8, func(w *world, _ time.Duration) {
				w.playing(small, lively)
				w.requireFed(time.Second)
				fault(w, w.edges[0].feeder())
				w.requireFlow(6*time.Second, 600*time.Millisecond)
			})
		})
	}
}

func TestBothParentsDie(t *testing.T) {
	for _, relays := range []int{2, 6} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			eachRoundTrip(t, 8, func(w *world, _ time.Duration) {
				w.playing(shape{origins: 2, relays: relays, edges: 2}, lively)
				w.requireFed(edgePatience)
				edge := w.edges[0]
				first, second := edge.feeder(), edge.parentIn(status.Standby)
				first.kill()
				second.kill()
				w.requireFlow(3*time.Second, 1300*time.Millisecond)

				first.start()
				second.start()
				w.requireFlow(8*time.Second, 400*time.Millisecond)
				links := edge.node.Stats(w.now).Parents
				w.require(edge.feeder() == first && len(links) == 2, "the edge did not return to %s: %+v", first.Name, links)
			})
		})
	}
}

func TestEdgeFindsTheOneRelayThatReachesTheSender(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.playing(shape{origins: 2, relays: 5, edges: 2}, thin)
		for _, relay := range w.relays[1:] {
			w.impair(relay, w.senders[0].session.origin, link.Settings{Cut: link.Both})
		}
		w.run(6 * time.Second)
		w.requireFlow(20*time.Second, 300*time.Millisecond)
	})
}

func TestEdgeGoesToAnOriginThatNoRelayReaches(t *testing.T) {
	eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 2, relays: 1 + w.random.IntN(3), edges: 2}, thin)
		w.requireFed(edgePatience)
		s := w.senders[0]
		for _, relay := range w.relays {
			w.impair(relay, s.session.origin, link.Settings{Cut: link.Both})
		}
		w.requireFlow(3*time.Second, 1800*time.Millisecond)
		w.requireFlow(20*time.Second, 200*time.Millisecond)
		w.impairAll(s.session.origin, link.Settings{})
		w.requireFlow(3*time.Second, 200*time.Millisecond)
		children := s.session.origin.node.Stats(w.now).Children
		w.require(s.published == 1 && len(children) == len(w.relays), "%d publications; the origin feeds %+v", s.published, children)
	})
}

func TestHarshLinksLoseNoFrame(t *testing.T) {
	eachRoundTrip(t, 2, func(w *world, roundTrip time.Duration) {
		w.playing(shape{origins: 1, relays: 1, edges: 1}, heavy)
		w.requireFed(edgePatience)
		w.impairAll(w.edges[0], harsh)
		got := w.measure(20 * time.Second)
		w.require(got.missed == 0 && got.lag < 4*roundTrip+250*time.Millisecond, "%+v", got)
	})
}

func TestOneLossCostsTwoPackets(t *testing.T) {
	still := encoding{interval: 2 * time.Second, keyInterval: time.Hour, layers: 1, chunks: 1, chunkSize: 1000}
	for name, e := range map[string]encoding{"in a stream": heavy, "before a long silence": still} {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 2, func(w *world, roundTrip time.Duration) {
				w.playing(small, e)
				edge, relay := w.edges[0], w.edges[0].feeder()
				before, above := edge.counters(), relay.counters()
				w.impair(edge, relay, link.Settings{Drop: []int{1}, DropOver: 900})
				got := w.measure(3 * time.Second)
				w.require(got.missed == 0 && got.lag < 2*roundTrip+100*time.Millisecond, "%+v", got)
				asked, sent := edge.counters().RepairsAsked-before.RepairsAsked, relay.counters().RepairsSent-above.RepairsSent
				w.require(asked == 1 && sent == 1, "the edge asked %d times and got %d repairs", asked, sent)
				w.require(relay.counters().RepairsAsked == above.RepairsAsked, "the relay passed the request on")
			})
		})
	}
}

func TestColdEdgeIsSeededWithLongGroups(t *testing.T) {
	testkit.Slow(t)
	eachRoundTrip(t, 2, func(w *world, _ time.Duration) {
		deaf := heavy
		deaf.keyInterval, deaf.deaf = 10*time.Second, true
		w.build(shape{origins: 1, relays: 1, edges: 1})
		s, edge := w.addSender(deaf), w.edges[0]
		w.run(9 * time.Second)
		edge.start()
		for started := w.now; !edge.node.Ready(w.now) && w.failure == nil; w.run(time.Millisecond) {
			w.require(w.now.Sub(started) < 2*time.Second, "the edge is not ready")
		}
		for _, d := range edge.sink.tracks(s.stream)[:s.layers] {
			w.require(w.now.Sub(d.last.capturedAt) < time.Second, "the edge was ready before it had caught up")
		}
		w.run(25 * time.Second)
		cached := w.relays[0].node.Stats(w.now).Streams[0].CachedBytes
		w.require(cached < 13<<20, "the relay keeps %d bytes", cached)
	})
}

func TestThinLinkStillCatchesUp(t *testing.T) {
	eachRoundTrip(t, 2, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 1, relays: 1, edges: 1}, heavy)
		w.impairAll(w.edges[0], link.Settings{Rate: 15_000_000, Queue: 100 * time.Millisecond})
		w.edges[0].start()
		w.run(6 * time.Second)
		w.requireFed(time.Second)
		w.requireFlow(4*time.Second, 100*time.Millisecond)
	})
}

func TestWokenEdgeDiscardsItsBacklog(t *testing.T) {
	eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		edge := w.edges[0]
		edge.paused = true
		w.run(20 * time.Second)
		frames := &edge.sink.tracks(w.senders[0].stream)[0]
		frames.lag = 0
		edge.wake()
		w.require(!edge.serving(), "the edge thinks that it is fed")
		w.run(1500 * time.Millisecond)
		w.require(edge.serving() && frames.lag < 3*time.Second, "serving: %v; it delivered a frame %v old", edge.serving(), frames.lag)
	})
}

// The first parent to answer may be an origin that has nothing to offer, which says nothing of the other origin's streams.
func TestWokenEdgeServesOnlyOnceItHasCaughtUp(t *testing.T) {
	eachRoundTrip(t, 40, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		edge, s := w.edges[0], w.senders[0]
		edge.paused = true
		w.run(3 * time.Second)
		s.leave(true)
		w.run(5 * time.Second)
		pick(w, w.relays).kill()
		w.run(w.upTo(200 * time.Millisecond))
		edge.wake()
		for woken := w.now; w.now.Sub(woken) < 3*time.Second && w.failure == nil; w.run(time.Millisecond) {
			p, age := edge.sink.Publication(s.stream), w.now.Sub(edge.sink.tracks(s.stream)[0].last.capturedAt)
			w.require(!edge.serving() || p != nil && len(p.Layers()) > 0 && age < 3*time.Second, "it serves %v after waking, with a frame %v old", w.now.Sub(woken), age)
		}
		w.require(edge.serving(), "it does not serve")
	})
}

func TestQuietSendersLeaveEdgesFed(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		still := thin
		still.interval, still.keyInterval, still.deaf = 5*time.Second, time.Hour, true
		w.playing(small, thin, still)
		w.requireFed(200 * time.Millisecond)
		w.senders[0].silent = true
		w.run(time.Minute)
		w.require(w.edges[1].sink.Publication(w.senders[1].stream) != nil, "the still picture has ended")
	})
}
