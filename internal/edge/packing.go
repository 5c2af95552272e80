package edge

import (
	"math"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/edge/overload"
)

// In a fleet with many streams, audiences are packed onto groups of home edges that back each other up. The last edge of a group
// can then inherit the sessions of the whole group, and those have nowhere else to go. So there, only the processor and the path
// limit migrations. See journal/bugs/two-home-edges-fail.md.

// migrationLimit returns the number of seats within which a migrating session must find one.
func (e *Edge) migrationLimit() int {
	return max(e.limit(true), e.unloweredSeats())
}

// unloweredSeats returns the number of viewers beyond which layers are lowered for want of seats.
func (e *Edge) unloweredSeats() int {
	if e.packed() {
		return affinity.GroupSize * e.wholeSeats()
	}
	return e.wholeSeats()
}

// roomForMigration returns why the edge can take no session of some price over.
func (e *Edge) roomForMigration(price overload.Rate) error {
	if e.packed() && e.roster.len() < e.migrationLimit() {
		return e.closedTo(true, price)
	}
	return e.roomFor(true, price)
}

// keptForStock returns why a client that can ask again may not migrate into the edge's last room.
// One home edge may inherit all the sessions of two others, and the stock clients among them have nowhere else to go.
func (e *Edge) keptForStock(price overload.Rate) error {
	stock, seated := int(e.backedUp.stock.Load()), e.roster.seated()
	switch {
	case !e.packed() || stock == 0:
		return nil
	case seated.Viewers+stock >= e.migrationLimit():
		return errFull
	}
	return e.shortWith(seated, stock, true, price)
}

// grownShare is how much of an edge one growing audience can take before front doors spread it over more edges.
const grownShare = 0.6

// lastingRoom returns the part of its room for migrations that the edge's own viewers are unlikely to take.
func (e *Edge) lastingRoom(room, viewers int) int {
	if !e.packed() {
		return 0
	}
	grown := min(int(math.Ceil(grownShare*float64(room+viewers))), e.seats)
	return room - max(grown-viewers, 0)
}

func (e *Edge) packed() bool { return e.manyStreams != nil && e.manyStreams() }
