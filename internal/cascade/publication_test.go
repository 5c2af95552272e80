package cascade

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
)

// It runs in real time, since virtual time stands still while a goroutine waits for a lock.
func TestAShardsCallsNeverWaitForTheTurn(t *testing.T) {
	t.Parallel()
	var sink recorder
	origin := start(t, Config{Name: "origin", Tier: Origin})
	start(t, Config{Name: "edge", Tier: Edge, Sink: &sink}, origin)
	p, err := origin.Publish(game, signal.Rank{})
	if err != nil {
		t.Fatal(err)
	}
	s := &source{Publication: p}
	s.send(1)
	testkit.Eventually(t, patience, "the sender is on air", func() bool { return p.Poll(election.Sending{}).State == signal.OnAir })
	s.reaches(t, &sink)

	origin.locked(func(mono.Time) {
		done := make(chan election.Orders, 1)
		go func() {
			time.Sleep(maxOrdersAge)
			s.send(3)
			orders := p.Poll(election.Sending{})
			p.Paused()
			p.End()
			done <- orders
		}()
		select {
		case orders := <-done:
			if orders.State != signal.OnAir || orders.MayAsk {
				t.Errorf("old orders should keep the state and allow no request: %+v", orders)
			}
		case <-time.After(patience):
			t.Error("a call is waiting for the turn")
		}
	})
	testkit.Eventually(t, patience, "the stream ends", func() bool { _, ended := sink.seen(); return ended })
	s.reaches(t, &sink)
}
