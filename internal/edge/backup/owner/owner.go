// Package owner keeps the backups of an edge's sessions able to take over, and hands sessions to them.
//
// Shards hold a Cover for each session, which reaches the Owner through atomics and mailboxes.
package owner

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/choice"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// Config describes an Owner.
type Config struct {
	Name    string // the node's
	Process lease.Process
	Context context.Context // ends when the node stops
	Log     *slog.Logger
	// Reclaim has this edge take a session over from its own last lease. It must not wait.
	Reclaim func(*message.Description, message.Lease, mono.Time)
	// Attend has a peer called as soon as its Demand says, without a step for all the others. It is called under the loop's lock.
	Attend func(*peer.Peer)
}

// Owner is an edge's part as the one that serves sessions. Its methods are called under the loop's lock, unless they say otherwise.
type Owner struct {
	config Config
	loop   *loop.Loop
	peers  *peer.Set
	choice choice.Policy

	backups    []*backupPeer // by the peer's index
	sessions   map[string]*session
	sweepAt    mono.Time // when to look over all the sessions' backups
	pace       pace
	recallable []*session // that await their turn
	replaceAt  mono.Time  // when a pact may next be ended for a worn panel
	draining   bool
	busyAt     mono.Time // when the edge last was
	handedOver atomic.Int64
	hurried    atomic.Bool
	longTerms  atomic.Bool // as of the last review
}

// New returns an Owner without sessions. It must be told of each of the peers with Add.
func New(config Config, l *loop.Loop, peers *peer.Set) *Owner {
	return &Owner{config: config, loop: l, peers: peers, sessions: map[string]*session{}}
}

// Use sets how backups and arbiters are chosen. Call it before the first session.
func (o *Owner) Use(policy choice.Policy) { o.choice = policy }

// Step opens, claims and closes pacts. It returns when it next has something to do.
func (o *Owner) Step(now mono.Time) mono.Time {
	next := o.restoreInTurn(now)
	for p := range o.peers.All() {
		next = min(next, o.backups[p.Index].tendPact(now))
	}
	return next
}

// SetCondition takes the edge's own. If it drains, its sessions need their backups at once.
// An edge that misses a zone counts as busy: it carries that zone's viewers, and all its sessions need work when the zone wakes.
func (o *Owner) SetCondition(now mono.Time, c message.Condition) {
	if o.draining = !c.Willing; c.Busy || o.choice.MissesZone() {
		o.busyAt = now
	}
}

// ReviewPacts ends those that could have better arbiters or need another term, for about as many sessions as will have a turn before the next review.
func (o *Owner) ReviewPacts(now mono.Time) {
	room, late := int64(0), o.callsAreLate()
	if o.pace.idle() {
		room = max(budget.RepairBurst, int64(len(o.sessions))*int64(budget.ReviewInterval)/int64(budget.RepairWithin))
	}
	for p := range o.peers.All() {
		room -= o.backups[p.Index].reviewPact(now, room > 0, late)
	}
	o.reviewRests()
	o.longTerms.Store(o.anyBackup(func(p *backupPeer) bool { return p.pact != nil && p.pact.margin > 0 }))
}

// HasLongTerms reports whether a pact has a lease.Margin. The Owner may be nil, and any goroutine may call it.
func (o *Owner) HasLongTerms() bool { return o != nil && o.longTerms.Load() }

// Idle reports whether the edge has no open pact, and has delivered every session that it handed over.
func (o *Owner) Idle() bool {
	return !o.anyBackup(func(p *backupPeer) bool { return p.pact != nil || len(p.transfers) > 0 })
}

// Transfers reports whether a session is on its way to another edge.
func (o *Owner) Transfers(session string) bool {
	return o.anyBackup(func(p *backupPeer) bool {
		return slices.ContainsFunc(p.transfers, func(t transfer) bool { return t.Lease.Hold.Session == session })
	})
}

func (o *Owner) anyBackup(is func(*backupPeer) bool) bool {
	for p := range o.peers.All() {
		if is(o.backups[p.Index]) {
			return true
		}
	}
	return false
}

// HandedOver counts the sessions that the edge has given to others. Any goroutine may call it.
func (o *Owner) HandedOver() int { return int(o.handedOver.Load()) }
