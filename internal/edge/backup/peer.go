package backup

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// maxRoundTrip is the longest at which renewals are granted before the owner would claim the pact.
	maxRoundTrip = 120 * time.Millisecond
	// nearRoundTrip is the longest that a keyframe may wait for, since a playout buffer hides it.
	nearRoundTrip = 15 * time.Millisecond
	// pactInterval is the least time from the opening of a pact that fails to that of the next.
	// It keeps sessions from going back and forth to a backup that answers only now and then.
	pactInterval = ownerPatience + time.Second
)

// health is what the latest call to a node has shown.
type health uint8

const (
	untried health = iota
	up
	down
)

// peer is another node that this edge calls: a backup, an arbiter, or both.
type peer struct {
	service *Service
	name    string

	// Shards use these.
	view    atomic.Pointer[peerView]
	wanted  atomic.Bool  // a session is waiting for a pact
	room    atomic.Int64 // for sessions that are handed over
	heardAt atomic.Int64 // when its latest reply came
	ample   atomic.Int64 // and for those that keep their layers

	member     Member
	listed     bool // it is among the members
	health     health
	process    lease.Process
	condition  Condition
	unheard    []string              // the arbiters that it cannot call
	candidates []transport.Candidate // the latest that it has told of, which outlast its process
	roundTrip  time.Duration         // the shortest so far
	trips      [5]time.Duration      // those of the latest answered calls, newest first
	judgesLate bool                  // as judgesInTime last found
	downAt     mono.Time             // when the first of its latest run of failed calls was made
	failedAt   mono.Time             // when this edge last won a pact from it. It must answer a later call before the next
	restUntil  mono.Time

	asFirst  int           // how many of this edge's sessions have it as their first backup
	asSecond map[*peer]int // and as their second, by their first

	line
	outbox

	side lease.Owner
	pact *pact // nil unless one is open

	handshakesUntil mono.Time // a pact without sessions stays open until then
}

// peerView is what shards know of a peer. It is replaced, never changed.
type peerView struct {
	process         lease.Process
	usable, serving bool
	far             bool  // its round trip is known to be over nearRoundTrip
	pact            *pact // nil unless it takes more sessions
}

// peer returns the peer of a name, and keeps in touch with it for a while.
func (s *Service) peer(name string) *peer {
	p := s.peers[name]
	if p == nil {
		p = &peer{service: s, name: name, roundTrip: callTimeout, asSecond: map[*peer]int{}}
		if i := slices.IndexFunc(s.choice.members, func(m Member) bool { return m.Name == name }); i >= 0 {
			p.member, p.listed = s.choice.members[i], true
		}
		p.view.Store(new(peerView))
		s.peers[name] = p
	}
	p.need()
	return p
}

func (p *peer) need() { p.neededAt = p.service.clock.now() }

func (p *peer) mayBackUp(now mono.Time) bool {
	return p.health == up && p.condition.Willing && p.roundTrip <= maxRoundTrip && now >= p.restUntil && p.answeredAt >= p.failedAt
}

// publish lets shards see what has changed.
func (p *peer) publish(now mono.Time) {
	view := peerView{process: p.process, usable: p.mayBackUp(now), serving: p.condition.Serving, far: p.process != 0 && p.roundTrip > nearRoundTrip}
	if t := p.pact; t != nil {
		t.winnable.Store(p.couldWin(t.arbiters))
		t.verdictTime.Store(int64(t.panel.verdictTime()))
		if t.until.Store(int64(p.side.SendUntil())); !t.ending && p.side.State() == lease.Open {
			view.pact = t
		}
	}
	if last := p.view.Load(); view != *last {
		if view.usable && (!last.usable || last.process != view.process) {
			p.service.choice.reviewAt, p.service.choice.sweepAt = 0, 0 // sessions may have a vacant place there
		}
		p.view.Store(new(view))
	}
}
