package messages

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/control/fleet"
)

func TestTheKeepersAreInTwoZonesIfTheFleetHasThem(t *testing.T) {
	for zone, want := range map[string][]string{"east": {"a", "b"}, "west": {"a", "c"}} {
		view := &fleet.View{Alive: []fleet.Member{{Name: "a", Zone: "east"}, {Name: "b", Zone: "east"}, {Name: "c", Zone: zone}}}
		if got := keepersOf(view); !slices.Equal(got, want) {
			t.Errorf("with the last node in the %s, the keepers are %v", zone, got)
		}
	}
}
