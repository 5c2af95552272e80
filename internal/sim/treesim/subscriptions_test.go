package treesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
)

func (h *host) watched() (streams []media.StreamID) {
	w := h.world
	for _, v := range w.viewers {
		if v.edge == h && w.unwatched {
			streams = append(streams, v.stream)
		}
	}
	for i := 0; i < len(w.senders) && !w.unwatched; i++ {
		streams = append(streams, w.senders[i].stream)
	}
	return streams
}

func (h *host) listWatched() {
	if h.Tier == topology.Edge {
		h.wanted = h.watched()
		h.asEdge().SetWatched(h.world.now, h.wanted, h.audiences)
	}
}

var sparse = encoding{interval: 200 * time.Millisecond, keyInterval: 2 * time.Second, layers: 1, chunks: 1, chunkSize: 1000}

// tournament starts a fleet with so many streams, none of which is watched.
func (w *world) tournament(s shape, streams int, e encoding) {
	w.unwatched = true
	w.playing(s, slices.Repeat([]encoding{e}, streams)...)
	w.every(20*time.Millisecond, func() {
		for _, v := range w.viewers {
			v.watch()
		}
	})
}

func (w *world) seat(edge *host, s *sender) *viewer {
	v := &viewer{world: w, stream: s.stream}
	v.join(edge)
	w.viewers = append(w.viewers, v)
	return v
}

// requirePlay lets time pass, in which no viewer may wait longer for a frame than stall.
func (w *world) requirePlay(d, stall time.Duration) {
	for _, v := range w.viewers {
		v.tally = tally{arrivedAt: v.arrivedAt}
	}
	viewers := slices.Clone(w.viewers)
	w.run(d)
	var worst time.Duration
	for _, v := range viewers {
		waited := max(v.stall, w.now.Sub(v.arrivedAt))
		w.require(waited <= stall, "a viewer of %s on %s waited %v for a frame", v.stream, v.edge.Name, waited)
		worst = max(worst, waited)
	}
	w.log("measured").Info("worst", "stall", worst)
}

// requireFirstPicture seats an edge's first viewer of a stream.
func (w *world) requireFirstPicture(edge *host, s *sender) {
	w.require(edge.sink.Publication(s.stream) == nil, "%s already has %s", edge.Name, s.stream)
	v, askedAt := w.seat(edge, s), w.now
	for v.arrivedAt == 0 && w.now.Sub(askedAt) < time.Second {
		w.run(10 * time.Millisecond)
	}
	w.log("measured").Info("first picture", "after", w.now.Sub(askedAt))
	w.require(v.arrivedAt != 0, "the first viewer of %s on %s has no picture after a second", s.stream, edge.Name)
}

func (w *world) chunksReceived() (chunks uint64) {
	for _, h := range w.hosts {
		chunks += h.counters().ChunksReceived
	}
	return chunks
}

func TestAStreamGoesOnlyWhereItIsWatched(t *testing.T) {
	for _, s := range []shape{{2, 0, 3, 1}, {2, 3, 3, 1}, {2, 12, 6, 3}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				w.delay = zoned
				e := sparse
				e.deaf, e.keyInterval = true, time.Minute // so that the second viewer needs the first one's keyframe
				w.tournament(s, 12, e)
				w.run(time.Second)
				edge, sender := pick(w, w.edges), pick(w, w.senders)
				for range 2 {
					before := w.chunksReceived()
					w.run(time.Second)
					w.require(w.chunksReceived() == before, "%d chunks went to nobody", w.chunksReceived()-before)
					w.requireFirstPicture(edge, sender)
					w.requirePlay(time.Second, 400*time.Millisecond)
					for _, h := range slices.Concat(w.relays, w.edges) {
						carried := len(h.node.Streams())
						w.require(carried == 0 || carried == 1 && (h == edge || h.Tier == topology.Relay), "%s carries %d streams", h.Name, carried)
					}
					w.viewers = nil
					w.run(17 * time.Second)
				}
			})
		})
	}
}

func TestViewersPlayOnAsTheFleetBecomesSelectiveAndSmallAgain(t *testing.T) {
	testkit.Slow(t)
	eachRoundTrip(t, 3, func(w *world, _ time.Duration) {
		w.selective = false
		w.tournament(shape{origins: 2, relays: int(w.seed % 3 * 4), edges: 2}, tree.SmallFleet, sparse)
		w.requireFed(time.Second)
		idle := w.edges[1]
		w.require(len(idle.node.Streams()) == tree.SmallFleet, "an edge of a small fleet carries %d streams", len(idle.node.Streams()))
		v := w.seat(w.edges[0], w.senders[0])
		w.run(time.Second)
		extra := w.addSender(sparse)
		w.requirePlay(4*time.Second, 300*time.Millisecond)
		w.require(len(idle.node.Streams()) == 0, "an edge without viewers carries %d streams", len(idle.node.Streams()))
		extra.quit()
		w.requirePlay(50*time.Second, 300*time.Millisecond)
		w.require(v.missed == 0 && len(idle.node.Streams()) == tree.SmallFleet, "%d frames were missed; the idle edge carries %d streams", v.missed, len(idle.node.Streams()))
	})
}

// quit ends the sender's session for good.
func (s *sender) quit() {
	if c := s.session; c != nil && c.reachable() {
		c.origin.do(func() { c.publication.End(s.world.now) })
	}
	s.session, s.dialAt = nil, mono.Never
}

func TestEdgesKnowWhatIsLiveOverLossyLinksWhileStreamsComeAndGo(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(w *world) {
		w.tournament(shape{origins: 2, relays: 8, edges: 3}, 20, sparse)
		for _, edge := range w.edges {
			w.impairAll(edge, link.Settings{Loss: 0.1})
		}
		liveSince, live := map[*sender]mono.Time{}, slices.Clone(w.senders)
		w.every(20*time.Millisecond, func() {
			for _, s := range live {
				if s.session == nil || !s.session.publication.Airing() {
					liveSince[s] = w.now
				}
				for _, edge := range w.edges {
					w.require(w.now.Sub(liveSince[s]) < 400*time.Millisecond || !edge.denies(s.stream), "%s calls %s not live", edge.Name, s.stream)
				}
			}
		})
		for i := range 150 {
			live[0].quit()
			s := w.addSender(sparse)
			live, liveSince[s] = append(live[1:], s), w.now
			if i%30 == 0 && w.failure == nil {
				pick(w, slices.Concat(w.edges, []*host{w.edges[0].feeder()})).start()
			}
			w.run(80 * time.Millisecond)
		}
		w.run(11 * time.Second)
		for _, edge := range w.edges {
			for _, s := range w.senders {
				w.require(edge.asEdge().Directory().Lists(s.stream) == slices.Contains(live, s), "%s is wrong about %s", edge.Name, s.stream)
			}
		}
	})
}

func TestALoneViewerSurvivesFaultsAboveItsEdge(t *testing.T) {
	cut := link.Settings{Cut: link.Both}
	for name, c := range map[string]struct {
		stall time.Duration
		fault func(w *world, edge, origin *host)
	}{
		"its relay dies":             {600 * time.Millisecond, func(_ *world, edge, _ *host) { edge.feeder().kill() }},
		"its relay loses the origin": {700 * time.Millisecond, func(w *world, edge, origin *host) { w.impair(edge.feeder(), origin, cut) }},
		"both its relays die": {1500 * time.Millisecond, func(_ *world, edge, _ *host) {
			edge.parentIn(status.Standby).kill()
			edge.feeder().kill()
		}},
		"only relays that do not carry the stream still reach it": {5 * time.Second, func(w *world, edge, origin *host) {
			w.impair(edge, origin, cut)
			for _, relay := range w.relays {
				if relay == edge.feeder() || relay == edge.parentIn(status.Standby) {
					w.impair(relay, origin, cut)
				} else {
					w.impair(edge, relay, cut)
				}
			}
		}},
		"its edge can reach the stream by no way": {4500 * time.Millisecond, func(w *world, edge, origin *host) {
			w.impair(edge, origin, cut)
			for _, relay := range w.relays {
				w.impair(edge, relay, cut)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 6, func(w *world) {
				w.delay = everywhere(40 * time.Millisecond)
				w.tournament(shape{origins: 2, relays: 4, edges: 4}, 12, thin)
				edge, s := pick(w, w.edges), pick(w, w.senders)
				w.requireFirstPicture(edge, s)
				w.run(3 * time.Second)
				c.fault(w, edge, s.session.origin)
				w.requirePlay(7*time.Second, c.stall)
			})
		})
	}
}

func TestAStandbyTakesOverFromANarrowOriginThoughMostTrunksTakeNoChunks(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.selective = true
		w.tournament(shape{origins: 2, relays: 6, edges: 1}, 0, sparse)
		s := w.addSender(heavy)
		s.prefer, s.rank = w.origins[0], signal.Rank{Priority: 2, StandsBy: true}
		standby := s.addStandby(w.origins[1], 1, true)
		w.run(12 * time.Second)
		w.requireFirstPicture(w.edges[0], s)
		w.run(3 * time.Second)
		w.require(s.session.publication.Airing(), "the primary is not on air")
		limit(w.origins[:1], 0.5, 100*time.Millisecond)
		w.run(7 * time.Second)
		w.require(standby.session.publication.Airing(), "the standby has not taken over")
		w.requirePlay(3*time.Second, 300*time.Millisecond)
	})
}

// An edge never does this to a viewer. If it did, the frames that it fetches a second time must still not be shown again.
func TestAViewerWhoseStreamIsDroppedAndFetchedAgainSeesNothingTwice(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.selective = true
		e := sparse
		e.keyInterval = 25 * time.Second
		w.tournament(small, 1, e)
		v := w.seat(w.edges[0], w.senders[0])
		w.viewers = nil
		w.every(20*time.Millisecond, v.watch)
		w.run(12 * time.Second)
		w.require(v.arrivedAt != 0 && v.sink.Publication(v.stream) == nil, "the stream was not played and dropped")
		w.viewers = []*viewer{v}
		w.run(9 * time.Second)
		w.requirePlay(time.Second, 300*time.Millisecond)
	})
}

func TestAFarZonesFirstViewerOfAHeavyStreamIsLiveWithinASecond(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.selective, w.delay = true, zoned
		w.tournament(shape{origins: 1, relays: 12, edges: 3, zones: 3}, 1, heavy)
		edge, askedAt := w.edges[2], w.now
		for w.requireFirstPicture(edge, w.senders[0]); edge.asEdge().Subscribe(w.now, w.senders[0].stream) == tree.Fetching; {
			w.run(10 * time.Millisecond)
		}
		w.log("measured").Info("caught up", "after", w.now.Sub(askedAt))
		w.require(w.now.Sub(askedAt) < time.Second, "the edge caught up after %v", w.now.Sub(askedAt))
	})
}

func TestAFullRelayWhoseChildrenTakeUnequalSharesFeedsAsManyAsFit(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.selective = true
		w.tournament(shape{origins: 1, relays: 2, edges: 10}, 3, heavy)
		for i, edge := range w.edges {
			for _, s := range w.senders[:1+i%2*2] {
				w.seat(edge, s)
			}
		}
		w.run(3 * time.Second)
		limit(w.relays[:1], 5, queue)
		w.run(8 * time.Second)
		w.requirePlay(4*time.Second, time.Second)
		w.require(slices.ContainsFunc(w.edges, func(edge *host) bool { return edge.feeder() == w.relays[0] }), "the full relay feeds nobody")
	})
}

func TestANewEdgeHasAPopularStreamBeforeItIsReadyAndDropsItWhenTheCrowdHasGone(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.selective, w.delay = true, zoned
		w.tournament(shape{origins: 2, relays: int(w.seed % 3 * 6), edges: 4, zones: 3}, 2, lively)
		final, idle, busy := w.senders[0], w.edges[2], []*host{w.edges[0], w.edges[3]}
		for _, edge := range busy {
			w.require(len(idle.node.Streams()) == 0, "a crowd that fits one edge has spread its stream")
			w.seat(edge, final)
			edge.audiences = []affinity.Audience{{Stream: final.stream, Size: affinity.OneEdge}}
			w.run(2 * time.Second)
		}
		idle.start()
		for range 250 {
			w.run(10 * time.Millisecond)
			age := w.now.Sub(idle.sink.tracks(final.stream)[0].last.capturedAt)
			w.require(!idle.serving() || age < time.Second, "the edge serves without the stream")
		}
		w.require(idle.serving() && len(idle.node.Streams()) == 1, "the edge serves: %v, with %d streams", idle.serving(), len(idle.node.Streams()))
		busy[0].audiences = nil
		w.run(8 * time.Second)
		w.require(len(idle.node.Streams()) == 0, "the stream has outlasted its crowd")
	})
}

func TestASlowFetchCostsOtherViewersNothing(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.selective = true
		w.tournament(small, 1, thin)
		large := w.addSender(encoding{interval: 100 * time.Millisecond, keyInterval: time.Minute, deaf: true, layers: 1, chunks: 400, chunkSize: truthSize})
		w.seat(w.edges[0], w.senders[0])
		w.run(8 * time.Second) // its group then takes over 2 s to fetch
		w.requireFed(400 * time.Millisecond)
		edge := w.edges[0]
		switches := edge.counters().Switches
		w.after(0, func() { w.seat(edge, large) })
		w.after(2100*time.Millisecond, func() {
			w.require(edge.asEdge().Subscribe(w.now, large.stream) == tree.Fetching, "the fetch is not slow enough to test anything")
		})
		w.requirePlay(8*time.Second, 400*time.Millisecond)
		behind := w.now.Sub(edge.sink.tracks(large.stream)[0].last.capturedAt)
		w.require(edge.counters().Switches == switches && behind < time.Second, "the edge changed relays %d times, and is %v behind", edge.counters().Switches-switches, behind)
	})
}

// Every edge wants every stream here, so that all the usual checks apply. The flag -selective runs the other tests that way.
func TestRandomFaultsInASelectiveFleet(t *testing.T) {
	eachSeed(t, *schedules/20, func(w *world) {
		switch w.selective = true; w.seed % 8 {
		case 0:
			w.randomSchedule(w.manyRelays, w.branchFault)
		case 1, 3, 5:
			w.connectionFaults()
		case 7:
			w.randomSchedule(w.fewRelays, w.forgetfulFault)
		default:
			w.randomSchedule(w.fewRelays, w.randomFault)
		}
	})
}

func TestTheDirectoryOfTwoThousandStreamsCostsAnIdleEdgeLittle(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		e := sparse
		e.interval, e.chunkSize = time.Second, truthSize
		w.tournament(shape{origins: 3, relays: 2, edges: 2}, 2000, e)
		edge := w.edges[0]
		before := w.traffic()[edge]
		edge.start()
		w.run(2 * time.Second)
		bitrate := (w.traffic()[edge] - before) * 8 / 2
		w.log("measured").Info("a cold edge", "bit/s", bitrate)
		listed := len(edge.asEdge().Directory().All())
		w.require(listed == 2000 && bitrate < 1_000_000, "the edge lists %d streams, for %d bit/s", listed, bitrate)
		w.requireFirstPicture(edge, pick(w, w.senders))
	})
}

func TestManyStreamsAreSpreadOverMoreTrunks(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 2, func(w *world) {
		const streams = 32
		w.streamsPerTrunk = streams / 8
		w.tournament(shape{origins: 2, relays: 30, edges: 3 * streams, zones: 3}, streams, sparse)
		for i, edge := range w.edges { // every zone watches every stream
			w.seat(edge, w.senders[i/3])
		}
		w.run(time.Second)
		w.requirePlay(2*time.Second, 400*time.Millisecond)
		most := 0
		for _, relay := range w.relays {
			most = max(most, len(relay.node.Streams()))
		}
		w.log("measured").Info("the busiest relay", "streams", most)
		w.require(most <= streams*2/3, "a relay carries %d of %d streams", most, streams)
	})
}

func TestLargeTreeWithManyStreams(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.delay = zoned
		w.streamsPerTrunk = 25
		w.tournament(shape{origins: 2, relays: 24, edges: 974, zones: 3}, 100, sparse)
		popularity := rand.NewZipf(w.random, 1.5, 1, uint64(len(w.senders)-1))
		for _, edge := range w.edges {
			w.seat(edge, w.senders[popularity.Uint64()])
		}
		w.run(time.Second)
		for _, v := range w.viewers {
			w.require(v.arrivedAt != 0, "the first viewer on %s has no picture after a second", v.edge.Name)
		}
		w.requirePlay(1500*time.Millisecond, 400*time.Millisecond)
		for _, relay := range w.relays {
			if relay.Zone == "zone-1" {
				relay.kill()
			}
		}
		w.requirePlay(3*time.Second, 2500*time.Millisecond)
	})
}
