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
	fetchCall rpc.Method[query, page] = "revocations-fetch"
	// storeCall's reply says whether the entries are on the node's disk.
	storeCall rpc.Method[[]Entry, bool] = "revocations-store"

	// A node that has caught up asks for changes every followInterval, and less often in a large fleet. Until then it asks every catchUpInterval.
	followInterval, followPerNode, catchUpInterval = time.Second, 2 * time.Millisecond, 100 * time.Millisecond
	// collectTime is how long a voter with an empty disk waits for running nodes to call. It outlasts a followInterval and a call that times out.
	collectTime = 3 * time.Second
)

// cursor is how far a node has read another's changes. Their numbers hold only for one process.
type cursor struct{ Process, After uint64 }

// query asks for the next page.
type query struct {
	From   cursor
	Caller string
	Digest uint64 // of the caller's list
}

// page is the next of a node's changes.
type page struct {
	Entries    []Entry `codec:",omitempty"`
	Next       cursor
	CaughtUp   bool // the process has every change that was confirmed before it started
	Collecting bool // other nodes may be about to give it entries that it has lost
	Durable    bool // the node has a state directory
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
	ahead    atomic.Pointer[string]     // a node that holds entries which this one lacks, until it has been read
	unusedIn atomic.Pointer[fleet.View] // the latest in which no member has a state directory

	mu      sync.Mutex
	cursors map[string]cursor // by voter
}

// New makes the node answer the others.
func New(config Config) *Service {
	s := &Service{Store: config.Store, config: config, process: rand.Uint64(), cursors: map[string]cursor{}}
	fetchCall.Handle(config.Calls, s.nextPage)
	storeCall.Handle(config.Calls, func(_ context.Context, entries []Entry) (bool, error) {
		s.take(entries)
		return s.save() == nil && s.durable(), nil
	})
	return s
}

// nextPage answers another node's fetch. A caller that has all of this list, and still differs, must hold more.
func (s *Service) nextPage(_ context.Context, q query) (page, error) {
	if q.From.Process != s.process {
		q.From = cursor{Process: s.process}
	}
	next := page{Next: q.From, CaughtUp: s.caughtUp.Load(), Durable: s.durable(), Collecting: time.Since(s.createdAt) < collectTime || s.ahead.Load() != nil}
	switch changes, digest := s.list.version(); {
	case q.Digest == digest:
		next.Next.After = changes
	case q.From.After == changes:
		s.ahead.Store(&q.Caller)
	default:
		next.Entries, next.Next.After = s.list.since(q.From.After, MaxBatch)
	}
	return next, nil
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

var errNotCaughtUp = signal.Refuse(signal.Unavailable, "this node has started, and too few voters have caught up or answer, so it does not know who is revoked")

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
// It also reads a node that is ahead, so an entry returns to the voters for as long as any node has it.
func (s *Service) follow(ctx context.Context) {
	if node := s.ahead.Load(); node != nil {
		s.fetch(ctx, *node)
		s.ahead.Store(nil) // any other that is still ahead shows that in its next call
	}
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
// A voter that starts cannot tell whether its disk is the one on which it confirmed them. So until it has caught up, it counts only if all voters answer,
// and none is still collecting.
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
			allKnown := len(pages) == len(voters) && !slices.ContainsFunc(voters, func(v fleet.Voter) bool { return pages[v.Address].Collecting })
			if allKnown || voters.Majority(func(v fleet.Voter) bool { return pages[v.Address].CaughtUp }) {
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
	for more := true; more; more = len(last.Entries) > 0 {
		_, digest := s.list.version()
		s.mu.Lock()
		q := query{From: s.cursors[node], Caller: s.config.Name, Digest: digest}
		s.mu.Unlock()
		if last, answered = peers.Call(ctx, s.config.Peers, []string{node}, fetchCall, q)[node]; answered {
			s.take(last.Entries)
			s.mu.Lock()
			s.cursors[node] = last.Next
			s.mu.Unlock()
		}
	}
	return last, answered
}
