package edge

// Demand returns what the edge's viewers want, as a share of what it carries for newcomers: by its seats, its path or its processor, whichever is shortest.
// Lowering their layers does not lower it, so it is over 1 at an edge that is short of capacity.
func (e *Edge) Demand() float64 {
	const leastUnreserved = 0.1 // an edge whose zone has no other keeps nearly all its room
	return max(float64(e.roster.len())/float64(e.seats), e.control.decided().Demand) / max(1-e.reserved(), leastUnreserved)
}
