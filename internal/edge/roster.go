package edge

import (
	"cmp"
	"slices"
	"sync"
)

// roster is the edge's viewers, in the order in which they came.
type roster struct {
	mu        sync.Mutex
	viewers   []*viewer
	bySession map[string]*viewer
	admitted  int64
}

// seat gives a viewer the next number and opens its session, if fewer than limit seats are taken.
func (r *roster) seat(v *viewer, limit int, open func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.viewers) >= limit {
		return errFull
	}
	r.admitted++
	v.number = r.admitted
	if err := open(); err != nil {
		return err
	}
	if r.bySession == nil {
		r.bySession = map[string]*viewer{}
	}
	r.viewers, r.bySession[v.session.ID()] = append(r.viewers, v), v
	return nil
}

func (r *roster) remove(v *viewer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, _ := slices.BinarySearchFunc(r.viewers, v.number, func(v *viewer, number int64) int { return cmp.Compare(v.number, number) })
	r.viewers = slices.Delete(r.viewers, i, i+1)
	delete(r.bySession, v.session.ID())
}

func (r *roster) len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.viewers)
}

func (r *roster) find(session string) *viewer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bySession[session]
}

func (r *roster) all() []*viewer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.viewers)
}

// each visits the viewers, oldest first, while no other can come or go.
func (r *roster) each(visit func(*viewer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.viewers {
		visit(v)
	}
}
