package edge

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/media"
)

// fetchAhead is how many viewers ahead a walk through them prefetches.
const fetchAhead = 4

// roster is the edge's viewers, in the order in which they came.
//
// Shards and the cascade never take its lock. In a rush hundreds of offers queue for it, and
// whoever queued behind them would be silent long enough for the seated viewers to leave too.
type roster struct {
	taken     atomic.Int64 // seats
	connected atomic.Int64 // those of them that a connected viewer holds

	takenPrices, connectedPrices tally // of the sessions that hold those

	mu        sync.Mutex
	viewers   []*viewer // with those who have left since the last sweep
	bySession map[string]*viewer
	numbered  []bool                 // the seat numbers that those viewers have
	watching  map[media.StreamID]int // how many of them were last seen to watch each stream
}

// seat opens a viewer's session, if fewer than limit seats are taken.
func (r *roster) seat(v *viewer, limit int, open func() error) error {
	if !r.hold(v, limit) {
		return errFull
	}
	return r.enter(v, open)
}

// enter opens a viewer's session, with a seat or without.
func (r *roster) enter(v *viewer, open func() error) error {
	r.mu.Lock()
	v.seating.number = r.takeNumber() // the viewer's shard reads it as soon as the session is open
	r.mu.Unlock()
	err := open()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.numbered[v.seating.number] = false
		r.release(v)
		return err
	}
	if r.bySession == nil {
		r.bySession = map[string]*viewer{}
	}
	place := sort.Search(len(r.viewers), func(i int) bool { return r.viewers[i].sender.Arrival().Since > v.sender.Arrival().Since })
	r.viewers, r.bySession[v.session.ID()] = slices.Insert(r.viewers, place, v), v
	return nil
}

// takeNumber returns the lowest seat number that is free, so that the numbers stay dense however viewers come and go.
func (r *roster) takeNumber() int {
	number := slices.Index(r.numbered, false)
	if number < 0 {
		number, r.numbered = len(r.numbered), append(r.numbered, false)
	}
	r.numbered[number] = true
	return number
}

// hold makes a viewer a holder of its seat, and reports whether it then is. A seat without one is taken anew, if fewer than limit are.
func (r *roster) hold(v *viewer, limit int) bool {
	for !v.seating.seated.Load() {
		switch holders, taken := v.seating.seat.holders.Load(), r.taken.Load(); {
		case holders > 0:
			v.seating.seated.Store(v.seating.seat.holders.CompareAndSwap(holders, holders+1))
		case taken >= int64(limit):
			return false
		case r.taken.CompareAndSwap(taken, taken+1):
			if v.seating.seat.holders.Add(1) > 1 {
				r.taken.Add(-1) // its partner has just done the same
			}
			v.seating.seated.Store(true)
		}
		r.confirm(v)
	}
	return true
}

// confirm counts a viewer's seat as more than a reservation, if it holds one and has connected.
func (r *roster) confirm(v *viewer) {
	if v.seating.seated.Load() && v.seating.connected.Load() && !v.seating.confirmed.Swap(true) && v.seating.seat.connected.Add(1) == 1 {
		r.connected.Add(1)
	}
	r.charge(v)
}

// release ends a viewer's hold on its seat, if it has one. A silent viewer's session goes on without, in case it is heard again.
func (r *roster) release(v *viewer) {
	v.entry.reseating.Lock()
	defer v.entry.reseating.Unlock()
	if v.seating.seated.Swap(false) && v.seating.seat.holders.Add(-1) == 0 {
		r.taken.Add(-1)
	}
	if v.seating.confirmed.Swap(false) && v.seating.seat.connected.Add(-1) == 0 {
		r.connected.Add(-1)
	}
	r.charge(v)
}

// unshare takes a viewer off the seat that it shares, so that it must find one of its own. Only its shard may call it.
func (r *roster) unshare(v *viewer) {
	r.release(v)
	v.entry.reseating.Lock()
	defer v.entry.reseating.Unlock()
	v.seating.seat = new(seat)
}

// sharedSeat returns the viewer's seat, for a session that is to share it.
func (v *viewer) sharedSeat() *seat {
	v.entry.reseating.Lock()
	defer v.entry.reseating.Unlock()
	return v.seating.seat
}

// remove notes that a viewer's session has ended.
func (r *roster) remove(v *viewer) {
	v.entry.left.Store(true)
	r.release(v)
}

func (r *roster) len() int { return int(r.taken.Load()) }

func (r *roster) connectedSeats() int { return int(r.connected.Load()) }

func (r *roster) find(session string) *viewer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v := r.bySession[session]; v != nil && !v.entry.left.Load() {
		return v
	}
	return nil
}

func (r *roster) all() (viewers []*viewer) {
	r.each(func(v *viewer) { viewers = append(viewers, v) })
	return viewers
}

// audiences returns the number of viewers of each stream. A shard never takes the lock, so its changes are found here.
func (r *roster) audiences() map[media.StreamID]int {
	r.each(func(v *viewer) { r.recount(v, v.entry.streams.Load()) })
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.watching)
}

// recount has a viewer count for some streams, or for none. The caller holds the lock.
func (r *roster) recount(v *viewer, streams *[]media.StreamID) {
	if streams != v.entry.counted {
		r.count(v.entry.counted, -1)
		r.count(streams, 1)
		v.entry.counted = streams
	}
}

func (r *roster) count(streams *[]media.StreamID, viewers int) {
	if streams == nil {
		return
	}
	if r.watching == nil {
		r.watching = map[media.StreamID]int{}
	}
	for _, id := range *streams {
		addCount(r.watching, id, viewers)
	}
}

// each visits the viewers, oldest first, and sweeps out those who have left. The control loop calls it several times a second.
func (r *roster) each(visit func(*viewer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ahead := r.viewers[min(fetchAhead, len(r.viewers)):]
	r.viewers = slices.DeleteFunc(r.viewers, func(v *viewer) bool {
		if len(ahead) > 0 {
			prefetch.Until(&ahead[0].entry, &ahead[0].entry.charge)
			prefetch.Value(&ahead[0].seating.seated)
			ahead = ahead[1:]
		}
		if v.entry.left.Load() {
			if id := v.session.ID(); r.bySession[id] == v { // the session may have come back
				delete(r.bySession, id)
			}
			r.numbered[v.seating.number] = false
			r.recount(v, nil)
			return true
		}
		visit(v)
		return false
	})
}
