package treesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

// moveWithin is how soon the viewers of an unfed edge must have a picture elsewhere.
const moveWithin = 5 * time.Second

var severed = link.Settings{Cut: link.Both}

// sever impairs every link between two processes.
func (w *world) sever(a, b *host, settings link.Settings) {
	for _, one := range a.process() {
		for _, other := range b.process() {
			w.impair(one, other, settings)
			w.impair(other, one, settings)
		}
	}
}

// sendAt adds a sender that stays with one origin.
func (w *world) sendAt(origin *host, e encoding) *sender {
	s := w.addSender(e)
	s.prefer, s.stock = origin, true
	return s
}

// requirePictures lets time pass, in which no viewer may wait longer than limit for a frame.
func (w *world) requirePictures(d, limit time.Duration) {
	for began := w.now; w.now.Sub(began) < d; w.run(50 * time.Millisecond) {
		for _, v := range w.viewers {
			w.require(w.now.Sub(max(v.arrivedAt, began)) <= limit, "a viewer of %s on %s has had no picture for %v", v.stream, v.edge.Name, limit)
		}
	}
}

// denies reports whether an edge would say that the stream is not live.
func (h *host) denies(stream media.StreamID) bool {
	return h.serves(stream) && h.sink.Publication(stream) == nil && h.asEdge().Doubt(h.world.now, stream) == nil
}

// replace restarts a host under another name or role, at the same address. Gossip gives the old one up.
func (w *world) replace(h *host, name string, tier topology.Tier) {
	w.log("fault").Info("replace", "node", h.Name, "by", name, "tier", tier)
	w.listed = slices.DeleteFunc(w.listed, func(p topology.Peer) bool { return p.Name == h.Name })
	h.Name, h.Tier, w.hostByName[name] = name, tier, h
	w.listed = append(w.listed, h.Peer)
	for _, role := range h.process() {
		role.Name = name
		role.start()
	}
}

func TestViewersLeaveAnEdgeThatHasLostOnlyTheirOrigin(t *testing.T) {
	for name, build := range map[string]func(*world){
		"three machines": func(w *world) { w.build(shape{origins: 3, edges: 3}); w.combine() },
		"no relay":       func(w *world) { w.build(shape{origins: 2, edges: 2}) },
		"relays":         func(w *world) { w.build(small) },
	} {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 3, func(w *world, _ time.Duration) {
				build(w)
				home, lost := w.origins[0], w.edges[1]
				w.sendAt(home, thin)
				w.run(5 * time.Second)
				w.addViewers()
				w.run(3 * time.Second)
				for _, parent := range append([]*host{home}, w.relays...) {
					w.sever(lost, parent, severed)
				}
				w.requirePictures(15*time.Second, moveWithin)
				w.require(!lost.serving() && w.viewers[0].moves == 0, "it serves: %v; another edge's viewer moved %d times", lost.serving(), w.viewers[0].moves)
				w.sever(lost, home, link.Settings{})
				w.run(recovery)
				w.require(lost.serving(), "it has not come back")
			})
		})
	}
}

func TestACutMovesOnlyTheViewersOfTheStreamsThatItCuts(t *testing.T) {
	eachRoundTrip(t, 3, func(w *world, _ time.Duration) {
		w.build(shape{origins: 3, edges: 3})
		w.combine()
		w.sendAt(w.origins[0], thin)
		w.sendAt(w.origins[1], thin)
		unharmed := w.sendAt(w.origins[2], thin)
		w.run(5 * time.Second)
		w.addViewers()
		w.run(3 * time.Second)
		w.sever(w.origins[0], w.origins[1], severed)
		w.requirePictures(15*time.Second, moveWithin)
		for _, v := range w.viewers {
			w.require(v.stream != unharmed.stream || v.moves == 0, "a viewer of a stream that reaches every edge has moved")
		}
		w.sever(w.origins[0], w.origins[1], link.Settings{})
		w.run(recovery)
		for _, edge := range w.edges {
			for _, s := range w.senders {
				w.require(edge.serves(s.stream), "%s has not taken %s up again", edge.Name, s.stream)
			}
		}
	})
}

// Neither edge is better than the other, so both stay.
func TestEdgesThatEachLackAStreamKeepTheOther(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		w.build(shape{origins: 3, edges: 2})
		w.sendAt(w.origins[0], thin)
		w.sendAt(w.origins[1], thin)
		w.run(5 * time.Second)
		w.sever(w.edges[0], w.origins[1], severed)
		w.sever(w.edges[1], w.origins[0], severed)
		w.run(3 * time.Second)
		w.requireFed(300 * time.Millisecond)
		w.run(15 * time.Second)
	})
}

// divide sets the links between two sides.
func (w *world) divide(isNear func(*host) bool, settings link.Settings) {
	for _, a := range w.hosts {
		for _, b := range w.hosts {
			if isNear(a) != isNear(b) {
				w.impair(a, b, settings)
			}
		}
	}
}

// doubt has the gossip of each side give the other up.
func (w *world) doubt(isNear func(*host) bool) {
	for _, h := range w.hosts {
		h.doubts = slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return isNear(other) == isNear(h) })
	}
}

func TestViewersLeaveAZoneThatIsCutFromTheirOrigin(t *testing.T) {
	testkit.Slow(t)
	for name, build := range map[string]func(*world){
		"relays":       func(w *world) { w.build(shape{origins: 2, relays: 4, edges: 4, zones: 2}) },
		"no relay":     func(w *world) { w.build(shape{origins: 2, edges: 4, zones: 2}) },
		"two machines": func(w *world) { w.build(shape{origins: 2, edges: 2, zones: 2}); w.combine() },
		"many edges":   func(w *world) { w.build(shape{origins: 2, relays: 4, edges: 40, zones: 2}) },
	} {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 1, func(w *world, _ time.Duration) {
				build(w)
				w.sendAt(w.origins[0], thin)
				w.sendAt(w.origins[1], thin)
				w.run(5 * time.Second)
				w.addViewers()
				w.run(time.Second)
				inFirst := func(h *host) bool { return h.Zone == "zone-0" }
				unknown := media.StreamID{Broadcast: "cup", Stream: "unknown"}
				w.divide(inFirst, severed)
				w.requirePictures(6*time.Second, moveWithin)
				w.doubt(inFirst)
				w.requirePictures(12*time.Second, time.Second)
				for i, v := range w.viewers {
					sameSide := i/2%2 == i%2
					w.require(sameSide == (v.moves == 0), "a viewer of %s on %s has moved %d times", v.stream, v.edge.Name, v.moves)
					w.require(!v.edge.denies(unknown), "%s speaks for the other side", v.edge.Name)
				}
				w.divide(inFirst, link.Settings{})
				w.run(recovery)
				for _, edge := range w.edges {
					w.require(edge.denies(unknown), "%s still has doubts", edge.Name)
				}
			})
		})
	}
}

func TestAnEdgeThatStartsInASplitFleetLearnsOfItFromAnother(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.build(shape{origins: 2, relays: 4 * int(w.seed%2), edges: 4, zones: 2})
		s, restarted := w.sendAt(w.origins[0], thin), w.edges[1]
		w.run(5 * time.Second)
		inFirst := func(h *host) bool { return h.Zone == "zone-0" }
		w.divide(inFirst, severed)
		w.run(6 * time.Second)
		w.doubt(inFirst)
		restarted.start()
		w.every(10*time.Millisecond, func() { w.require(!restarted.denies(s.stream), "it calls the stream not live") })
		w.run(20 * time.Second)
		w.require(restarted.serving(), "it does not serve")
	})
}

// Among the most edges, loads come so seldom that some always lapse.
func TestViewersLeaveAPartOfAZone(t *testing.T) {
	testkit.Slow(t)
	for _, edges := range []int{40, 80, 240} {
		t.Run(fmt.Sprint(edges), func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				w.build(shape{origins: 2, relays: 2, edges: edges})
				w.sendAt(w.origins[0], thin)
				w.run(5 * time.Second)
				w.addViewers()
				w.divide(func(h *host) bool {
					return h == w.origins[1] || h == w.relays[1] || slices.Index(w.edges, h) >= edges*3/4
				}, severed)
				w.requirePictures(6*time.Second, moveWithin)
			})
		})
	}
}

func TestAnEdgeThatGossipGivesUpSoonAfterAnOriginIsASignOfASplit(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.playing(shape{origins: 2, edges: 2})
		edge, stream := w.edges[0], media.StreamID{Broadcast: "cup", Stream: "game"}
		w.origins[0].kill()
		edge.doubts = w.origins[:1]
		w.run(4 * time.Second)
		w.edges[1].kill()
		w.run(6 * time.Second)
		w.require(edge.denies(stream), "the loads were sign enough")
		edge.node.SetStanding(topology.Standing{LostEdges: []string{w.edges[1].Name}})
		w.run(time.Second)
		w.require(!edge.denies(stream), "it speaks for the other side")
		edge.asEdge().RuleOut(w.now, w.origins[0].Name)
		w.run(time.Second)
		w.require(edge.denies(stream), "it waits for an origin that has stopped")
	})
}

func TestASplitEndsOnceItsEdgesAreKnownToHaveStopped(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.playing(shape{origins: 2, edges: 3})
		edge, stream := w.edges[0], media.StreamID{Broadcast: "cup", Stream: "unknown"}
		edge.doubts = w.origins[:1]
		var refusing []string
		w.every(100*time.Millisecond, func() {
			for _, name := range edge.asEdge().Parted() {
				if slices.Contains(refusing, name) {
					edge.asEdge().RuleOut(w.now, name)
				}
			}
		})
		for _, gone := range []*host{w.origins[0], w.edges[1], w.edges[2]} {
			gone.kill()
		}
		for _, gone := range w.edges[1:] {
			w.run(4 * time.Second)
			w.require(!edge.denies(stream), "it speaks for %s", gone.Name)
			refusing = append(refusing, gone.Name)
		}
		w.run(time.Second)
		w.require(edge.denies(stream), "it waits for edges that have stopped")
	})
}

func TestASplitOfTwoMachinesEndsAfterAnHour(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.build(shape{origins: 2, edges: 2, zones: 2})
		w.combine()
		w.run(5 * time.Second)
		edge, stream := w.edges[0], media.StreamID{Broadcast: "cup", Stream: "game"}
		inFirst := func(h *host) bool { return h.Zone == "zone-0" }
		w.divide(inFirst, severed)
		w.doubt(inFirst)
		w.run(59 * time.Minute)
		w.require(!edge.denies(stream), "it speaks for the other side")
		w.run(2 * time.Minute)
		w.require(edge.denies(stream), "it still has doubts")
	})
}

// A session is on one edge, and a client holds one at a time.
func TestASessionWithStreamsOnBothSidesOfACutGetsThemAll(t *testing.T) {
	if testkit.ExpectFailure(t, "after the cut, no edge serves both streams") {
		return
	}
	eachSeed(t, 1, func(w *world) {
		w.build(shape{origins: 2, edges: 2, zones: 2})
		first, second := w.sendAt(w.origins[0], thin), w.sendAt(w.origins[1], thin)
		servesBoth := func(h *host) bool { return h.serves(first.stream) && h.serves(second.stream) }
		w.run(5 * time.Second)
		w.require(slices.ContainsFunc(w.edges, servesBoth), "before the cut, no edge serves both streams")
		w.divide(func(h *host) bool { return h.Zone == "zone-0" }, severed)
		w.run(moveWithin)
		w.require(slices.ContainsFunc(w.edges, servesBoth), "after the cut, no edge serves both streams")
	})
}

func TestTheLossOfAnOriginOrOfEdgesAloneIsNoSignOfASplit(t *testing.T) {
	testkit.Slow(t)
	for _, s := range []shape{{2, 0, 3, 1}, {2, 2, 4, 2}, {2, 4, 120, 2}, {2, 2, 60, 1}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 2, func(w *world) {
				w.playing(s)
				first, second := w.origins[0], w.edges[0]
				if w.seed%2 == 0 {
					first, second = second, first
				}
				w.every(50*time.Millisecond, func() {
					for _, edge := range w.edges[1:] {
						w.require(edge.asEdge().Side(w.now) == nil, "%s takes the fleet to be split", edge.Name)
					}
				})
				first.kill()
				w.run(3 * time.Second)
				second.kill()
				w.run(4 * time.Second)
			})
		})
	}
}

// The relay has lost the sender's origin too, so the other edges fetch the stream from there themselves.
func TestViewersLeaveAnEdgeThatReachesOnlyAnIdleOrigin(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.build(shape{origins: 2, relays: 1, edges: 3})
		home, relay, lost := w.origins[0], w.relays[0], w.edges[1]
		w.sendAt(home, thin)
		w.run(5 * time.Second)
		w.addViewers()
		w.sever(relay, home, severed)
		w.sever(lost, home, severed)
		w.sever(lost, relay, severed)
		w.run(moveWithin)
		w.require(w.now.Sub(w.viewers[0].arrivedAt) < time.Second, "no edge has the stream")
		w.requirePictures(8*time.Second, time.Second)
	})
}

func TestOneOriginsBadUplinkDisturbsNoOtherStream(t *testing.T) {
	testkit.Slow(t)
	for name, fault := range map[string]func(*world, *host){
		"narrow":             func(w *world, h *host) { limit([]*host{h}, 0.3+w.random.Float64()/2, 100*time.Millisecond) },
		"large packets lost": func(w *world, h *host) { w.impairAll(h, link.Settings{MTU: 1000}) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 6, func(w *world) {
				if w.seed%3 == 0 {
					w.build(shape{origins: 3, edges: 3})
					w.combine()
				} else {
					w.build(shape{origins: 2, relays: 2 * int(w.seed%3-1), edges: 2})
				}
				healthy := w.sendAt(w.origins[0], thin)
				w.sendAt(w.origins[1], heavy)
				w.run(6 * time.Second)
				fault(w, w.origins[1])
				// The edge beside that origin shares its uplink.
				w.edges = slices.DeleteFunc(w.edges, func(h *host) bool { return h.twin == w.origins[1] })
				w.senders = w.senders[:1]
				w.requireFed(700 * time.Millisecond)
				w.requireFlow(12*time.Second, 400*time.Millisecond)

				cold := w.edges[0]
				w.edges = w.edges[1:]
				cold.start()
				w.run(recovery)
				w.require(cold.serving() && cold.sink.Publication(healthy.stream) != nil, "an edge that starts meanwhile does not serve")
			})
		})
	}
}

func TestAStreamThatBeginsBehindACutToTheRelaysIsFound(t *testing.T) {
	for _, s := range []shape{{2, 1, 1, 1}, {2, 4, 4, 2}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				w.playing(s)
				for _, relay := range w.relays {
					if relay.Zone == w.relays[len(w.relays)-1].Zone {
						w.impair(relay, w.origins[0], severed)
					}
				}
				w.run(2*time.Second + w.upTo(20*time.Second)*time.Duration(w.seed%2) + 15*time.Second*time.Duration(w.seed%2))
				w.sendAt(w.origins[0], thin)
				w.run(2 * time.Second)
				w.requireFlow(5*time.Second, 300*time.Millisecond)
			})
		})
	}
}

func TestAnEdgeThatStartsOrWakesWaitsForAFarOrigin(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		far := 50*time.Millisecond + w.upTo(150*time.Millisecond)
		w.delay = func(_, parent *host) time.Duration { return far * time.Duration(1-parent.Name[len(parent.Name)-1]+'0') }
		w.build(shape{origins: 2, edges: 1})
		s, edge := w.sendAt(w.origins[0], thin), w.edges[0]
		w.run(6 * time.Second)
		edge.paused = true
		w.run(12 * time.Second)
		if edge.wake(); w.seed%2 == 0 {
			edge.start()
		}
		for range 300 {
			w.run(10 * time.Millisecond)
			age := w.now.Sub(edge.sink.tracks(s.stream)[0].last.capturedAt)
			w.require(!edge.serving() || age < 3*time.Second, "it serves without the stream")
		}
		w.require(edge.serving(), "it does not serve")
	})
}

func TestAnEdgeThatHasAllThatOthersHaveWaitsForNoDeadOrigin(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.playing(shape{origins: 2, relays: int(w.seed % 2), edges: 2}, thin)
		w.otherOrigin(0).kill()
		w.edges[0].start()
		w.run(time.Second)
		w.require(w.edges[0].serving(), "it does not serve")
	})
}

func TestAnEdgeThatLacksAnOriginCallsNoStreamNotLive(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.playing(shape{origins: 2, relays: int(w.seed % 2), edges: 1})
		edge, stream := w.edges[0], media.StreamID{Broadcast: "cup", Stream: "game"}
		w.require(edge.denies(stream), "it has doubts in a whole fleet")
		w.impairAll(w.origins[0], severed)
		w.run(2 * time.Second)
		w.require(edge.serving() && !edge.denies(stream), "it speaks for an origin that it does not reach")
		edge.doubts = w.origins[:1]
		w.run(time.Second)
		w.require(edge.denies(stream), "it waits for an origin that gossip has given up")
	})
}

func TestAnOriginAtARelaysAddressIsNotTakenForIt(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.playing(shape{origins: 2, relays: 1, edges: 2})
		w.replace(w.relays[0], []string{"relay-0", "origin-2"}[w.seed%2], topology.Origin)
		w.run(recovery)
		for _, edge := range w.edges {
			links := edge.node.Stats(w.now).Parents
			links = slices.DeleteFunc(links, func(l hop.Stats) bool { return l.RTT == 0 })
			w.require(len(links) == 3, "%s is linked to %+v", edge.Name, links)
		}
		w.sendAt(w.origins[0], thin)
		w.run(time.Second)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
	})
}

func TestTheSurvivorOfTwoCarriesOnUnderANewName(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		w.combine()
		w.run(3 * time.Second)
		w.replace(w.origins[1], "successor", topology.Origin)
		w.sendAt(w.origins[1], thin)
		w.run(recovery)
		children := w.origins[1].node.Stats(w.now).Children
		w.require(len(children) == 2, "it feeds %+v", children)
		w.origins[0].kill()
		w.edges[0].kill()
		w.requireFed(300 * time.Millisecond)
		w.requireFlow(5*time.Second, 300*time.Millisecond)
	})
}

// TestRandomPartialFaults judges while the faults last. One edge keeps its links, so every viewer has somewhere to go.
func TestRandomPartialFaults(t *testing.T) {
	eachSeed(t, *schedules/10, func(w *world) {
		w.delay = everywhere(pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}))
		origins := 2 + w.random.IntN(2)
		if w.random.IntN(3) == 0 {
			w.build(shape{origins: 3, edges: 3})
			w.combine()
		} else {
			w.build(shape{origins: origins, relays: w.random.IntN(4), edges: 3})
		}
		// Its own origin is the way by which the others hear of it, and has no sender.
		whole := w.edges[len(w.edges)-1]
		w.run(3 * time.Second)
		w.sendAt(w.origins[0], thin)
		if w.random.IntN(2) == 0 {
			w.sendAt(w.origins[1], thin)
		}
		w.run(2 * time.Second)
		w.addViewers()
		for i := range 1 + w.random.IntN(6) {
			w.after(w.upTo(time.Second), func() {
				a, b := pick(w, w.hosts), pick(w, w.hosts)
				switch {
				case slices.Contains(whole.process(), a) || slices.Contains(whole.process(), b):
				case a.Tier == topology.Relay && w.random.IntN(3) == 0:
					w.replace(a, pick(w, []string{a.Name, fmt.Sprint("successor-", i)}), pick(w, []topology.Tier{topology.Origin, topology.Relay}))
				default:
					settings := link.Settings{Cut: pick(w, []link.Direction{link.Up, link.Down, link.Both})}
					w.log("fault").Info("cut", "between", a.Name, "and", b.Name, "direction", settings.Cut)
					w.sever(a, b, settings)
				}
			})
		}
		w.run(time.Second + moveWithin)
		w.requirePictures(12*time.Second, time.Second)
		for _, edge := range w.edges {
			for _, s := range w.senders {
				w.require(!edge.denies(s.stream), "%s calls %s not live", edge.Name, s.stream)
			}
		}
	})
}
