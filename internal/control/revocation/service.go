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
	"spillway.example/spillway/internal/control/token"
)

const (
	fetchCall rpc.Method[query, page] = "revocations-fetch"

	// A node that has caught up asks for changes every followInterval, and less often in a large fleet. Until then it asks every catchUpInterval.
	followInterval, followPerNode, catchUpInterval = time.Second, 2 * time.Millisecond, 100 * time.Millisecond
	// collectTime is how long a voter that starts waits for running nodes to call, in case its disk is old or empty. It outlasts a followInterval and a call that times out.
	collectTime = 3 * time.Second
)

// cursor is how far a node has read another's changes. Their numbers hold only for one process.
type cursor struct{ Process, After uint64 }

// query asks for the next page.
type query struct {
	From    cursor
	Caller  string
	Drained bool   `codec:",omitempty"` // the caller is
	Digest  uint64 // of the caller's list
	// Parts are that list's partDigests. They come only after a full page, which may be the first of a whole list.
	Parts []uint64 `codec:",omitempty"`
}

// page is the next of a node's changes.
type page struct {
	Entries    []Entry `codec:",omitempty"`
	Next       cursor
	CaughtUp   bool // the process has every change that was confirmed before it started
	Collecting bool // other nodes may be about to give it entries that it has lost
	Durable    bool // the node has a state directory
	Obeys      bool // it knows obeyCall, which nodes of an earlier release do not
}

// Config is what a Service needs of its node.
type Config struct {
	peers.Peers
	Store    *Store
	Roll     *Roll
	Voters   func() fleet.Voters
	Joined   func() bool        // as fleet.Fleet.Joined
	Changed  func()             // ends the sessions of those who are now revoked
	File     *token.Revocations // the node's --revoked-file, or nil
	Rumour   *fleet.Rumour      // that the fleet has a list
	NewFleet bool               // no node can have entries from before this one's start
}

// Service keeps a node's Store in step with the voters'. It implements token.SharedRevocations.
type Service struct {
	*Store
	config   Config
	process  uint64
	started  time.Time
	caughtUp atomic.Bool
	inUse    atomic.Bool
	unusedIn atomic.Pointer[fleet.View] // the latest in which no member has a state directory

	ahead     callers // those that hold entries which this node lacks, until they have been read
	newcomers callers // those that have begun to read this node, until gossip has them in service

	mu      sync.Mutex
	cursors map[string]cursor // by voter
}

// New makes the node answer the others.
func New(config Config) *Service {
	s := &Service{Store: config.Store, config: config, process: rand.Uint64(), started: time.Now(), cursors: map[string]cursor{}}
	if size, _ := s.list.sizes(); size > 0 {
		config.Rumour.Spread()
	}
	fetchCall.Handle(config.Calls, s.nextPage)
	obeyCall.Handle(config.Calls, s.obey)
	storeCall.Handle(config.Calls, s.store)
	return s
}

// nextPage answers another node's fetch. A caller that has all of this list, and still differs, must hold more.
// A node that has not caught up cannot wait to see that, and reads any caller that differs.
func (s *Service) nextPage(_ context.Context, q query) (page, error) {
	if q.From.Process != s.process {
		q.From = cursor{Process: s.process}
		if !q.Drained {
			s.newcomers.add(q.Caller, fleet.ForgetAfter) // before it reads, so that a change either is in its pages or finds it here
		}
	}
	next := page{Next: q.From, CaughtUp: s.caughtUp.Load(), Durable: s.durable(), Obeys: true, Collecting: !s.config.NewFleet && time.Since(s.started) < collectTime || len(s.ahead.names()) > 0}
	if changes, digest := s.list.version(); q.Digest == digest {
		next.Next.After = changes
		s.ahead.remove(q.Caller)
	} else if next.Entries, next.Next.After = s.list.since(q.From.After, MaxBatch, q.Parts); q.Caller != s.config.Name && (len(next.Entries) == 0 || !next.CaughtUp) {
		s.ahead.add(q.Caller, collectTime)
	}
	return next, nil
}

func (s *Service) take(entries []Entry) (changed bool) {
	if changed = s.list.merge(entries); changed {
		s.config.Rumour.Spread()
		s.config.Changed()
	}
	return changed
}

// InUse reports whether any member has had a state directory, or is said to have had a list. Otherwise nothing can have been revoked in this way.
func (s *Service) InUse() bool {
	if view := s.config.Members(); !s.inUse.Load() && view != s.unusedIn.Load() {
		if slices.ContainsFunc(slices.Concat(view.Alive, view.Absent), func(m fleet.Member) bool { return m.KeepsState }) {
			s.inUse.Store(true)
		}
		s.unusedIn.Store(view)
	}
	return s.inUse.Load() || s.config.Rumour.Heard()
}

// ErrNotCaughtUp is what Doubt returns.
var ErrNotCaughtUp = signal.Refuse(signal.Unavailable, "this node has started, and too few voters have caught up or answer, so it does not know who is revoked")

// Check implements token.SharedRevocations. A node serves nobody who is on its list. But until it has caught up,
// that list may have holders who have been let back in, so it does not tell them that they are revoked.
func (s *Service) Check(holder signal.Holder) error {
	switch caughtUp := s.caughtUp.Load(); {
	case !s.has(holder):
		return nil
	case caughtUp:
		return token.ErrRevoked
	default:
		return ErrNotCaughtUp
	}
}

// Doubt implements token.SharedRevocations.
func (s *Service) Doubt() error {
	if s.caughtUp.Load() || !s.InUse() {
		return nil
	}
	return ErrNotCaughtUp
}

// Run catches up, and then follows the voters until the context ends.
func (s *Service) Run(ctx context.Context) {
	unsaved := make(chan struct{}, 1)
	var saver sync.WaitGroup
	defer saver.Wait()
	defer close(unsaved)
	saver.Go(func() { // a disk that hangs must not keep the node from learning of revocations
		for range unsaved {
			_ = s.save() // Problem tells of a failure, and the next round tries again
		}
	})
	for {
		pause := followInterval
		if !s.caughtUp.Load() && s.nothingToCatchUpOn() {
			s.caughtUp.Store(true)
		}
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

// nothingToCatchUpOn reports whether too few voters have a state directory to confirm a change, and no node has one from earlier.
// A node that has seen that goes on serving when they get directories.
func (s *Service) nothingToCatchUpOn() bool {
	return s.config.Joined() && !s.config.Rumour.Heard() && !s.config.Voters().Majority(func(voter fleet.Voter) bool {
		member, listed := s.config.Members().Find(voter.Name)
		return !listed || member.KeepsState
	})
}

// follow fetches the latest changes. Voters ask all the others, and any other node that has caught up asks one.
// It also reads a node that is ahead, so an entry returns to the voters for as long as any node has it.
func (s *Service) follow(ctx context.Context) {
	s.forgetListedNewcomers()
	if ahead := s.ahead.names(); len(ahead) > 0 { // one a round, since the rest mostly have the same, and show that in their next calls
		node := ahead[rand.N(len(ahead))]
		if _, answered := s.fetch(ctx, node); answered {
			s.ahead.remove(node)
		}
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
	self, _ := s.config.Members().Find(s.config.Name)
	for more := true; more; more = len(last.Entries) > 0 {
		_, digest := s.list.version()
		s.mu.Lock()
		q := query{From: s.cursors[node], Caller: s.config.Name, Drained: self.Drained, Digest: digest}
		s.mu.Unlock()
		if len(last.Entries) == MaxBatch {
			q.Parts = s.list.partDigests()
		}
		if last, answered = peers.Call(ctx, s.config.Peers, []string{node}, fetchCall, q)[node]; answered {
			s.take(last.Entries)
			s.mu.Lock()
			s.cursors[node] = last.Next
			s.mu.Unlock()
		}
	}
	return last, answered
}
