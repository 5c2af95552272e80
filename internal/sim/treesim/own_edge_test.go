package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/lab/link"
)

// The spare origin keeps the other edge fed, and brings it the loads of the sender's machine.
func TestViewersLeaveAnEdgeThatIsCutFromTheOnlyMachineWithTheirStream(t *testing.T) {
	eachRoundTrip(t, 2, func(w *world, _ time.Duration) {
		w.build(shape{origins: 3, edges: 2})
		all := w.origins
		w.origins = all[:1+w.seed%2] // the other edge has an origin of its own, or not
		w.combine()
		w.origins = all
		s, cut := w.sendAt(all[0], thin), w.edges[1]
		w.run(5 * time.Second)
		w.addViewers()
		w.run(time.Second)
		w.require(!cut.asEdge().Side(w.now).Misses(s.stream), "it takes a whole fleet for split")
		w.sever(cut, all[0], severed)
		w.requirePictures(10*time.Second, moveWithin)
		w.require(!cut.serves(s.stream), "it seats newcomers")
		w.require(cut.twin != nil || w.edges[0].asEdge().Side(w.now) == nil, "an edge that reaches every origin has doubts")
		w.sever(cut, all[0], link.Settings{})
		w.run(recovery)
		w.require(cut.serves(s.stream) && cut.asEdge().Side(w.now) == nil, "it has not taken the stream up again")
	})
}
