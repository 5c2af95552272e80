package fleet

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheReserveIsTheShareOfTheZonesLargestEdges(t *testing.T) {
	edges := func(prefix string, sizes ...Size) (members []Member) {
		for i, size := range sizes {
			members = append(members, Member{Name: fmt.Sprint(prefix, i), Roles: []Role{Edge}, Zone: "a", Size: size})
		}
		return members
	}
	small, large := Size{Seats: 100}, Size{Seats: 200, Mbit: 900}
	for name, c := range map[string]struct {
		alive, absent []Size
		deaths        int
		want          float64
	}{
		"one of four":         {[]Size{small, small, small, small}, nil, 1, 0.25},
		"the two largest":     {[]Size{small, large, small}, nil, 2, 0.75},
		"by their links":      {[]Size{large, {Seats: 200, Mbit: 100}}, nil, 1, 0.9},
		"one has died":        {[]Size{small, small}, []Size{small}, 1, 0},
		"more than there are": {[]Size{small, small}, nil, 5, 0.5},
	} {
		view := newView(edges("alive", c.alive...), edges("absent", c.absent...))
		if got := view.Reserve("a", c.deaths); got != c.want || view.Reserve("b", c.deaths) != 0 {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestAnEdgeThatIsAloneInItsZoneKeepsRoomForTheOtherZones(t *testing.T) {
	for zones, want := range map[string]float64{"abcd": 0.25, "aab": 0.5, "abbb": 0.25, "abC": 0.5, "Abc": 0} { // a capital is for --zone-only
		var members []Member
		for i, zone := range strings.Split(zones, "") {
			members = append(members, Member{Name: fmt.Sprint(i), Roles: []Role{Edge}, Zone: strings.ToLower(zone), ZoneOnly: zone < "a", Size: Size{Seats: 100}})
		}
		if got := newView(members, nil).Reserve("a", 1); got != want {
			t.Errorf("with edges in %s, zone a keeps %v and not %v", zones, got, want)
		}
	}
}
