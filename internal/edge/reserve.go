package edge

import (
	"math"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

var errKeptForFailover = signal.RefuseFull(signal.Reserve, "the room that is left is kept for the viewers of edges that may fail")

// SetReserve has the edge keep a share of all its room for viewers who fail over.
func (e *Edge) SetReserve(share float64) { e.reserve.Store(math.Float64bits(share)) }

// Room returns the number of viewers at which newcomers are refused, under the tightest limit that the edge knows of.
func (e *Edge) Room() int { return min(e.Load().Seats, e.unreservedSeats(e.roster.seated(), average)) }

// unreservedSeats returns the number of viewers at which newcomers of some price would take room that is kept.
func (e *Edge) unreservedSeats(seated overload.Audience, price overload.Rate) int {
	if e.reserved() == 0 {
		return math.MaxInt32
	}
	seats := overload.Room{Viewers: e.limit(true)}.Part(1 - e.reserved())
	return min(seats.Viewers, e.unreservedRoom().For(seated, price).Viewers)
}

// unreservedRoom returns what newcomers may take of the path and the processor, at an edge that keeps a reserve.
func (e *Edge) unreservedRoom() overload.Room {
	const dependable = 0.9 // only so much is counted on, since the moves themselves take some
	return e.control.decided().Movers.Part(dependable * (1 - e.reserved()))
}

func (e *Edge) reserved() float64 { return math.Float64frombits(e.reserve.Load()) }
