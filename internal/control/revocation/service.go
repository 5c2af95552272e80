package revocation

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/token"
)

// Config is what a Service needs of its node.
type Config struct {
	peers.Peers
	Store       *Store
	Roll        Roll
	Voters      func() fleet.Voters // as fleet.Fleet.VotersOrStandIns
	NamedVoters func() fleet.Voters // as fleet.Fleet.Voters
	VotersID    func() string       // as fleet.Fleet.VotersID
	VotersFlag  string              // the one that lists them
	Joined      func() bool         // as fleet.Fleet.Joined
	Called      func() bool         // as fleet.Fleet.Called
	Changed     func()              // ends the sessions of those who are now revoked
	File        *token.Revocations  // the node's --revoked-file, or nil
	Rumour      *fleet.Rumour       // that the fleet has a list
	NewFleet    bool                // no node can have entries from before this one's start
	Shortcuts   Shortcuts
	Log         *slog.Logger
}

// Shortcuts are left zero, except by simulations.
type Shortcuts struct {
	Lease    time.Duration // in place of a day
	CaughtUp bool          // the node starts as if it had read voters that have since gone
}

// Service keeps a node's Store in step with the voters'. It implements token.SharedRevocations.
type Service struct {
	*Store
	config     Config
	started    time.Time
	lease      time.Duration
	sharedSets *replica.Shared[diskSet]
	roll       *replica.Shared[presence]

	run      atomic.Int64              // as in its presence
	left     atomic.Bool               // as in its presence
	renewed  atomic.Pointer[time.Time] // the start of its lease; nil until it has caught up
	tried    atomic.Pointer[attempt]
	latest   atomic.Pointer[map[string]page] // of its last reading of the keepers
	inUse    atomic.Bool
	rollRead atomic.Bool                // it has read the rolls of a majority of the voters
	unusedIn atomic.Pointer[fleet.View] // the latest in which no member has a state directory
	ahead    callers                    // those that hold records which this node lacks, until they have been read
}

// New makes the node answer the others.
func New(config Config) *Service {
	s := &Service{Store: config.Store, config: config, started: time.Now(), lease: cmp.Or(config.Shortcuts.Lease, lease)}
	if config.Shortcuts.CaughtUp {
		s.renewed.Store(&s.started)
	}
	s.run.Store(s.started.UnixMilli())
	if !s.entries.Empty() {
		config.Rumour.Spread()
	}
	s.sharedSets = replica.Share(s.diskSets, config.Peers, "revocations-disk-sets", nil)
	s.roll = replica.Share(config.Roll.Set, config.Peers, "revocations-roll", nil)
	fetchCall.Handle(config.Calls, s.nextPage)
	obeyCall.Handle(config.Calls, s.obey)
	storeCall.Handle(config.Calls, s.store)
	keepCall.Handle(config.Calls, s.keep)
	return s
}

func (s *Service) noteChanged(entries []Entry) {
	if len(entries) > 0 {
		s.config.Rumour.Spread()
		s.config.Changed()
	}
}

// InUse reports whether any member has had a state directory, or is said to have had a list. Otherwise no node has anything to read.
func (s *Service) InUse() bool {
	if view := s.config.Members(); !s.inUse.Load() && view != s.unusedIn.Load() {
		if slices.ContainsFunc(slices.Concat(view.Alive, view.Absent), func(m fleet.Member) bool { return m.KeepsState }) {
			s.inUse.Store(true)
		}
		s.unusedIn.Store(view)
	}
	return s.inUse.Load() || s.config.Rumour.Heard()
}

// Follow catches up, and then follows the voters until the context ends.
func (s *Service) Follow(ctx context.Context) {
	log := leaseLog{Service: s}
	for pause := time.Duration(0); sleep(ctx, pause); pause += time.Duration(len(s.config.Members().Alive)) * followPerNode {
		if s.renewIfUnused(); s.InUse() {
			s.follow(ctx)
		} else if s.config.Called() {
			s.noteAttempt(s.config.Voters(), false)
		}
		log.update()
		if pause = followInterval; !s.caughtUp() {
			pause = catchUpInterval
		}
	}
}

// follow fetches the latest changes. A voter reads all keepers, and so does a node that needs a lease. Any other asks one voter.
// It also reads a node that is ahead, so an entry returns to the voters for as long as any node has it.
func (s *Service) follow(ctx context.Context) {
	if ahead := s.ahead.names(); len(ahead) > 0 { // one a round, since the rest mostly have the same, and show that in their next calls
		node := ahead[rand.N(len(ahead))]
		if _, answered := s.fetch(ctx, node); answered {
			s.ahead.remove(node)
		}
	}
	voters := s.config.Voters()
	if !s.caughtUp() || s.leaseAge() > s.lease/renewalsPerLease || voters.Self() >= 0 {
		s.read(ctx)
		return
	}
	for _, i := range rand.Perm(len(voters)) {
		if _, answered := s.fetch(ctx, voters[i].Name); answered {
			return
		}
	}
}

// KeepSaved writes what the node learns, until the context ends. It is apart from Follow, so that a disk that hangs does not keep the node from learning.
func (s *Service) KeepSaved(ctx context.Context) {
	for sleep(ctx, followInterval/2) {
		_, _ = s.save(), s.roll.Save() // their Problems tell of a failure, and the next round tries again
	}
}

// Close saves what the node has learnt. Nothing is written once it has returned.
func (s *Service) Close() error { return errors.Join(s.Store.Close(), s.roll.Close()) }

// RollProblem returns an error if the Roll cannot be written.
func (s *Service) RollProblem() error { return s.roll.Problem() }

// sleep reports false if the context ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
