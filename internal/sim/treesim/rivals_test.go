package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
)

// askRivals tells an origin what its node would learn by calling the others.
func (h *host) askRivals() {
	w := h.world
	feeds := func(other *host) bool {
		fed := func(child hop.Stats) bool { return child.State == status.Active }
		return other != h && other.running() && slices.ContainsFunc(other.node.Stats(w.now).Children, fed)
	}
	if h.Tier == topology.Origin {
		h.node.SetStanding(topology.Standing{Unrivalled: h.asOrigin().Unheard() && !slices.ContainsFunc(w.origins, feeds)})
	} else if h.estranged {
		h.node.SetStanding(topology.Standing{Partial: true})
	}
}

// stockSender starts a fleet whose sender never publishes again.
func (w *world) stockSender(fleet shape) *sender {
	w.playing(fleet, thin)
	s := w.senders[0]
	s.stock, s.prefer = true, s.session.origin
	return s
}

func TestAStockSenderOutlastsALongAbsenceOfEveryEdge(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		s := w.stockSender(shape{origins: 2, edges: 1 + int(w.seed%3)})
		for _, edge := range w.edges {
			edge.kill()
		}
		w.run(15*time.Second + w.upTo(time.Minute))
		for _, edge := range w.edges {
			edge.start()
		}
		w.run(recovery)
		w.requireFlow(12*time.Second, 300*time.Millisecond)
		w.require(s.published == 1 && s.session != nil, "it was closed: %v", s.refusal)
	})
}

func TestAStockSenderIsClosedByAnOriginThatHasLostItsOnlyEdge(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		s := w.stockSender(shape{origins: 2, edges: 1})
		w.impairAll(s.prefer, severed)
		w.run(12 * time.Second)
		w.require(s.refusal != nil, "it is kept, unseen")
		w.run(time.Second)
		w.require(s.published == 1, "it was taken again, %d times", s.published-1)
	})
}

func TestADrainedEdgeKeepsNoSenderOnAir(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.build(shape{origins: 2, relays: 2 * int(w.seed%2), edges: 3})
		w.run(time.Second)
		home, drained := w.origins[0], w.edges[0]
		s := w.addSender(thin)
		if s.prefer = home; w.seed%4 < 2 {
			s.stock, s.rank = true, signal.Rank{Priority: 2, StandsBy: true}
			s.addStandby(w.origins[1], 1, true)
		}
		w.run(10 * time.Second)
		drained.load.Closed, w.edges = true, w.edges[1:]
		drained.node.SetStanding(topology.Standing{Drained: true})
		w.run(time.Second)
		for _, other := range slices.Concat(w.relays, w.edges) {
			w.sever(other, home, severed)
		}
		got := w.measure(10 * time.Second)
		w.require(got.stall < thin.keyInterval+time.Second, "%+v", got)
	})
}

func TestASenderThatKeepsReconnectingKeepsNoOtherAtAnOriginThatHasLostItsOnlyEdge(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		s := w.stockSender(shape{origins: 2, edges: 1})
		w.impairAll(s.prefer, severed)
		var refusal error
		w.every(2*time.Second+w.upTo(3*time.Second), func() {
			_, refusal = s.prefer.asOrigin().Publish(w.now, time.Time{}, media.StreamID{Broadcast: "cup", Stream: "impatient"}, plain, signal.Past{})
		})
		w.run(12 * time.Second)
		w.require(s.refusal != nil, "it is kept, unseen")
		w.run(5 * time.Second)
		w.require(refusal != nil, "the other is still taken")
	})
}
