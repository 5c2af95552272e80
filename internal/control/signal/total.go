package signal

import "slices"

// Total is the sum of the loads of some edges of one zone.
type Total struct {
	Zone      string
	Edges     int
	Occupied  int // edges that have viewers
	Short     int // edges that keep viewers below the layers that they asked for
	Room      int // seats that are surely free for newcomers, on the others
	MoverRoom int // seats that are free for moved viewers
	Welcomes  int // Health.Welcomes of the settled edges
}

// TotalOf returns the Total of one edge.
func TotalOf(zone string, load Load) Total {
	const uncertainPart = 6 // an edge's estimate of its seats swings by about a sixth, so one that is full often shows that much room
	t := Total{Zone: zone, Edges: 1, Occupied: min(load.Viewers, 1)}
	if load.Short {
		t.Short = 1
	} else if load.HasRoom(false) && !load.Doubted {
		t.Room = max(load.Seats-load.Seats/uncertainPart-load.Viewers, 0)
	}
	if load.HasRoom(true) && !load.Doubted {
		t.MoverRoom = load.Limit(true) - load.Viewers
	}
	if load.Health.Settled {
		t.Welcomes = load.Health.Welcomes
	}
	return t
}

// Counts lists the fields that are added up, in the order in which nodes send them.
func (t *Total) Counts() [6]*int {
	return [...]*int{&t.Edges, &t.Occupied, &t.Short, &t.Room, &t.MoverRoom, &t.Welcomes}
}

// Totals has one Total for each of some zones.
type Totals []Total

// Add counts more edges.
func (ts *Totals) Add(t Total) { ts.combine(t, 1) }

// Remove leaves out edges that have been counted, perhaps with other loads.
func (ts *Totals) Remove(t Total) { ts.combine(t, -1) }

func (ts *Totals) combine(t Total, sign int) {
	i := slices.IndexFunc(*ts, func(other Total) bool { return other.Zone == t.Zone })
	if i < 0 {
		i, *ts = len(*ts), append(*ts, Total{Zone: t.Zone})
	}
	more := t.Counts()
	for field, sum := range (*ts)[i].Counts() {
		*sum = max(*sum+sign**more[field], 0)
	}
}

// In returns one zone's Total.
func (ts Totals) In(zone string) Total {
	for _, t := range ts {
		if t.Zone == zone {
			return t
		}
	}
	return Total{Zone: zone}
}

// All returns the sum of all zones, without a name.
func (ts Totals) All() Total {
	var all Totals
	for _, t := range ts {
		t.Zone = ""
		all.Add(t)
	}
	return all.In("")
}

// ShareOfRoom returns the part of the room for newcomers that one more edge which is short may count on.
// Each such edge counts on that room, and the viewers who found it taken would move for nothing.
func (t Total) ShareOfRoom() int { return (t.Room + t.Short) / (t.Short + 1) }

// ShareOfMoverRoom returns the part of the room for moved viewers that one more edge may count on.
// No load shows which edges lack a stream, so any that has viewers may be counting on it too.
func (t Total) ShareOfMoverRoom() int {
	sharers := max(t.Occupied, 1)
	return (t.MoverRoom + sharers - 1) / sharers
}
