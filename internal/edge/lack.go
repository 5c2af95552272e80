package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/source"
)

// An edge may lack a stream that others get. It falls silent to a viewer who then gets nothing. One who still gets
// another stream has something to lose, so it is handed over as in a drain, and only while there is a seat for it elsewhere.
// If that seat is not to be had, the door brings it back here.

// seekAgainAfter is how long a viewer stays for whom a door has found no edge with all its streams, though others had seats.
const seekAgainAfter = 30 * time.Second

// seekers are the viewers that are being handed over for a stream that they lack.
type seekers struct {
	count atomic.Int64
	room  atomic.Int64 // for movers, at the other edges
}

// join counts one more, if there is room for it.
func (s *seekers) join() bool {
	count := s.count.Load()
	return count < s.room.Load() && s.count.CompareAndSwap(count, count+1)
}

// SetMoverRoomElsewhere tells the edge how many moved viewers the other edges would seat for it.
func (e *Edge) SetMoverRoomElsewhere(seats int) { e.seekers.room.Store(int64(seats)) }

// seekMore hands over a viewer that lacks a stream, when its turn has come. One that does not move by itself is left to its cover.
func (v *viewer) seekMore(now mono.Time) {
	if v.edge.seekers.room.Load() == 0 {
		v.departure.seekFrom = 0 // any seat that comes free is one that its door did not find
	}
	if !v.client.overlaps || v.Departing() || now < v.departure.seekFrom || !v.sender.LacksSome(now, source.UnfedAfter) {
		return
	}
	turn := time.Duration(v.seating.number) * v.edge.joins.MoverGap()
	if v.departure.seeking = v.sender.LacksSome(now, source.UnfedAfter+turn) && v.edge.seekers.join(); v.departure.seeking {
		v.depart(now)
	}
}
