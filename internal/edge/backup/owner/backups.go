package owner

import (
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// backupPeer is the Owner's record of a peer as a backup.
type backupPeer struct {
	*peer.Peer
	owner *Owner

	// Shards use these.
	view    atomic.Pointer[peerView]
	wanted  atomic.Bool  // a session is waiting for a pact
	heardAt atomic.Int64 // when its latest reply came
	room    atomic.Int64 // for sessions that are handed over
	ample   atomic.Int64 // and for those that keep their layers

	asFirst  int                 // how many of this edge's stock sessions have it as their first backup
	asSecond map[*backupPeer]int // and as their second, by their first

	outbox

	side    lease.Owner
	pact    *pact // nil unless one is open
	resumes bool  // the next will be resumed

	busyAt          mono.Time // when it last said that it was
	newsUntil       mono.Time // it is called as often as in a pact until then
	handshakesUntil mono.Time // a pact without sessions stays open until then
}

// peerView is what shards know of a peer. It is replaced, never changed.
type peerView struct {
	process         lease.Process
	usable, serving bool
	rests           bool // it gets no pact, although it can be handed sessions
	extends, silent bool
	far             bool  // its round trip is known to be over budget.NearRoundTrip
	pact            *pact // nil unless it takes more sessions
}

// Add takes a node that the edge has begun to call.
func (o *Owner) Add(p *peer.Peer) {
	backup := &backupPeer{Peer: p, owner: o, asSecond: map[*backupPeer]int{}}
	backup.view.Store(new(peerView))
	o.backups = append(o.backups, backup)
}

// need returns the record of a node, and keeps in touch with it for a while.
func (o *Owner) need(name string) *backupPeer {
	p := o.peers.Need(name) // which may add it
	return o.backups[p.Index]
}

func (o *Owner) records(peers []*peer.Peer) (backups []*backupPeer) {
	for _, p := range peers {
		backups = append(backups, o.backups[p.Index])
	}
	return backups
}

// Publish lets shards see what has changed about a peer, and reports whether anything has.
func (o *Owner) Publish(of *peer.Peer) (changed bool) {
	p := o.backups[of.Index]
	view := peerView{process: p.Process, usable: p.Fit(), rests: p.Rests(), serving: p.Condition.Serving || p.Condition.Untried, extends: p.Extends, silent: p.Silent(), far: p.Process != 0 && p.RoundTrip > budget.NearRoundTrip}
	if t := p.pact; t != nil {
		update(&t.winnable, p.CouldWin(t.arbiters))
		update(&t.hopeless, (p.Gone() || p.Process != t.id.Backup) && !t.panel.CouldElect(t.id, t.id.Owner))
		update(&t.verdictTime, int64(t.panel.VerdictTime()))
		if update(&t.until, int64(p.side.SendUntil())); !t.ending && p.side.State() == lease.Open {
			view.pact = t
		}
	}
	if last := p.view.Load(); view != *last {
		if view.usable && (!last.usable || last.rests && !view.rests || last.process != view.process) {
			o.peers.ReviewAt, o.sweepAt = 0, 0 // sessions may have a vacant place there
			p.resumes = true
		}
		p.view.Store(new(view))
		return true
	}
	return false
}

type atomicOf[T any] interface {
	Load() T
	Store(T)
}

// update stores a value only if it is new, since a store takes the cache line from every shard.
func update[T comparable](to atomicOf[T], value T) {
	if to.Load() != value {
		to.Store(value)
	}
}
