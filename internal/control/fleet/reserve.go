package fleet

import "slices"

// Size is what an edge says that it carries. A limit of zero is unknown.
type Size struct {
	Seats   int `json:"s,omitempty"`
	Mbit    int `json:"m,omitempty"`
	Packets int `json:"p,omitempty"`
}

// Reserve returns the share of its room that each edge of a zone must keep free, for the zone to survive the death of its largest edges.
// Edges that gossip has lost count as such deaths, and the last edge in service is never kept empty.
func (v *View) Reserve(zone string, deaths int) (share float64) {
	var seats, mbit, packets []int
	for _, edge := range v.InZone(Edge, zone) {
		switch {
		case edge.Drained:
		case v.IsAbsent(edge.Name):
			deaths--
		default:
			seats, mbit, packets = append(seats, edge.Size.Seats), append(mbit, edge.Size.Mbit), append(packets, edge.Size.Packets)
		}
	}
	if deaths = min(deaths, len(seats)-1); deaths <= 0 {
		return 0
	}
	for _, sizes := range [][]int{seats, mbit, packets} {
		if slices.Sort(sizes); sizes[0] > 0 { // every edge has stated it
			share = max(share, sum(sizes[len(sizes)-deaths:])/sum(sizes))
		}
	}
	return share
}

func sum(sizes []int) (all float64) {
	for _, size := range sizes {
		all += float64(size)
	}
	return all
}
