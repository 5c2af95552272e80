package revocation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

const (
	fetchCall rpc.Method[cursor, page] = "revocations-fetch"
	// storeCall's reply says whether the entries are on the node's disk.
	storeCall rpc.Method[[]Entry, bool] = "revocations-store"

	// A node that has caught up asks for changes every followInterval, and less often in a large fleet. Until then it asks every catchUpInterval.
	followInterval, followPerNode, catchUpInterval = time.Second, 2 * time.Millisecond, 100 * time.Millisecond
)

// cursor is how far a node has read another's changes. Their numbers hold only for one process.
type cursor struct{ Process, After uint64 }

// page is the next of a node's changes.
type page struct {
	Entries  []Entry `codec:",omitempty"`
	Next     cursor
	CaughtUp bool // the process has every change that was confirmed before it started
	Durable  bool // the node has a state directory
}

// Config is what a Service needs of its node.
type Config struct {
	peers.Peers
	Store   *Store
	Voters  func() fleet.Voters
	Changed func() // ends the sessions of those who are now revoked
}

// Service keeps a node's Store in step with the voters'. It implements token.SharedRevocations.
type Service struct {
	*Store
	config   Config
	process  uint64
	caughtUp atomic.Bool
	inUse    atomic.Bool
	unusedIn atomic.Pointer[fleet.View] // the latest in which no member has a state directory

	mu      sync.Mutex
	cursors map[string]cursor // by voter
}

// New makes the node answer the others.
func New(config Config) *Service {
	s := &Service{Store: config.Store, config: config, process: rand.Uint64(), cursors: map[string]cursor{}}
	fetchCall.Handle(config.Calls, func(_ context.Context, from cursor) (page, error) {
		if from.Process != s.process {
			from = cursor{Process: s.process}
		}
		next := page{Next: from, CaughtUp: s.caughtUp.Load(), Durable: s.durable()}
		next.Entries, next.Next.After = s.list.since(from.After, MaxBatch)
		return next, nil
	})
	storeCall.Handle(config.Calls, func(_ context.Context, entries []Entry) (bool, error) {
		s.take(entries)
		return s.save() == nil && s.durable(), nil
	})
	return s
}

func (s *Service) take(entries []Entry) {
	if s.list.merge(entries) {
		s.config.Changed()
	}
}

// InUse reports whether any member has had a state directory. Without one, nothing can have been revoked in this way.
func (s *Service) InUse() bool {
	if view := s.config.Members(); !s.inUse.Load() && view != s.unusedIn.Load() {
		if slices.ContainsFunc(slices.Concat(view.Alive, view.Absent), func(m fleet.Member) bool { return m.KeepsState }) {
			s.inUse.Store(true)
		}
		s.unusedIn.Store(view)
	}
	return s.inUse.Load()
}

var errNotCaughtUp = signal.Refuse(signal.Unavailable, "this node has started without reaching enough voters, so it does not know who is revoked")

// Has implements token.SharedRevocations. Until the node has caught up, its list may have holders who have been let back in.
func (s *Service) Has(holder signal.Holder) bool { return s.caughtUp.Load() && s.has(holder) }

// Doubt implements token.SharedRevocations.
func (s *Service) Doubt() error {
	if s.caughtUp.Load() || !s.InUse() {
		return nil
	}
	return errNotCaughtUp
}

// Run catches up, and then follows the voters until the context ends.
func (s *Service) Run(ctx context.Context) {
	unsaved := make(chan struct{}, 1)
	defer close(unsaved)
	go func() { // a disk that hangs must not keep the node from learning of revocations
		for range unsaved {
			_ = s.save() // Problem tells of a failure, and the next round tries again
		}
	}()
	for {
		pause := followInterval
		if s.InUse() {
			s.follow(ctx)
			select {
			case unsaved <- struct{}{}:
			default:
			}
		}
		if !s.caughtUp.Load() {
			pause = catchUpInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause + time.Duration(len(s.config.Members().Alive))*followPerNode):
		}
	}
}

// follow fetches the latest changes. Voters ask all the others, and any other node that has caught up asks one.
func (s *Service) follow(ctx context.Context) {
	voters := s.config.Voters()
	if !s.caughtUp.Load() || voters.Self() >= 0 {
		s.readVoters(ctx, voters)
		return
	}
	for _, i := range rand.Perm(len(voters)) {
		if _, answered := s.fetch(ctx, voters[i].Name); answered {
			return
		}
	}
}

// readVoters fetches all voters' changes, and returns their last pages. It reports whether those must include every confirmed change.
// A voter that starts cannot tell whether its disk is the one on which it confirmed them. So until it has caught up, it counts only if all voters answer.
func (s *Service) readVoters(ctx context.Context, voters fleet.Voters) (pages map[string]page, current bool) {
	var mu sync.Mutex
	var fetches sync.WaitGroup
	pages = map[string]page{}
	for _, voter := range voters {
		fetches.Go(func() {
			last, answered := s.fetch(ctx, voter.Name)
			mu.Lock()
			defer mu.Unlock()
			if answered {
				pages[voter.Address] = last
			}
			if len(pages) == len(voters) || voters.Majority(func(v fleet.Voter) bool { return pages[v.Address].CaughtUp }) {
				current = true
				if !s.caughtUp.Swap(true) {
					s.config.Changed()
				}
			}
		})
	}
	fetches.Wait()
	return pages, current
}

// fetch takes all of a node's changes that this one has not had, and returns the last page.
func (s *Service) fetch(ctx context.Context, node string) (last page, answered bool) {
	for more := true; more; more = len(last.Entries) == MaxBatch {
		s.mu.Lock()
		from := s.cursors[node]
		s.mu.Unlock()
		if last, answered = peers.Call(ctx, s.config.Peers, []string{node}, fetchCall, from)[node]; answered {
			s.take(last.Entries)
			s.mu.Lock()
			s.cursors[node] = last.Next
			s.mu.Unlock()
		}
	}
	return last, answered
}
