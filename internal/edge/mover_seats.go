package edge

import "spillway.example/spillway/internal/control/signal"

// A seat stands for the traffic of a viewer who has all that it asked for. Viewers who are failing over may fill a quarter more of that.
// On lower layers they take less, so more of them fit, and the controller keeps all viewers' layers within the same traffic.

// mostMoversPerSeat bounds the memory of an edge that inherits the viewers of a whole zone or two.
const mostMoversPerSeat = 3

// limit returns the number of seats within which a viewer must find one.
func (e *Edge) limit(played bool) int {
	if !played {
		return e.seats
	}
	return min(int(float64(e.wholeSeats())*e.control.decided().ViewersPerSeat), mostMoversPerSeat*e.seats)
}

// wholeSeats returns how many viewers the seats hold, with those who have failed over, before anyone is lowered for them.
func (e *Edge) wholeSeats() int { return signal.Load{Seats: e.seats}.Limit(true) }

// declaredSeats returns the seats to tell doors of, who count on a quarter more for viewers who are failing over and none beyond them for newcomers.
func (e *Edge) declaredSeats(viewers int) int {
	if most := e.limit(true); most > e.wholeSeats() {
		return max(e.seats, min(viewers, signal.Load{Seats: most, Viewers: most}.Filled(true).Seats))
	}
	return e.seats
}
