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

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/arbiter"
	"spillway.example/spillway/internal/edge/lease"
)

// Config describes a node's Service.
type Config struct {
	Self     Member
	ZoneOnly bool // backups must be in the node's own zone
	// Members returns the other nodes that are in service. The Service does not change the list.
	Members func() []Member
	Homes   Homes
	// Dial opens an encrypted connection to another node's Exchange, which lasts until the context ends.
	Dial func(ctx context.Context, node string) (call func(Request) (Reply, error), err error)
	// Accepts reports whether a node's machine takes a connection for it.
	Accepts func(ctx context.Context, node string) bool
	Host    host.Host
	Log     *slog.Logger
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

	takenOver, handedOver atomic.Int64

	mu       sync.Mutex
	clock    runningClock
	choice   choice
	peers    map[string]*peer         // the nodes that it calls or has called, by name
	sessions map[string]*session      // that it owns
	owners   map[lease.Process]*owner // the edges that it backs up
	wards    map[string]*ward         // the sessions that it backs up
	arriving map[string]*ward         // those that it has won, and has yet to seat or pass on
	promises map[HoldID]*promise
	draining bool   // it makes no more promises
	holds    uint64 // the number of the latest. They begin at random, so no other process has the same
	calls    uint64 // the serial of its latest request
	contests []*contest
	arbiter  *arbiter.Arbiter
}

// New returns a Service that only arbitrates, until Attach.
func New(config Config) *Service {
	s := &Service{
		config: config, self: lease.Process(rand.Uint64() | 1), holds: rand.Uint64() >> 1, wake: make(chan struct{}, 1), clock: runningClock{due: mono.Never},
		peers: map[string]*peer{}, sessions: map[string]*session{}, owners: map[lease.Process]*owner{}, wards: map[string]*ward{},
		arriving: map[string]*ward{}, promises: map[HoldID]*promise{}, arbiter: arbiter.New(),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Attach has an edge take part in migrations. Call it before the node takes calls.
func (s *Service) Attach(edge Edge, shards int) {
	s.edge, s.shards, s.choice.spread = edge, shards, spreadOf(shards)
	go s.run()
}

// Close stops the Service.
func (s *Service) Close() { s.stop() }

func (s *Service) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.ctx.Done():
			s.hangUp()
			return
		case <-s.wake:
		case <-timer.C:
		}
		s.config.Host.AwaitResume()
		s.mu.Lock()
		due := s.step(s.clock.look())
		s.clock.due = due
		s.mu.Unlock()
		timer.Reset(due.Sub(mono.Now()))
	}
}

func (s *Service) hangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		p.close()
	}
}

// step does what is due, and returns when more will be.
func (s *Service) step(now mono.Time) mono.Time {
	s.runTasks()
	next := s.review(now)
	for _, p := range s.peers {
		next = min(next, p.tendPact(now))
	}
	for _, o := range s.owners {
		next = min(next, s.watch(now, o))
	}
	next = min(next, s.tendContests(now))
	for _, p := range s.peers { // last, because pacts put their claims into the calls
		next = min(next, p.tendCalls(now))
		p.publish(now)
	}
	return next
}

func (s *Service) runTasks() {
	for _, task := range s.tasks.Take() {
		task()
	}
}

// kick has the Service take a step soon. It never blocks.
func (s *Service) kick() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Exchange answers another node. The context ends when that node's connection does.
func (s *Service) Exchange(connection context.Context, request Request) Reply {
	reply := Reply{Process: s.self, Verdicts: make([]Verdict, len(request.Proposals))}
	if s.edge != nil {
		reply.Condition = s.edge.Condition()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	reply.Votes = s.arbiter.Vote(request.From, request.Claims)
	if s.edge != nil && request.To == s.self {
		s.backUp(connection, &request, &reply)
	} else if s.edge != nil {
		reply.Candidates = s.edge.Candidates()
	}
	reply.Condition.Room -= len(s.arriving)
	return reply
}

// Idle reports whether the node is in no open pact, as an owner or as a backup, and has delivered every session that it handed over.
// A draining node can then stop without another noticing.
func (s *Service) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runTasks(); len(s.arriving)+len(s.contests) > 0 {
		return false
	}
	for _, p := range s.peers {
		if p.pact != nil || len(p.transfers) > 0 {
			return false
		}
	}
	for _, o := range s.owners {
		if o.side.State() == lease.Open {
			return false
		}
	}
	return true
}

// Stats describe an edge's migrations. Counts run from its start.
type Stats struct {
	Covered               int // sessions that a backup could take over now, and keep
	CoveredInInterim      int // others, which a backup could serve until an edge that their clients have selected is back
	TakenOver, HandedOver int
}

// Stats returns the edge's figures.
func (s *Service) Stats() Stats {
	lasting, interim := s.countCovered()
	return Stats{lasting, interim, int(s.takenOver.Load()), int(s.handedOver.Load())}
}
