package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

// omits reports whether an edge would give a list without the stream, and call it whole.
func (h *host) omits(stream media.StreamID) bool {
	now := h.world.now
	return h.running() && h.node.Ready(now) && !h.asEdge().Directory().Lists(stream) && h.asEdge().Doubt(now, media.StreamID{}) == nil
}

// requireNoFalseDenial fails the run if an edge ever denies or omits a stream that has been on air for a second. It draws no random number.
// It does not judge while gossip is blocked: a real node then reaches too few voters to deny anything, which this world leaves out.
func (w *world) requireNoFalseDenial() {
	offAirAt := map[*session]mono.Time{}
	var look func()
	look = func() {
		for _, s := range w.senders {
			if s.session == nil || offAirAt[s.session] == 0 || !s.airs() || len(w.listed) == 0 {
				offAirAt[s.session] = w.now
			}
			for i := 0; i < len(w.edges) && w.now.Sub(offAirAt[s.session]) > time.Second; i++ {
				edge := w.edges[i]
				w.require(!edge.omits(s.stream), "%s leaves %s out of its list", edge.Name, s.stream)
				w.require(!edge.denies(s.stream), "%s calls %s not live", edge.Name, s.stream)
			}
		}
		w.after(100*time.Millisecond, look)
	}
	look()
}

// airs reports whether a sender's session is on air at an origin that runs.
func (s *sender) airs() bool {
	origin := s.session.origin
	return origin.running() && s.session.publication.Airing() &&
		slices.ContainsFunc(origin.node.Streams(), func(carried feed.Stats) bool { return carried.ID == s.stream })
}

// requireEndsToBeKnown has every sender hang up in a whole fleet. Each edge must then come to say that no stream is live.
func (w *world) requireEndsToBeKnown() {
	for _, s := range w.senders {
		s.quit()
	}
	deadline := w.now.Add(feed.OrphanTimeout + 2*time.Second)
	for _, edge := range w.edges {
		for _, s := range w.senders {
			known := func() bool { return edge.omits(s.stream) && edge.denies(s.stream) }
			for w.failure == nil && w.now < deadline && !known() {
				w.run(200 * time.Millisecond)
			}
			w.require(known(), "%s does not know that %s has ended", edge.Name, s.stream)
		}
	}
}

func TestStreamsThatEndTogetherAllLeaveTheLists(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		const staying = tree.SmallFleet + 2
		w.tournament(shape{origins: 1, relays: 2, edges: 2}, staying+300, sparse)
		w.impairAll(w.relays[0], link.Settings{Cut: link.Down})
		for _, s := range w.senders[staying:] {
			s.quit()
		}
		w.run(400 * time.Millisecond)
		w.impairAll(w.relays[0], link.Settings{})
		w.run(15 * time.Second)
		for _, edge := range w.edges {
			listed := edge.asEdge().Directory().Len()
			w.require(listed == staying, "%s lists %d streams", edge.Name, listed)
		}
	})
}

func TestListsStayWholeWhileTheFleetCeasesToBeSelective(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		w.delay = everywhere(100 * time.Millisecond)
		w.tournament(shape{origins: 2, relays: 2, edges: 3}, tree.SmallFleet+1, sparse)
		w.requireNoFalseDenial()
		for _, s := range w.senders[3:] {
			s.quit()
		}
		w.run(50 * time.Second)
		w.require(!w.edges[0].asEdge().Selective(), "the fleet is still selective")
	})
}

// One origin is cut from half of the edges. Later the other half, which still has its stream, is cut off with it.
func TestASplitInTwoStepsIsSuspected(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(shape{origins: 2, edges: 4})
		near, far := w.origins[0], w.origins[1]
		w.run(3 * time.Second)
		w.sendAt(far, sparse)
		w.run(3 * time.Second)
		w.requireNoFalseDenial()
		for _, edge := range w.edges[:2] {
			w.impair(edge, far, link.Settings{Cut: link.Both})
		}
		apart := 5*time.Second + w.upTo(time.Minute)
		w.after(5*time.Second+w.upTo(apart+5*time.Second), func() { // gossip gives the origin up before the second step, or after it
			w.edges[0].doubts, w.edges[1].doubts = []*host{far}, []*host{far}
		})
		w.run(apart)
		for _, edge := range w.edges[2:] {
			w.impair(edge, near, link.Settings{Cut: link.Both})
		}
		w.run(time.Minute)
		w.require(w.senders[0].session != nil && w.senders[0].airs(), "the stream has ended")
	})
}
