package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// Zone is what an autoscaler needs to know of one zone's edges.
type Zone struct {
	Name     string  `json:"name" doc:"It is empty for the edges without a zone."`
	Edges    int     `json:"edges" doc:"Those that are ready."`
	Viewers  int     `json:"viewers"`
	Demand   float64 `json:"demand" doc:"What the viewers want, as a share of what those edges carry. At 1 they refuse newcomers or lower layers."`
	Reserved float64 `json:"reserved" doc:"How many edges' worth of room is kept by --reserve-edges."`
}

// Zones returns those that have an edge, by name. Each edge weighs as much as its seats.
// The viewers of one that drains are still wanted somewhere, so they count, and its seats do not.
func (f Fleet) Zones() []Zone {
	type sum struct {
		Zone
		wanted         float64
		seats, largest int
	}
	sums := map[string]sum{}
	for _, node := range f.Nodes {
		if !node.Has("edge") || node.State == Stopped {
			continue
		}
		s := sums[node.Zone]
		if node.State == Ready {
			s.Edges, s.seats, s.Reserved = s.Edges+1, s.seats+node.Seats, s.Reserved+node.Reserve
		}
		// An edge of release 0.7.1 gives only its viewers.
		s.wanted += max(node.Demand*float64(node.Seats), float64(node.Viewers))
		s.Name, s.Viewers, s.largest = node.Zone, s.Viewers+node.Viewers, max(s.largest, node.Seats)
		sums[node.Zone] = s
	}
	zones := []Zone{}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		s := sums[name]
		if s.seats == 0 {
			s.seats = max(s.largest, 1)
		}
		s.Demand = s.wanted / float64(s.seats)
		zones = append(zones, s.Zone)
	}
	return zones
}

func (f Fleet) writeDemand(w io.Writer) {
	var shares []string
	for _, zone := range f.Zones() {
		if shares = append(shares, fmt.Sprintf("%.0f%%", 100*zone.Demand)); zone.Name != "" {
			shares[len(shares)-1] += " in " + zone.Name
		}
	}
	if len(shares) > 0 {
		fmt.Fprintf(w, "Demand on the edges:\t%s\n", shortList(shares))
	}
}
