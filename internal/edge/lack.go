package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// An edge may lack a stream that others get. It falls silent to a viewer who then gets nothing. One who still gets
// another stream has something to lose, so it is handed over as in a drain, and only while there is a seat for it elsewhere.
// If that seat is not to be had, the door brings it back here.

const (
	// arrivesWithin is longer than the time between the frames of a still picture.
	arrivesWithin = 3 * time.Second
	// seekAgainAfter is how long a viewer stays for whom a door has found no edge with all its streams, though others had seats.
	seekAgainAfter = 30 * time.Second
)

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

// SetMoverRoomElsewhere tells the edge how many more moved viewers the other edges would seat.
func (e *Edge) SetMoverRoomElsewhere(seats int) { e.seekers.room.Store(int64(seats)) }

// lacks reports whether the edge has gone for d without a stream that others get.
func (e *Edge) lacks(now mono.Time, id media.StreamID, d time.Duration) bool {
	upstream := e.upstream.Load()
	if upstream == nil {
		return false
	}
	since, lacked := (*upstream).LackedSince(id)
	return lacked && now.Sub(since) >= d
}

// gets reports whether a stream's frames arrive, and in time.
func (e *Edge) gets(now mono.Time, id media.StreamID) bool {
	p := e.Publication(id)
	return p != nil && now.Sub(p.LiveAt()) < arrivesWithin && !e.lacks(now, id, starvedAfter)
}

// lacksSome reports whether the edge has gone for d without one of the viewer's streams.
func (v *viewer) lacksSome(now mono.Time, d time.Duration) bool {
	for i := range v.streams {
		if v.edge.lacks(now, v.streams[i].id, d) {
			return true
		}
	}
	return false
}

// getsSome reports whether a stream arrives of which the viewer is sent something. A still picture's sound is nothing to one without a line for it.
func (v *viewer) getsSome(now mono.Time) bool {
	for i := range v.streams {
		s := &v.streams[i]
		if v.edge.gets(now, s.id) && (s.sound != nil || s.served == 0 && !s.soundOnly() || now.Sub(s.served) < arrivesWithin) {
			return true
		}
	}
	return false
}

// fedWithin reports whether the edge has lately been fed, as far as this viewer is concerned.
func (v *viewer) fedWithin(now mono.Time, d time.Duration) bool {
	return v.edge.fedWithin(now, d) && (!v.lacksSome(now, d) || v.getsSome(now))
}

// seekMore hands over a viewer that lacks a stream, when its turn has come. One that does not move by itself is left to handOverDue.
func (v *viewer) seekMore(now mono.Time) {
	if v.edge.seekers.room.Load() == 0 {
		v.departure.seekFrom = 0 // any seat that comes free is one that its door did not find
	}
	if !v.client.overlaps || v.departure.leaveBy != 0 || now < v.departure.seekFrom || !v.lacksSome(now, unfedAfter) {
		return
	}
	turn := time.Duration(v.seating.number) * v.edge.joins.MoverGap()
	if v.departure.seeking = v.lacksSome(now, unfedAfter+turn) && v.edge.seekers.join(); v.departure.seeking {
		v.depart(now)
	}
}
