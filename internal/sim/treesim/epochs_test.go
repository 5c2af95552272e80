package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/lab/link"
)

// otherOrigin returns the origin that does not hold the first sender, with its clock set.
func (w *world) otherOrigin(skew time.Duration) *host {
	other := w.origins[0]
	if other == w.senders[0].session.origin {
		other = w.origins[1]
	}
	other.skew = skew
	return other
}

func TestOriginFails(t *testing.T) {
	faults := map[string]func(w *world, origin *host){
		"killed": func(_ *world, origin *host) { origin.kill() },
		"paused": func(w *world, origin *host) { origin.paused = true; w.after(3*time.Second, origin.wake) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 10, func(w *world, _ time.Duration) {
				w.playing(small, lively)
				w.requireFed(700 * time.Millisecond)
				s := w.senders[0]
				s.prefer = w.otherOrigin(w.upTo(20*time.Minute) - 10*time.Minute)
				fault(w, s.session.origin)
				got := w.measure(10 * time.Second)
				w.require(got.stall < 1200*time.Millisecond && s.published == 2, "%+v in %d publications", got, s.published)
			})
		})
	}
}

func TestCutOffOriginSendsItsSenderAway(t *testing.T) {
	for name, way := range map[string]link.Direction{"both ways": link.Both, "up": link.Up, "down": link.Down} {
		t.Run(name, func(t *testing.T) {
			eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
				w.playing(small, thin)
				origin := w.senders[0].session.origin
				w.senders[0].prefer = origin
				w.impairAll(origin, link.Settings{Cut: way})
				got := w.measure(6 * time.Second)
				w.require(got.stall < 2500*time.Millisecond, "%+v", got)
				w.impairAll(origin, link.Settings{})
				w.requireFlow(4*time.Second, 200*time.Millisecond)
				w.require(origin.node.Ready(w.now), "the origin has not come back")
			})
		})
	}
}

func TestOriginCutFromItsOnlyRelaySendsItsSenderAway(t *testing.T) {
	eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 2, relays: 1, edges: 2}, thin)
		w.impairAll(w.senders[0].session.origin, link.Settings{Cut: link.Both})
		got := w.measure(6 * time.Second)
		w.require(got.stall < 2500*time.Millisecond, "%+v", got)
	})
}

func TestOriginThatStartsBehindACutSendsItsSenderAway(t *testing.T) {
	eachRoundTrip(t, 5, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		s := w.senders[0]
		s.prefer = w.otherOrigin(0)
		w.impairAll(s.prefer, link.Settings{Cut: link.Both})
		s.prefer.start()
		s.leave(false)
		w.run(4500 * time.Millisecond)
		w.require(s.published == 3, "the sender published %d times", s.published)
		w.requireFlow(3*time.Second, 200*time.Millisecond)
	})
}

// strand restarts an origin where it reaches only a new edge, without which it would put nothing on air. It returns
// what ends that edge, which by then must have had pictures at positions ahead of every other edge's.
func (w *world) strand(origin *host) (end func()) {
	witness := &host{world: w, Peer: topology.Peer{Name: "witness", Tier: topology.Edge}}
	w.impairAll(origin, link.Settings{Cut: link.Both})
	w.impairAll(witness, link.Settings{Cut: link.Both})
	w.impair(witness, origin, link.Settings{})
	origin.start()
	witness.start()
	for !witness.serving() && w.failure == nil {
		w.run(10 * time.Millisecond)
	}
	w.run(300 * time.Millisecond)
	return func() {
		stream := w.senders[0].stream
		dead := witness.sink.tracks(stream)[0]
		w.require(dead.arrivedAt != 0, "the stranded publication never went on air")
		for _, edge := range w.edges {
			live := edge.sink.tracks(stream)[0]
			w.require(dead.at > live.at, "the stranded publication reached %v, and %s has %v", dead.at, edge.Name, live.at)
		}
		witness.kill()
	}
}

// A sender visits a cut-off origin whose clock is fast, and goes on to one that never heard of
// that. When the partition heals, the dead publication has the highest epoch and position.
func TestDeadPublicationSurfaces(t *testing.T) {
	eachRoundTrip(t, 10, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		w.addViewers()
		s := w.senders[0]
		home, away := s.session.origin, w.otherOrigin(5*time.Minute)
		endWitness := w.strand(away)
		for _, origin := range []*host{away, home} {
			s.prefer = origin
			s.leave(false)
			w.run(time.Second)
		}
		endWitness()
		w.impairAll(away, link.Settings{})
		got := w.measure(8 * time.Second)
		w.require(got.stall < time.Second && s.published == 4, "%+v in %d publications", got, s.published)
	})
}

// An edge that starts on the dead publication's side of the cut has nothing to refuse it by.
func TestMoverIsNotShownADeadPublication(t *testing.T) {
	eachRoundTrip(t, 10, func(w *world, roundTrip time.Duration) {
		w.playing(shape{origins: 2, edges: 2}, thin)
		w.addViewers()
		s, cold, mover := w.senders[0], w.edges[0], w.viewers[1]
		home, away := s.session.origin, w.otherOrigin(pick(w, []time.Duration{3 * time.Second, 5 * time.Minute}))
		endWitness := w.strand(away)
		for _, origin := range []*host{away, home} {
			s.prefer = origin
			s.leave(false)
			w.run(700 * time.Millisecond)
		}
		endWitness()
		w.impair(cold, away, link.Settings{})
		w.impair(cold, home, link.Settings{Cut: link.Both})
		for cold.start(); !cold.serving() && w.failure == nil; {
			w.run(10 * time.Millisecond)
		}
		w.require(cold.sink.Publication(s.stream) != nil, "the edge has not taken the dead publication")
		dead := cold.sink.tracks(s.stream)[0]
		w.require(dead.at > mover.at, "the edge's pictures, at %v, do not seem later than the mover's at %v", dead.at, mover.at)
		mover.join(cold)
		w.run(500 * time.Millisecond)
		w.impair(cold, home, link.Settings{})
		w.run(recovery + 4*roundTrip)
		w.require(w.now.Sub(mover.arrivedAt) < 200*time.Millisecond, "the mover has no picture")
	})
}

// Only the viewers remember the stream, and the clock that its timeline starts from has gone back.
func TestViewersOutliveTheWholeFleet(t *testing.T) {
	eachRoundTrip(t, 10, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		w.addViewers()
		w.run(time.Second)
		skew := -10*time.Second - w.upTo(pick(w, []time.Duration{time.Minute, 6 * time.Hour}))
		for _, h := range w.hosts {
			h.skew = skew
			h.start()
		}
		for _, edge := range w.edges {
			w.run(2 * recovery)
			for _, v := range w.viewers {
				w.require(w.now.Sub(v.arrivedAt) < 200*time.Millisecond, "a viewer on %s has no picture", v.edge.Name)
			}
			edge.start()
		}
	})
}

func TestEveryOriginIsDownForLong(t *testing.T) {
	eachRoundTrip(t, 3, func(w *world, _ time.Duration) {
		w.playing(shape{origins: 2, relays: 4, edges: 3}, thin)
		w.addViewers()
		w.listed = nil
		for _, origin := range w.origins {
			origin.kill()
			origin.skew = -10 * time.Minute
		}
		dials := w.lastLink
		w.run(time.Minute)
		w.require(!w.edges[0].serving(), "an edge thinks that it is fed")
		perNode := float64(w.lastLink-dials) / 60 / float64(len(w.relays)+len(w.edges))
		w.require(perNode < 2, "each node dialled %.1f times a second", perNode)
		for _, origin := range w.origins {
			origin.start()
		}
		w.run(4 * time.Second)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
	})
}

func TestStreamEnds(t *testing.T) {
	for name, c := range map[string]struct {
		leave  func(*sender)
		within time.Duration
	}{
		"when its sender leaves": {func(s *sender) { s.leave(true) }, 100 * time.Millisecond},
		"when its origin dies":   {func(s *sender) { s.session.origin.kill(); s.leave(false) }, 11 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(w *world) {
				w.playing(small, thin)
				w.requireFed(500 * time.Millisecond)
				s := w.senders[0]
				c.leave(s)
				s.dialAt = w.now.Add(time.Hour)
				w.run(c.within)
				w.require(w.edges[0].sink.Publication(s.stream) == nil, "the stream is still live")
			})
		})
	}
}

// Reports that lay in a paused origin's socket must not pass for news of where the timeline is now. A browser
// takes timestamps that have lost the length of the pause for a slow clock, and later drifts behind.
func TestTimelineKeepsTimeThroughAPauseOfEveryOrigin(t *testing.T) {
	eachRoundTrip(t, 20, func(w *world, _ time.Duration) {
		w.playing(small, thin)
		track := &w.edges[0].sink.tracks(w.senders[0].stream)[0]
		lead := func() time.Duration { return track.at.Duration() - track.last.capturedAt.Sub(0) }
		before := lead()
		for _, origin := range w.origins {
			origin.paused = true
			w.after(8*time.Second, origin.wake)
		}
		w.run(8*time.Second + recovery)
		gained := lead() - before
		w.require(w.now.Sub(track.arrivedAt) < time.Second && gained >= 0 && gained < time.Second, "the timeline has gained %v", gained)
	})
}
