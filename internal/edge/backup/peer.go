package backup

import (
	"context"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// pingInterval is the time between calls to a node with which there is no pact.
	pingInterval = time.Second
	// leastCallGap lets a rush of joins or hand-overs share its calls.
	leastCallGap = 20 * time.Millisecond
	// maxBatch sessions of the largest kind fit in one call.
	maxBatch = 64
	// maxRoundTrip is the longest at which renewals are granted before the owner would claim the pact.
	maxRoundTrip = 120 * time.Millisecond
	// restAfterFailure keeps a backup that answers only now and then from being sent every session's keys again and again.
	restAfterFailure = 2 * time.Second
)

// health is what the latest call to a node has shown.
type health uint8

const (
	untried health = iota
	up
	down
)

// peer is another node, as an owner sees it: a backup, an arbiter, or both. It has one call under way at a time.
type peer struct {
	service *Service
	name    string

	// Shards use these.
	view   atomic.Pointer[peerView]
	wanted atomic.Bool  // a session is waiting for a pact
	room   atomic.Int64 // for sessions that are handed over

	member    Member
	listed    bool // it is among the members
	health    health
	process   lease.Process
	condition Condition
	roundTrip time.Duration // the shortest so far
	restUntil mono.Time

	calling  bool
	calledAt mono.Time
	begun    []introduction
	ended    []string

	side lease.Owner
	pact *pact // nil unless one is open
}

// peerView is what shards know of a peer. It is replaced, never changed.
type peerView struct {
	process         lease.Process
	usable, serving bool
	pact            *pact // nil unless it takes more sessions
}

func (s *Service) peer(m Member) *peer {
	p := s.peers[m.Name]
	if p == nil {
		p = &peer{service: s, name: m.Name, member: m, listed: true, roundTrip: callTimeout}
		p.view.Store(new(peerView))
		s.peers[m.Name] = p
	}
	return p
}

func (p *peer) mayBackUp(now mono.Time) bool {
	return p.health == up && p.condition.Willing && p.roundTrip <= maxRoundTrip && now >= p.restUntil
}

// step does what is due, and returns when more will be.
func (p *peer) step(now mono.Time) mono.Time {
	next := p.tendPact(now)
	view := peerView{process: p.process, usable: p.mayBackUp(now), serving: p.condition.Serving}
	if p.pact != nil && !p.pact.ending {
		view.pact = p.pact
	}
	if view != *p.view.Load() {
		p.view.Store(new(view))
	}
	if due := p.callAt(); now < due {
		return min(next, due)
	}
	p.call(now)
	return next
}

func (p *peer) callAt() mono.Time {
	switch {
	case p.calling:
		return mono.Never
	case len(p.begun) > 0 || p.pact != nil && p.pact.urgent():
		return p.calledAt.Add(leastCallGap)
	case p.pact != nil:
		return p.calledAt.Add(lease.RenewInterval)
	case p.listed:
		return p.calledAt.Add(pingInterval)
	}
	return mono.Never
}

// take removes and returns the first n items of a queue, or all if there are fewer.
func take[T any](queue *[]T, n int) (first []T) {
	if len(*queue) <= n {
		first, *queue = *queue, nil
	} else {
		first, *queue = (*queue)[:n:n], (*queue)[n:]
	}
	return first
}

// call sends what is waiting. Only leases are sent again after a failure: a description must arrive at most once,
// and a standby that is not told of its session's end closes by itself.
func (p *peer) call(now mono.Time) {
	s, pact, begun := p.service, p.pact, take(&p.begun, maxBatch)
	request := Request{Ended: take(&p.ended, maxBatch*maxBatch)}
	for _, b := range begun {
		request.Begun = append(request.Begun, *b.description)
	}
	if pact != nil {
		pact.fill(&request, p.side.Renewal())
	}
	p.calling, p.calledAt = true, now
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		reply, err := s.config.Exchange(ctx, p.name, request)
		for _, b := range begun {
			b.done <- acceptance{reply.Process, reply.Candidates}
		}
		defer s.kick()
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.calling = false; err != nil {
			p.health = down
			return
		}
		p.health, p.process, p.condition, p.roundTrip = up, reply.Process, reply.Condition, min(p.roundTrip, mono.Now().Sub(now))
		p.room.Store(int64(reply.Condition.Room))
		if pact != nil && pact == p.pact {
			p.side.Answered(pact.id, now, reply.Answer)
			pact.answered(&request, &reply)
		}
	}()
}
