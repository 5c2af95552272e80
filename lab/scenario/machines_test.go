package scenario

import (
	"slices"
	"strings"
	"testing"
)

const zoned = "duration: 30s\nviewers: 10\nfleet: {edges: 5, zones: [east, west]}\nfaults:\n  - {at: 5s, do: kill, target: "

func TestATargetCanBeAZone(t *testing.T) {
	s, err := Parse([]byte(zoned+"all edges in west}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if got := s.Faults[0].Target.Known(s.Fleet); !slices.Equal(got, []string{"edge-2", "edge-4"}) {
		t.Errorf("west holds %v", got)
	}
	if err := s.FitsMachines(); err != nil {
		t.Error(err)
	}
	if _, err := Parse([]byte(zoned+"all edges in north}"), Overrides{}); err == nil {
		t.Error("a zone that does not exist was accepted")
	}
}

func TestMachinesNeedTargetsThatAreKnownBeforehand(t *testing.T) {
	s, err := Parse([]byte(zoned+"the busiest edge}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.FitsMachines(); err == nil || !strings.Contains(err.Error(), "name the nodes") {
		t.Errorf("got %v", err)
	}
}

func TestAPairOfZonesHasItsOwnLink(t *testing.T) {
	const fleet = "duration: 30s\nviewers: 10\nfleet: {edges: 4, zones: [a, b, c], zone_link: {delay: 9ms}, zone_pairs: "
	s, err := Parse([]byte(fleet+"{b-a: {delay: 20ms}}}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	for edge, want := range map[string]string{"edge-2": "20ms", "edge-3": "9ms", "edge-4": "0s"} {
		if got := s.Fleet.LinkBetween(edge, "origin-1").Delay.String(); got != want {
			t.Errorf("%s is %s from origin-1, want %s", edge, got, want)
		}
	}
	if _, err := Parse([]byte(fleet+"{a-d: {delay: 20ms}}}"), Overrides{}); err == nil {
		t.Error("a zone that the fleet lacks was taken")
	}
}
