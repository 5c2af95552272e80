package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

func TestARelaysSilenceIsBridgedBeforeItIsLeft(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.playing(shape{origins: 1, relays: 10, edges: 10}, heavy)
		w.run(w.upTo(time.Second))
		relay := w.trunkInUse()
		if w.random.IntN(2) == 0 {
			relay = w.edges[0].feeder()
		}
		relay.paused = true
		w.requireFlow(2*time.Second, 200*time.Millisecond)
	})
}

// A shard has looked at the cache just before the keyframe came, and its request reaches the tree just after.
func TestARequestThatHasCrossedItsKeyframeIsDropped(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.playing(small, thin)
		s, edge := w.senders[0], w.edges[0]
		key := func() media.Position { return edge.sink.tracks(s.stream)[0].key.Position }
		for last := key(); key() == last; {
			w.run(time.Millisecond)
		}
		edge.do(func() { edge.asEdge().RequestKeyframe(w.now.Add(-2*time.Millisecond), s.stream, 0) })
		w.run(50 * time.Millisecond)
		w.require(s.session.publication.Wanted(w.now) == 0, "another keyframe is wanted")
	})
}
