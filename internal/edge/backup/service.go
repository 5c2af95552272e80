// Package backup lets a viewer's session outlive its edge. It runs package lease's protocol between nodes: it chooses each
// session's backup edges, keeps them up to date, notices failures, and has a backup take over. That is a migration.
//
// Every node runs a Service, because any node may be an arbiter. One lock guards it. Shards never take that lock:
// they hold a Cover for each session, which reaches the Service through atomics and mailboxes.
package backup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// callTimeout bounds each call to another node.
	callTimeout = time.Second
	// claimRetry follows a claim that brought no verdict.
	claimRetry = 100 * time.Millisecond
	// abandonAfter is how long a side goes on claiming a pact. Every viewer has given its session up by then.
	abandonAfter = 30 * time.Second
	// A timer that fires stallLimit late shows that this process has stood still. It then gives owners stallGrace to be heard.
	stallLimit, stallGrace = 50 * time.Millisecond, lease.RenewInterval
)

// Config describes a node's Service.
type Config struct {
	Self     Member
	ZoneOnly bool // backups must be in the node's own zone
	// Members returns the other nodes that are in service.
	Members func() []Member
	// Exchange and Claim call the methods of those names at another node, over an encrypted link.
	Exchange func(ctx context.Context, node string, request Request) (Reply, error)
	Claim    func(ctx context.Context, node string, claim Claim) (lease.Process, error)
	Log      *slog.Logger
}

// Service is one node's part in migrations: as an owner, a backup and an arbiter.
type Service struct {
	config Config
	self   lease.Process
	edge   Edge // nil if the node only arbitrates
	shards int  // the edge's
	ctx    context.Context
	stop   context.CancelFunc
	wake   chan struct{}
	tasks  mailbox.Box[func()] // from shards, to be run under the lock

	covered, takenOver, handedOver atomic.Int64

	mu       sync.Mutex
	choice   choice
	peers    map[string]*peer         // the nodes that it calls, by name
	owners   map[lease.Process]*owner // the edges that it backs up
	wards    map[string]*ward         // the sessions that it backs up
	arbiters map[[2]lease.Process]*lease.Arbiter
}

// New returns a Service that only arbitrates, until Attach.
func New(config Config) *Service {
	s := &Service{
		config: config, self: lease.Process(rand.Uint64() | 1), wake: make(chan struct{}, 1),
		peers: map[string]*peer{}, owners: map[lease.Process]*owner{}, wards: map[string]*ward{}, arbiters: map[[2]lease.Process]*lease.Arbiter{},
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Attach has an edge take part in migrations. Call it before the node takes calls.
func (s *Service) Attach(edge Edge, shards int) {
	s.edge, s.shards, s.choice.spread = edge, shards, spreadPerShard*shards
	go s.run()
}

// Close stops the Service.
func (s *Service) Close() { s.stop() }

func (s *Service) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for due, claimFrom := mono.Now(), mono.Time(0); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		case <-timer.C:
		}
		s.mu.Lock()
		now := mono.Now()
		if now.Sub(due) > stallLimit {
			claimFrom = now.Add(stallGrace)
		}
		due = s.step(now, claimFrom)
		s.mu.Unlock()
		timer.Reset(due.Sub(mono.Now()))
	}
}

// step does what is due, and returns when more will be.
func (s *Service) step(now, claimFrom mono.Time) mono.Time {
	for _, task := range s.tasks.Take() {
		task()
	}
	next := s.review(now)
	for _, p := range s.peers {
		next = min(next, p.step(now))
	}
	for _, o := range s.owners {
		next = min(next, s.watch(now, claimFrom, o))
	}
	return next
}

// kick has the Service take a step soon. It never blocks.
func (s *Service) kick() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// claim is one side's attempts to get a verdict.
type claim struct {
	underWay bool
	retryAt  mono.Time
}

// press claims a pact at its arbiter if that is due, and returns when it next is. The verdict is passed on under the lock, and is zero if there was none.
func (s *Service) press(now, due mono.Time, c *claim, arbiter string, pact lease.Pact, decided func(winner lease.Process)) mono.Time {
	if c.underWay {
		return mono.Never
	}
	if due = max(due, c.retryAt); now < due {
		return due
	}
	c.underWay = true
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		winner := s.askArbiter(ctx, arbiter, pact)
		defer s.kick()
		s.mu.Lock()
		defer s.mu.Unlock()
		*c = claim{retryAt: now.Add(claimRetry)}
		decided(winner)
	}()
	return mono.Never
}

// askArbiter claims a pact, and returns the winner or zero. An owner first makes sure that it hears the arbiter.
// One that could only send would otherwise win the pact, never learn it, and keep its backup from taking over.
func (s *Service) askArbiter(ctx context.Context, arbiter string, pact lease.Pact) lease.Process {
	if pact.Owner == s.self {
		if _, err := s.config.Exchange(ctx, arbiter, Request{}); err != nil {
			return 0
		}
	}
	winner, _ := s.config.Claim(ctx, arbiter, Claim{pact, s.self}) // an error is no verdict
	return winner
}

// Claim decides a pact as its arbiter, and returns the winner.
func (s *Service) Claim(_ context.Context, c Claim) (lease.Process, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pair := [2]lease.Process{c.Pact.Owner, c.Pact.Backup}
	if s.arbiters[pair] == nil {
		s.arbiters[pair] = new(lease.Arbiter)
	}
	return s.arbiters[pair].Claim(s.self, c.Pact, c.Claimant), nil
}

// Idle reports whether the node is in no open pact, as an owner or as a backup. A draining node can then stop without another noticing.
func (s *Service) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.pact != nil {
			return false
		}
	}
	for _, o := range s.owners {
		if o.side.ClaimAt() != mono.Never {
			return false
		}
	}
	return true
}

// Stats describe an edge's migrations. Counts run from its start.
type Stats struct {
	Covered               int // sessions that a backup could take over now
	TakenOver, HandedOver int
}

// Stats returns the edge's figures.
func (s *Service) Stats() Stats {
	return Stats{int(s.covered.Load()), int(s.takenOver.Load()), int(s.handedOver.Load())}
}
