package placement

import (
	"context"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Edge 0 refuses at once. Edge 1 has the door hold this offer.
func TestOneEdgesRefusalIsNotTheFleetsWhileAnotherHoldsTheOffer(t *testing.T) {
	for _, reason := range []signal.Reason{signal.Draining, signal.Unfed, signal.Full} {
		for held, want := range map[time.Duration]string{signal.LongestInLine - 100*time.Millisecond: "1", paused: "busy"} {
			simulate(t, 2, 4, func(t *testing.T, w *world) {
				w.edges[0].load.Closed = reason != signal.Full
				began := time.Now()
				got, _, err := w.door().Place(context.Background(), Offer{Prefer: "0", Undo: func(string, string) {}, Ask: func(_ context.Context, node string) (Reply, error) {
					if node == "0" {
						time.Sleep(time.Millisecond)
						return Reply{Load: w.edges[0].load}, signal.Refuse(reason, "")
					}
					if time.Since(began) < held {
						return Reply{Load: w.edges[1].load}, &signal.Refusal{Reason: signal.Busy, Hold: signal.Hold{Places: 1, Pause: 100 * time.Millisecond}}
					}
					return Reply{Load: w.edges[1].load}, nil
				}})
				if err != nil {
					got = string(signal.AsRefusal(err).Reason)
				}
				if got != want {
					t.Errorf("with one edge %s and the offer held for %v at the other, got %s", reason, held, got)
				}
			})
		}
	}
}

func TestAFleetIsNotSaidToBeClosedWhileAnEdgeWithRoomIsBusy(t *testing.T) {
	for _, reason := range []signal.Reason{signal.Draining, signal.Unfed} {
		for _, first := range []string{"0", "1"} {
			simulate(t, 2, 4, func(t *testing.T, w *world) {
				w.edges[0].refusal, w.edges[0].load.Closed, w.edges[1].refusal = reason, true, signal.Unavailable
				if got, _ := w.join(w.door(), Offer{Prefer: first}); got != "unavailable" {
					t.Errorf("with one edge %s, and edge %s asked first, got %s", reason, first, got)
				}
			})
		}
	}
}
