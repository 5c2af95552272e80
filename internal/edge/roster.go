package edge

import (
	"slices"
	"sync"
	"sync/atomic"
)

// roster is the edge's viewers, in the order in which they came.
//
// Shards and the cascade never take its lock. In a rush hundreds of offers queue for it, and
// whoever queued behind them would be silent long enough for the seated viewers to leave too.
type roster struct {
	taken atomic.Int64 // seats

	mu        sync.Mutex
	viewers   []*viewer // with those who have left since the last sweep
	bySession map[string]*viewer
}

// seat opens a viewer's session, if fewer than limit seats are taken.
func (r *roster) seat(v *viewer, limit int, open func() error) error {
	if !r.reserve(limit) {
		return errFull
	}
	if err := open(); err != nil {
		r.taken.Add(-1)
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bySession == nil {
		r.bySession = map[string]*viewer{}
	}
	r.viewers, r.bySession[v.session.ID()] = append(r.viewers, v), v
	return nil
}

func (r *roster) reserve(limit int) bool {
	for taken := r.taken.Load(); taken < int64(limit); taken = r.taken.Load() {
		if r.taken.CompareAndSwap(taken, taken+1) {
			return true
		}
	}
	return false
}

// remove frees a viewer's seat.
func (r *roster) remove(v *viewer) {
	v.left.Store(true)
	r.taken.Add(-1)
}

func (r *roster) len() int { return int(r.taken.Load()) }

func (r *roster) find(session string) *viewer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v := r.bySession[session]; v != nil && !v.left.Load() {
		return v
	}
	return nil
}

func (r *roster) all() (viewers []*viewer) {
	r.each(func(v *viewer) { viewers = append(viewers, v) })
	return viewers
}

// each visits the viewers, oldest first, and sweeps out those who have left. The governor calls it several times a second.
func (r *roster) each(visit func(*viewer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.viewers = slices.DeleteFunc(r.viewers, func(v *viewer) bool {
		if v.left.Load() {
			delete(r.bySession, v.session.ID())
			return true
		}
		visit(v)
		return false
	})
}
