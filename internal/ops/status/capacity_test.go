package status

import "testing"

func TestTheDeathsThatAFleetSurvivesAreThoseOfItsLargestEdges(t *testing.T) {
	edge := func(viewers, seats int) Node {
		return Node{State: Ready, Audience: Audience{Viewers: viewers, Seats: seats}}
	}
	narrow, alone, drained := edge(10, 800), edge(1, 80), edge(0, 800)
	narrow.Room, alone.Zone, alone.ZoneOnly, drained.State = Room{MostBitrate: 15e6, LowestBitrate: 10e6}, "a", true, Draining
	for name, c := range map[string]struct {
		nodes []Node
		want  int
	}{
		"no edge":               {nil, 0},
		"empty edges":           {[]Node{edge(0, 80), edge(0, 80), edge(0, 80)}, 2},
		"just room for one":     {[]Node{edge(50, 80), edge(50, 80)}, 1},
		"one viewer more":       {[]Node{edge(51, 80), edge(50, 80), drained}, 0},
		"the largest is idle":   {[]Node{edge(100, 80), edge(100, 80), edge(1, 800)}, 0},
		"their links are short": {[]Node{narrow, narrow}, 0},
		"a zone of its own":     {[]Node{alone, edge(0, 80), edge(0, 80)}, 0},
	} {
		if got := survivedDeaths(c.nodes); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}
