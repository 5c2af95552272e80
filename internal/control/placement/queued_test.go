package placement

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

func TestANewcomerGoesToAnotherZoneSoonerThanWaitInLineAndAMoverStays(t *testing.T) {
	for moved, want := range map[bool]string{false: "far", true: "near"} {
		candidates := []Candidate{
			{Name: "near", Near: true, Load: &signal.Load{Seats: 100, Viewers: 5, Short: true, Queued: true}},
			{Name: "far", Load: &signal.Load{Seats: 100}},
		}
		if got, _ := new(ledger).choose(mono.Now(), candidates, &Offer{Moved: moved}, false); got != want {
			t.Errorf("moved: %t; it goes to %s", moved, got)
		}
	}
}
