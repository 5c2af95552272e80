package edge

// Demand returns what the edge's viewers want, as a share of what it carries for newcomers: by its seats, its reserve, its path or its processor, whichever is shortest.
// Lowering their layers does not lower it, so it is over 1 at an edge that is short of capacity.
func (e *Edge) Demand() float64 {
	seated := e.roster.seated()
	room := max(min(e.seats, e.unreservedSeats(seated, average)), 1)
	return max(float64(seated.Viewers)/float64(room), e.control.decided().Demand)
}
