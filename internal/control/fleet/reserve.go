package fleet

import "slices"

// Size is what an edge says that it carries. A limit of zero is unknown.
type Size struct {
	Seats   int `json:"s,omitempty"`
	Mbit    int `json:"m,omitempty"`
	Packets int `json:"p,omitempty"`
}

// Reserve returns the share of its room that each edge of a zone must keep free, for the largest edges' viewers to fit after their death.
// That holds within the zone, and also among all the edges that its viewers can reach, since a small zone cannot hold its own.
func (v *View) Reserve(zone string, deaths int) float64 {
	confined := map[string]bool{}
	for _, member := range slices.Concat(v.Alive, v.Absent) {
		confined[member.Zone] = confined[member.Zone] || member.ZoneOnly
	}
	own := v.InZone(Edge, zone)
	if confined[zone] || len(own) == 0 {
		return v.reserveAmong(own, deaths)
	}
	open := slices.DeleteFunc(slices.Clone(v.WithRole(Edge)), func(edge Member) bool { return confined[edge.Zone] })
	return max(v.reserveAmong(own, deaths), v.reserveAmong(open, deaths))
}

// reserveAmong counts the edges that gossip has lost as deaths, and never keeps the last edge in service empty.
func (v *View) reserveAmong(edges []Member, deaths int) (share float64) {
	var seats, mbit, packets []int
	for _, edge := range edges {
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
