package revocation

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/fleet"
)

const (
	// A node that has gone without a drain stays on the roll for rollMemory. Nobody can tell whether it is dead or cut off.
	rollMemory = 7 * 24 * time.Hour
	// maxLost bounds such nodes, for a fleet whose nodes crash and come back under new names.
	maxLost = 512
	// rollPrecision is that of the roll's dates, so that a steady fleet seldom writes it.
	rollPrecision = time.Hour
)

// Roll is a voter's list of the nodes that may be running. Unlike gossip, it outlasts a restart of all who knew a node that is cut off.
type Roll struct {
	file   statefile.File[map[string]int64]
	health statefile.Health

	mu   sync.Mutex
	seen map[string]int64 // when each node was last alive, in seconds since 1970. It is replaced, never changed
}

// OpenRoll reads a Roll. With an empty path, it is kept only in memory. After an error the Roll is empty, but can be used.
func OpenRoll(path string) (*Roll, error) {
	r := &Roll{file: statefile.File[map[string]int64]{Path: path, Version: 1}}
	seen, err := r.file.Load()
	if err == nil {
		r.seen = seen
	}
	return r, err
}

// RollProblem returns an error if the Roll cannot be written.
func (s *Service) RollProblem() error { return s.config.Roll.health.Problem() }

func (r *Roll) current() map[string]int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen
}

// lost returns the nodes of which a view knows nothing.
func (r *Roll) lost(view *fleet.View) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.current())), func(name string) bool {
		isIt := func(m fleet.Member) bool { return m.Name == name }
		return slices.ContainsFunc(view.Alive, isIt) || slices.ContainsFunc(view.Absent, isIt)
	})
}

// call brings the Roll up to date.
func (r *Roll) call(now time.Time, view *fleet.View) {
	seen := map[string]int64{}
	maps.Copy(seen, r.current())
	for i, member := range slices.Concat(view.Alive, view.Absent) {
		if member.Drained {
			delete(seen, member.Name)
		} else if i < len(view.Alive) {
			seen[fleet.GivenName(member.Name)] = now.Truncate(rollPrecision).Unix()
		}
	}
	newestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(seen[b], seen[a]), cmp.Compare(a, b)) }
	for i, name := range slices.SortedFunc(slices.Values(r.lost(view)), newestFirst) {
		if i >= maxLost || now.Sub(time.Unix(seen[name], 0)) > rollMemory {
			delete(seen, name)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen = seen
}

// KeepRoll keeps a voter's Roll up to date and on disk, until the context ends.
func (s *Service) KeepRoll(ctx context.Context) {
	r := s.config.Roll
	for stored := r.current(); ctx.Err() == nil; {
		select {
		case <-ctx.Done(): // once more, since the rest of the fleet may be stopping too
		case <-time.After(followInterval):
		}
		if s.config.Voters().Self() < 0 {
			continue
		}
		r.call(time.Now(), s.config.Members())
		if seen := r.current(); !maps.Equal(seen, stored) && r.health.Watch(func() error { return r.file.Save(seen) }) == nil {
			stored = seen
		}
	}
}
