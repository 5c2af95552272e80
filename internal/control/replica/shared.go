package replica

import (
	"context"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// Shared is a Set that other nodes can read and add to. It makes no call of its own accord.
type Shared[R any] struct {
	*Set[R]
	peers   peers.Peers
	changed func([]R)
	pull    rpc.Method[Query, Page[R]]
	push    rpc.Method[[]R, bool]
}

// Share makes the node answer for a Set, under a name that is the same at every node.
// Changed, unless it is nil, is told of the new versions that come from other nodes, before they are on disk.
func Share[R any](set *Set[R], p peers.Peers, name string, changed func([]R)) *Shared[R] {
	s := &Shared[R]{Set: set, peers: p, changed: changed, pull: rpc.Method[Query, Page[R]](name + "-pull"), push: rpc.Method[[]R, bool](name + "-push")}
	s.pull.Handle(p.Calls, func(_ context.Context, q Query) (Page[R], error) {
		page, _ := s.Answer(q)
		return page, nil
	})
	s.push.Handle(p.Calls, func(_ context.Context, records []R) (onDisk bool, _ error) {
		s.tell(s.Merge(records...))
		return s.Save() == nil && s.Durable(), nil
	})
	return s
}

func (s *Shared[R]) tell(changed []R) {
	if len(changed) > 0 && s.changed != nil {
		s.changed(changed)
	}
}

// Pull takes into memory all of a node's changes that this one has not had, and reports whether it has read to their end.
// That costs one small call if there are none.
func (s *Shared[R]) Pull(ctx context.Context, node string) (answered bool) {
	var page Page[R]
	for more := true; more; more = len(page.Entries) > 0 {
		if page, answered = peers.Call(ctx, s.peers, []string{node}, s.pull, s.Ask(node, page))[node]; answered {
			s.tell(s.Take(node, page))
		}
	}
	return answered
}

// Push gives records to some nodes side by side, which may include this one. They must fit in one page.
// For each node that answers in time, it returns whether they are on its disk. Any other that answers has them in memory.
func (s *Shared[R]) Push(ctx context.Context, nodes []string, records ...R) (onDisk map[string]bool) {
	return peers.Call(ctx, s.peers, nodes, s.push, records)
}
