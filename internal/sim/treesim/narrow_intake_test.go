package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestABacklogThatIsFetchedOverASnugLinkFreezesNoOtherViewer(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `waited .* for a frame`) {
		return
	}
	long := heavy
	long.keyInterval, long.deaf = 10*time.Second, true
	for seed := range uint64(6) {
		w := newWorld(seed + 1)
		w.selective = true
		w.tournament(shape{origins: 1, relays: 1, edges: 1}, 2, long)
		w.seat(w.edges[0], w.senders[0])
		w.run(3 * time.Second)
		limit(w.hosts, 2.5, 100*time.Millisecond)
		w.run(time.Duration(4+seed*2) * time.Second)
		first := w.viewers[0]
		first.tally = tally{arrivedAt: first.arrivedAt}
		w.seat(w.edges[0], w.senders[1])
		if w.run(8 * time.Second); first.stall > viewerPatience {
			t.Fatalf("seed %d: the first viewer waited %v for a frame", seed+1, first.stall)
		}
	}
}

func TestEdgesSoonLeaveTheirLastRelayIfItsLinkIsTooNarrowForAThinStream(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `edges play`) {
		return
	}
	slim := encoding{interval: time.Second / 15, keyInterval: 2 * time.Second, layers: 1, chunks: 2, chunkSize: 1100}
	for seed := range uint64(6) {
		w := newWorld(seed + 1)
		w.playing(shape{origins: 1, relays: 1, edges: 3}, slim)
		limit(w.relays, 2.2*15*2*1200*8/heavyFeed, 100*time.Millisecond)
		w.run(5 * time.Second)
		if got := w.flowing(4 * time.Second); got < 3 {
			t.Fatalf("seed %d: after 5 s, %d edges play", seed+1, got)
		}
	}
}
