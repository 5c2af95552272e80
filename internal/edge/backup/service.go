// Package backup lets a viewer's session outlive its edge. It runs package lease's protocol between nodes: it chooses each
// session's backup edges, keeps them up to date, notices failures, and has a backup take over. That is a migration.
//
// Every node runs a Service, because any node may be an arbiter. The three roles are the packages owner, standby and arbiter.
// The Service tells them of the time and of messages, makes their calls, and runs their takeovers.
package backup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/arbiter"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/choice"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/owner"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/backup/standby"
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
	self   lease.Process // only a node that has no edge changes it, under the lock
	edge   Edge          // nil if the node only arbitrates
	shards int           // the edge's
	ctx    context.Context
	stop   context.CancelFunc

	takenOver atomic.Int64
	answering atomic.Pointer[map[string]bool] // as of the last review

	loop    *loop.Loop // whose lock guards the rest
	owner   *owner.Owner
	backup  *standby.Backup
	arbiter *arbiter.Arbiter
	choice  choice.Policy
	peers   *peer.Set
	lines   []*line // by the peer's index
	calls   uint64  // the serial of its latest request
}

// New returns a Service that only arbitrates, until Attach.
func New(config Config) *Service {
	s := &Service{config: config, self: newProcess(), loop: loop.New()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	lastHold := rand.Uint64() >> 1
	s.peers = peer.NewSet(&s.loop.Clock, config.Self.Zone, config.Members, s.addPeer)
	s.owner = owner.New(owner.Config{Name: config.Self.Name, Process: s.self, Context: s.ctx, Log: config.Log, Reclaim: s.reclaim, Attend: s.attend}, s.loop, s.peers)
	s.backup = standby.New(standby.Config{Name: config.Self.Name, Process: s.self, LastHold: lastHold, Adopt: s.owner.Adopt, Connect: s.connect}, s.loop, s.peers)
	s.arbiter = arbiter.New()
	return s
}

func newProcess() lease.Process { return lease.Process(rand.Uint64() | 1) }

// Attach has an edge take part in migrations. Call it before the node takes calls.
func (s *Service) Attach(edge Edge, shards int) {
	s.edge, s.shards = edge, shards
	s.choice = choice.NewRing(choice.Config{Self: s.config.Self, ZoneOnly: s.config.ZoneOnly, Shards: shards, Homes: s.config.Homes, Peers: s.peers, Load: s.owner})
	s.owner.Use(s.choice)
	s.backup.Attach(edge)
	go func() {
		s.loop.Run(s.ctx, s.config.Host, s.step)
		s.hangUp()
	}()
}

// Owner returns the role to which sessions' Covers belong. It is nil if the Service is.
func (s *Service) Owner() *owner.Owner {
	if s == nil {
		return nil
	}
	return s.owner
}

// Close stops the Service.
func (s *Service) Close() { s.stop() }

// step does what is due, and returns when more will be.
func (s *Service) step(now mono.Time) mono.Time {
	s.loop.RunTasks()
	next := min(s.review(now), s.owner.Step(now), s.backup.Watch(now))
	takeovers, due := s.backup.Contest(now)
	if next = min(next, due); len(takeovers) > 0 {
		s.config.Log.Warn("another edge has fallen silent; taking its sessions over", "sessions", len(takeovers))
		go s.takeOver(takeovers)
	}
	for p := range s.peers.All() { // last, because pacts put their claims into the calls
		next = min(next, s.lines[p.Index].tend(now))
		s.owner.Publish(p)
	}
	return next
}

// review decides which nodes to keep in touch with, if that is due, and returns when it next is.
func (s *Service) review(now mono.Time) mono.Time {
	if now < s.peers.ReviewAt {
		return s.peers.ReviewAt
	}
	if members, changed := s.peers.Read(now); changed {
		s.choice.SetMembers(members)
	}
	s.backup.DropLapsedPromises(now)
	s.choice.Review(now)
	s.owner.SetCondition(now, s.edge.Condition())
	s.owner.RestoreBackups(now)
	s.backup.ReviewArbiters()
	s.owner.ReviewPacts(now)
	s.answering.Store(new(s.peers.Answering()))
	s.peers.ReviewAt = now.NextBeat(budget.ReviewInterval)
	return s.peers.ReviewAt
}

// Exchange answers another node. The context ends when that node's connection does.
func (s *Service) Exchange(connection context.Context, request Request) Reply {
	reply := Reply{Extends: s.edge != nil, HeedsLeft: s.edge != nil, Verdicts: make([]message.Verdict, len(request.Proposals))}
	if s.edge != nil {
		reply.Condition = s.edge.Condition()
	}
	s.loop.Lock()
	defer s.loop.Unlock()
	if s.edge == nil && s.arbiter.Outgrown(mono.Now(), s.self) { // as if the node had restarted, which pacts must bear anyway
		s.self, s.arbiter = newProcess(), arbiter.New()
	}
	reply.Process, reply.Votes = s.self, s.arbiter.Vote(mono.Now(), request.From, request.Claims)
	if s.edge != nil && request.To == s.self {
		s.backUp(connection, &request, &reply)
	} else if s.edge != nil {
		reply.Candidates = s.edge.Candidates()
	}
	reply.Condition.Room -= s.backup.Arriving()
	return reply
}

// backUp answers the part of a request that is for a backup. Standbys report through tasks, which are run in time for the reply.
func (s *Service) backUp(connection context.Context, request *Request, reply *Reply) {
	now := s.loop.Clock.Look()
	if !s.backup.Admit(request) {
		return
	}
	s.backup.StandBy(request, reply)
	s.loop.RunTasks()
	if takeovers := s.backup.Accept(now, request); len(takeovers) > 0 {
		go s.takeOver(takeovers)
	}
	s.backup.Grant(connection, now, request, reply)
	s.loop.RunTasks()
	s.backup.Tell(request, reply)
}
