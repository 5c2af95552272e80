package placement

import (
	"context"
	"math"
	"testing"

	"spillway.example/spillway/internal/control/signal"
)

// joinAt is join for a viewer who needs so many bit/s, at edges that state what they have left.
func (w *world) joinAt(door *Pool, subject string, bits float64) string {
	needs := signal.Rate{Bits: bits, Packets: 1}
	ask := func(ctx context.Context, node string) (Reply, error) {
		load, err := w.call(ctx, node, func(e *edge) { e.asked++ })
		if err == nil && !load.HasRoomFor(false, needs) {
			err = signal.RefuseFull(signal.Bitrate, "")
		}
		return Reply{Load: load, Needs: needs}, err
	}
	node, _, err := door.Place(context.Background(), Offer{Subject: subject, Ask: ask, Undo: func(string, string) {}})
	if err != nil {
		return string(signal.AsRefusal(err).Reason)
	}
	return node
}

func TestAThinViewerFindsTheRoomThatACrowdOfThickOnesCannotUse(t *testing.T) {
	const edges, crowd = 10, 200
	for _, hintedSeats := range []int{0, 100} { // by their average viewers, the edges are full or have room
		simulate(t, edges, hintedSeats, func(t *testing.T, w *world) {
			for _, e := range w.edges {
				e.load.Left = new(signal.Left)
			}
			w.edges[7].load.Left.Newcomer = signal.Rate{Bits: 1e6, Packets: math.Inf(1)}
			door, asked := w.door(), 0
			for range crowd {
				if got := w.joinAt(door, "thick", 5e6); got != string(signal.Full) {
					t.Fatalf("a thick viewer got %s", got)
				}
			}
			for _, e := range w.edges {
				asked += e.asked
			}
			if got := w.joinAt(door, "thin", 1e5); got != "7" || asked > 3*edges {
				t.Errorf("with %d seats in the hints, the thin viewer got %s, and the crowd cost %d calls", hintedSeats, got, asked)
			}
		})
	}
}
