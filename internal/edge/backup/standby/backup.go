// Package standby is the backup's role: it keeps replicas of other edges' sessions, notices when their owner fails, and takes them over.
package standby

import (
	"errors"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/owner"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// ErrElsewhere says that another edge has a session, as far as its backup knows.
var ErrElsewhere = errors.New("another edge has the session")

// Config describes a Backup.
type Config struct {
	Name    string // the node's
	Process lease.Process
	// LastHold is the number after which those of its holds begin. It should be random, so that no other process has the same.
	LastHold uint64
	// Adopt makes this edge the owner of a session.
	Adopt func(*message.Description, message.Lineup) *owner.Arrival
	// Connect tries a node's machine without waiting for it. If that takes the connection, the function is run under the loop's lock.
	Connect func(node string, accepted func())
}

// Backup is an edge's part as the backup of other edges' sessions. Its methods are called under the loop's lock.
type Backup struct {
	config Config
	loop   *loop.Loop
	peers  *peer.Set
	edge   Edge

	owners   map[lease.Process]*ownerState // the edges that it backs up
	past     map[lease.Process]pastOwner   // those that it has
	replicas map[string]*replica           // the sessions that it backs up
	arriving map[string]*replica           // those that it has won, and has yet to seat or pass on
	promises map[message.HoldID]*promise
	contests []*contest
	unfed    []*unfed
	draining bool   // it makes no more promises
	holds    uint64 // the number of the latest

	termEnd  atomic.Int64
	expected atomic.Int64
	expectAt mono.Time // when it may be counted again; zero until an owner is in another zone
}

// New returns a Backup without sessions.
func New(config Config, l *loop.Loop, peers *peer.Set) *Backup {
	return &Backup{
		config: config, loop: l, peers: peers, holds: config.LastHold,
		owners: map[lease.Process]*ownerState{}, past: map[lease.Process]pastOwner{},
		replicas: map[string]*replica{}, arriving: map[string]*replica{}, promises: map[message.HoldID]*promise{},
	}
}

// Attach gives the Backup its edge. Call it before the first request.
func (b *Backup) Attach(edge Edge) { b.edge = edge }

// Watch claims the pacts of owners that have fallen silent. It returns when it next has something to do.
func (b *Backup) Watch(now mono.Time) mono.Time {
	next := mono.Never
	for process, o := range b.owners {
		if next = min(next, b.watch(now, o)); b.isPast(now, o) {
			b.past[process] = pastOwner{o.side, o.serial}
			delete(b.owners, process)
		}
	}
	return min(next, b.expect(now))
}

// ReviewArbiters keeps in touch with those of the open pacts.
func (b *Backup) ReviewArbiters() {
	for _, o := range b.owners {
		if o.side.State() == lease.Open {
			o.reviewArbiters()
		}
	}
}

// InPact reports whether an owner counts on this edge.
func (b *Backup) InPact() bool {
	for _, o := range b.owners {
		if o.side.State() == lease.Open {
			return true
		}
	}
	return false
}

// TakingOver reports whether the edge contests a succession, or has sessions to seat.
func (b *Backup) TakingOver() bool { return len(b.arriving)+len(b.contests) > 0 }

// Arriving counts the sessions that the edge has won, and has yet to seat or pass on.
func (b *Backup) Arriving() int { return len(b.arriving) }

// StandsBy reports whether the edge backs a session up, or is taking it over.
func (b *Backup) StandsBy(session string) bool {
	return b.replicas[session] != nil || b.arriving[session] != nil
}

// Locate reports whether a session is migrating to this edge. It returns ErrElsewhere if it could yet do so.
func (b *Backup) Locate(session string) (migrates bool, err error) {
	switch r := b.replicas[session]; {
	case b.arriving[session] != nil:
		return true, nil
	case r == nil:
	case slices.ContainsFunc(b.contests, func(c *contest) bool { return c.won.Pact == r.hold.Pact() }):
		return true, nil
	case b.promises[r.id] != nil, r.owner.side.State() == lease.Open && r.owner.side.Pact() == r.hold.Pact():
		return false, ErrElsewhere
	}
	return false, nil
}
