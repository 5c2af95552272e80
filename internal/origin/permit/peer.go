package permit

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
)

const (
	// TickEvery is how often Peer.Tick is to be called.
	TickEvery = 250 * time.Millisecond
	// rollCallEvery is how often a peer calls each voter while both are ready. Otherwise it calls at every tick.
	rollCallEvery = time.Second
)

// Network carries a peer's calls. It may lose, delay and reorder them.
type Network interface {
	// Send returns at once. Later it calls done exactly once, with the zero Reply if the call has failed or timed out.
	Send(call Call, done func(now mono.Time, reply Reply))
}

// Peer is one node's part in the voting. It speaks for the node's askers, and votes if the node is on the list.
// Its methods may be called from any goroutine.
type Peer struct {
	network Network
	id      uint64

	mu      sync.Mutex
	random  *rand.Rand
	list    List
	seen    Incarnations
	remotes []remote  // by place in the list
	voter   *voter    // nil unless the node is on the list
	leaving mono.Time // since when the node has been about to stop; zero if it is not

	claims    map[Holder]*claim
	listings  uint64    // how many lists of them it has sent
	changedAt mono.Time // when one was last made or withdrawn
}

// remote is what a peer knows of one voter.
type remote struct {
	state     VoterState
	stateAsOf mono.Time // when the roll call that showed it was sent
	idleSince mono.Time // since when it has been known to grant nothing, or zero
	calledAt  mono.Time // of the last roll call
	calling   bool      // that call awaits its reply
	unsent    []notice  // those that have failed, for the next tick
}

// notice is a Record on the sender's clock.
type notice struct {
	holder   Holder
	number   uint64
	until    mono.Time
	giveUpAt mono.Time
}

// NewPeer returns a peer that takes part from its first Tick.
func NewPeer(network Network, random *rand.Rand) *Peer {
	return &Peer{network: network, id: random.Uint64(), random: random, list: List{Self: -1}, claims: map[Holder]*claim{}}
}

// Tick takes the list as it is known now, and makes the calls that are due. The list's ID and Size must never change.
func (p *Peer) Tick(now mono.Time, list List) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.adopt(now, list)
	if p.voter != nil {
		p.voter.forget(now)
	}
	for to := range p.remotes {
		r := &p.remotes[to]
		hurry := r.state == CatchingUp || p.state(now) == CatchingUp || r.calledAt < p.leaving || r.calledAt <= p.changedAt
		if !r.calling && (hurry || now.Sub(r.calledAt) >= rollCallEvery) {
			p.callRoll(now, to)
		}
		for _, n := range r.unsent {
			p.notify(now, to, n)
		}
		r.unsent = nil
	}
}

// adopt starts a new voter whenever the node's place in the list changes, as it may when a host name resolves.
func (p *Peer) adopt(now mono.Time, list List) {
	if p.remotes == nil {
		p.remotes, p.seen = make([]remote, list.Size), make(Incarnations, list.Size)
	}
	if list.Self != p.list.Self {
		if p.voter = nil; list.Self >= 0 {
			p.voter = newVoter(now)
			p.seen.note(list.Self, 1+p.random.Uint64N(restarted-1))
		}
	}
	p.list = list
}

// hasPredecessor reports whether an earlier process is known to have run in the place of this node's voter.
func (p *Peer) hasPredecessor() bool { return p.voter != nil && p.seen[p.list.Self] == restarted }

// learn takes in which processes another peer knows of.
func (p *Peer) learn(now mono.Time, seen Incarnations) {
	knew := p.hasPredecessor()
	if p.seen.merge(seen); !knew && p.hasPredecessor() { // those that it has copied from may have been as wrong about themselves
		p.voter.copyAfter = max(p.voter.copyAfter, now)
		clear(p.voter.copied)
	}
}

// state returns the state of the node's own voter.
func (p *Peer) state(now mono.Time) VoterState {
	switch {
	case p.voter == nil:
		return OtherList
	case p.voter.ready(now, p.list, p.hasPredecessor()):
		return Ready
	}
	return CatchingUp
}

// Voters returns the state of each voter, by its place in the list.
func (p *Peer) Voters() (states []VoterState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.remotes {
		states = append(states, r.state)
	}
	return states
}

// PrepareToLeave says that the node will stop soon. It goes on voting until it does.
func (p *Peer) PrepareToLeave(now mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = now
}

// Needed reports whether another voter that has just started may still be copying this one's records.
// If the node stopped now, too few might be left to copy from, and no permit would be granted for a Lapse.
func (p *Peer) Needed(now mono.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state(now) == Ready && p.list.Size > 1 &&
		slices.ContainsFunc(p.remotes, func(r remote) bool { return r.state == CatchingUp || r.stateAsOf < p.leaving })
}

// Answer takes a call from any peer, this one included.
func (p *Peer) Answer(now mono.Time, call Call) Reply {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.voter == nil || call.List != p.list.ID || call.To != p.list.Self {
		return Reply{State: OtherList}
	}
	p.learn(now, call.Seen)
	p.voter.keepClaims(now, call.Claims)
	reply := Reply{State: p.state(now), Seen: slices.Clone(p.seen), Taken: p.voter.taken(now, call.Claims.Peer)}
	switch {
	case call.Kind == RollCall:
		reply.Records = slices.DeleteFunc(p.voter.records(now), func(r Record) bool { return call.Claims.Bars[streamKey(r.Holder.Stream)] == 0 })
	case call.Kind == Sync:
		if reply.Records = p.voter.records(now); call.Young {
			reply.Claims = p.voter.allClaims(now)
		}
	case call.Kind == Notice:
		p.voter.keep(now, call.Record)
	case call.Kind == Poll && reply.State == Ready:
		reply.Wait = p.voter.poll(now, call.Record.Holder)
	case call.Kind == Ballot && reply.State == Ready:
		reply.Wait = p.voter.vote(now, call.Record)
	}
	return reply
}

// call sends a call to one voter. Both it and done run with the lock held.
func (p *Peer) call(call Call, done func(mono.Time, Reply)) {
	call.List, call.Seen = p.list.ID, slices.Clone(p.seen)
	p.network.Send(call, func(now mono.Time, reply Reply) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.learn(now, reply.Seen)
		done(now, reply)
	})
}

func (p *Peer) callRoll(sentAt mono.Time, to int) {
	r, v, call := &p.remotes[to], p.voter, Call{Kind: RollCall, To: to, Claims: p.listClaims(sentAt)}
	if v != nil && to != p.list.Self {
		call.Kind, call.Young = Sync, sentAt.Sub(v.startedAt) < ClaimLapse
	}
	r.calledAt, r.calling = sentAt, true
	p.call(call, func(now mono.Time, reply Reply) {
		r.state, r.stateAsOf, r.calling = reply.State, sentAt, false
		if call.Kind == Sync && reply.State >= CatchingUp {
			v.copyFrom(now, sentAt, to, reply)
		}
		accounted := reply.State != Silent || slices.Contains(p.list.Stopped, to)
		if hold.While(&r.idleSince, accounted && reply.State != Ready, now); accounted {
			p.noteAccepted(now, sentAt, to, call.Claims.Number, reply)
		}
	})
}

// announce tells every voter until when a holder bars the others. It goes on trying for as long as an earlier record might stand.
func (p *Peer) announce(now mono.Time, holder Holder, number uint64, until mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for to := range p.remotes {
		p.notify(now, to, notice{holder, number, until, now.Add(Lapse)})
	}
}

func (p *Peer) notify(now mono.Time, to int, n notice) {
	p.call(Call{Kind: Notice, To: to, Record: Record{n.holder, n.number, n.until.Sub(now)}}, func(now mono.Time, reply Reply) {
		if reply.State != Silent || now >= n.giveUpAt {
			return
		}
		r := &p.remotes[to]
		if i := slices.IndexFunc(r.unsent, func(other notice) bool { return other.holder == n.holder }); i < 0 {
			r.unsent = append(r.unsent, n)
		} else if r.unsent[i].number < n.number {
			r.unsent[i] = n
		}
	})
}

// round counts the replies to one poll or ballot. The peer's lock guards it.
type round struct {
	grants   int
	awaited  int       // replies yet to come from voters that were ready at their last roll call
	retryAt  mono.Time // the soonest that a voter which has refused might grant; zero if none has
	deadline mono.Time
}

// canvass sends a poll or a ballot to every voter.
func (p *Peer) canvass(now mono.Time, kind Kind, record Record) *round {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &round{deadline: now.Add(roundTimeout)}
	if p.list.Rivalled {
		return r
	}
	for to := range p.remotes {
		awaited := 0
		if p.remotes[to].state == Ready {
			awaited = 1
		}
		r.awaited += awaited
		p.call(Call{Kind: kind, To: to, Record: record}, func(now mono.Time, reply Reply) {
			switch r.awaited -= awaited; {
			case reply.State != Ready:
			case reply.Wait <= 0:
				r.grants++
			case r.retryAt == 0 || now.Add(reply.Wait) < r.retryAt:
				r.retryAt = now.Add(reply.Wait)
			}
		})
	}
	return r
}

// outcome reports whether a round is won. If it is lost, retryAt is when to begin the next; it is zero while the round is undecided.
func (p *Peer) outcome(now mono.Time, r *round) (won bool, retryAt mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch refused := r.retryAt != 0 && r.grants+r.awaited < p.list.Majority(); {
	case refused && r.retryAt.Sub(now) <= Spacing+giveWay:
		return false, r.retryAt
	case refused || now >= r.deadline && r.retryAt != 0:
		// An open permit may be closed at any moment. The pause is random, so that two askers that have split the votes do not do so again.
		return false, now.Add(time.Duration(p.random.Int64N(int64(roundTimeout))))
	case now >= r.deadline:
		return false, now
	}
	return r.grants >= p.list.Majority(), 0
}
