package edge

import (
	"math"
	"sort"

	"spillway.example/spillway/internal/control/signal"
)

var errKeptForFailover = signal.RefuseFull(signal.Reserve, "the room that is left is kept for the viewers of edges that may fail")

// SetReserve has the edge keep a share of all its room for viewers who fail over.
func (e *Edge) SetReserve(share float64) { e.reserve.Store(math.Float64bits(share)) }

// Room returns the number of viewers at which newcomers are refused, under the tightest limit that the edge knows of.
func (e *Edge) Room() int { return sort.Search(e.Load().Seats, e.inReserve) }

// inReserve reports whether a newcomer who came after so many viewers would take room that is kept.
func (e *Edge) inReserve(viewers int) bool {
	const (
		rounding = 1e-9
		// Only so much of what the path and the processor carry is counted on, since the moves themselves take some.
		dependable = 0.9
	)
	room := min(float64(e.limit(true)), dependable*float64(e.control.decided().Movers.Viewers))
	return e.reserved() > 0 && float64(viewers+1) > (1-e.reserved())*room+rounding
}

func (e *Edge) reserved() float64 { return math.Float64frombits(e.reserve.Load()) }
