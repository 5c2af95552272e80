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
func (e *Edge) Room() int {
	seated := e.roster.seated()
	offered := min(max(e.Load().Seats, seated.Viewers), e.seats) // a load that is closed to movers too has fewer seats than viewers
	room := min(offered, e.unreservedSeats(seated, average))
	// What the processor carries is only extrapolated, until the edge nears it. A link's room follows from the first viewer's bitrate.
	if link := e.control.decided().RoomFor(false, seated, average); seated.Viewers > 0 && (link.Limit == signal.Bitrate || link.Limit == signal.Packets) {
		room = min(room, max(link.Viewers, seated.Viewers))
	}
	return room
}

// Full returns the limit for which the edge refuses a newcomer like its viewers as full, or nothing if it does not.
func (e *Edge) Full() signal.Limit {
	err := e.roomFor(false, average)
	if refusal := signal.AsRefusal(err); err != nil && refusal.Reason == signal.Full && !refusal.Reserved && refusal.Limit != signal.Estimate {
		return refusal.Limit
	}
	return ""
}

// unreservedSeats returns the number of viewers at which newcomers of some price would take room that is kept.
func (e *Edge) unreservedSeats(seated overload.Audience, price overload.Rate) int {
	if e.reserved() == 0 {
		return math.MaxInt32
	}
	return min(e.seatsBesideReserve(), e.unreservedRoom().For(seated, price).Viewers)
}

func (e *Edge) seatsBesideReserve() int {
	return overload.Room{Viewers: e.wholeSeats()}.Part(1 - e.reserved()).Viewers
}

// unreservedRoom returns what newcomers may take of the path and the processor, at an edge that keeps a reserve.
func (e *Edge) unreservedRoom() overload.Room { return e.besideReserve(e.control.decided().Movers) }

func (e *Edge) besideReserve(movers overload.Room) overload.Room {
	const dependable = 0.9 // only so much is counted on, since the moves themselves take some
	return movers.Part(dependable * (1 - e.reserved()))
}

// Reserve returns the share of its room that the edge keeps.
func (e *Edge) Reserve() float64 { return e.reserved() }

func (e *Edge) reserved() float64 { return math.Float64frombits(e.reserve.Load()) }
