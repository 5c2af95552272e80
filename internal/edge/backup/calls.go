package backup

import (
	"context"
	"errors"
	"syscall"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/owner"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// line is the connection to a peer. It has one call under way at a time.
type line struct {
	service *Service
	peer    *peer.Peer

	calls     chan *call // to the connection's goroutine; nil unless it is connected or connecting
	hangUp    context.CancelFunc
	connected bool

	calling   bool
	awaited   bool // a panel waits for the answer
	calledAt  mono.Time
	calledRun loop.RunTime // the same instant
	lastRead  uint64       // the serial of the latest call that has been answered
}

// call is one exchange with a peer.
type call struct {
	request Request
	owner   owner.Call
	claims  []peer.Claim
}

func (s *Service) addPeer(p *peer.Peer) {
	s.lines = append(s.lines, &line{service: s, peer: p})
	s.owner.Add(p)
}

func (s *Service) hangUp() {
	s.loop.Lock()
	defer s.loop.Unlock()
	for p := range s.peers.All() {
		s.lines[p.Index].close()
	}
}

// connect is standby.Config.Connect.
func (s *Service) connect(node string, accepted func()) {
	go func() {
		if s.config.Accepts(s.ctx, node) {
			s.loop.Post(accepted)
		}
	}()
}

// attend is owner.Config.Attend. Only a step knows what the panels want of the peer, and sets the time of the next.
func (s *Service) attend(p *peer.Peer) {
	if l := s.lines[p.Index]; l.awaited || l.tend(s.loop.Clock.Look()) < s.loop.Clock.Due() || s.owner.Publish(p) {
		s.loop.Kick()
	}
}

func (l *line) close() {
	if l.hangUp != nil {
		l.hangUp()
		close(l.calls)
	}
	l.calls, l.hangUp, l.connected = nil, nil, false
}

// tend makes a call, gives one up or hangs up, whichever is due. It returns when it next has something to do.
func (l *line) tend(now mono.Time) mono.Time {
	s, p := l.service, l.peer
	l.awaited = p.Wanted()
	defer p.EndStep()
	if !l.calling {
		s.owner.DropLapsed(now, p)
		demand := s.owner.Demand(p, l.calledAt)
		if !demand.InPact && !demand.Urgent && !p.Wanted() && now >= p.NeededUntil() {
			l.close()
			p.HungUp()
			s.owner.HungUp(p)
			return mono.Never
		}
		if due := l.callAt(now, demand); now < due {
			return due
		}
		l.call(now)
	}
	limit := s.loop.Clock.After(l.calledRun, budget.CallLimit(p.RoundTrip))
	if !l.connected {
		limit = s.loop.Clock.After(l.calledRun, budget.DialTimeout)
	}
	if now >= limit {
		l.close() // which fails the call
		return mono.Never
	}
	return limit
}

// callAt returns when the next call is due. A peer that is down gets only the regular ones.
func (l *line) callAt(now mono.Time, demand owner.Demand) mono.Time {
	due := l.calledAt.Add(l.peer.PingInterval(now) - lease.RenewInterval).NextBeat(lease.RenewInterval)
	if demand.InPact || demand.Urgent || demand.ExpectsNews || l.peer.Wanted() {
		due = l.calledAt.NextBeat(lease.RenewInterval)
	}
	switch {
	case l.peer.Health == peer.Down:
		return due
	case l.peer.Wanted():
		due = 0
	case demand.Urgent:
		due = l.calledAt.Add(budget.LeastCallGap)
	case demand.Awaited:
		due = min(due, l.calledAt.Add(budget.ReceiptCallGap))
	}
	return min(due, demand.ProposeAt)
}

// call sends what is waiting.
func (l *line) call(now mono.Time) {
	s, p := l.service, l.peer
	s.calls++
	c := &call{request: Request{From: s.self, To: p.Process, Serial: s.calls, Answered: l.lastRead}, claims: p.Claims()}
	c.owner = s.owner.Call(now, p, &c.request)
	for _, claim := range c.claims {
		c.request.Claims = append(c.request.Claims, claim.Pact)
	}
	l.calling, l.calledAt, l.calledRun = true, now, s.loop.Clock.Now()
	if l.calls == nil {
		var connection context.Context
		connection, l.hangUp = context.WithCancel(s.ctx)
		l.calls = make(chan *call, 1)
		go l.carry(connection, l.calls)
	}
	l.calls <- c
}

// carry makes the calls of one connection.
func (l *line) carry(connection context.Context, calls <-chan *call) {
	send, err := l.service.config.Dial(connection, l.peer.Name)
	for c := range calls {
		var reply Reply
		sentAt := mono.Now()
		if err == nil {
			reply, err = send(c.request)
		}
		l.finish(c, sentAt, &reply, err)
	}
}

// finish takes the outcome of a call.
func (l *line) finish(c *call, sentAt mono.Time, reply *Reply, err error) {
	s, p := l.service, l.peer
	s.loop.Lock()
	defer s.loop.Unlock()
	now := s.loop.Clock.Look()
	if l.calling = false; err != nil || l.calls == nil {
		l.close()
		p.Failed(l.calledAt, errors.Is(err, syscall.ECONNREFUSED))
		c.owner.Failed(now)
	} else {
		l.connected, l.lastRead = true, c.request.Serial
		p.Answered(l.calledAt, now.Sub(sentAt), s.loop.Clock.After(l.calledRun, 0).Sub(l.calledAt), reply)
		for i, vote := range reply.Votes[:min(len(reply.Votes), len(c.claims))] {
			c.claims[i].Count(reply.Process, vote)
		}
		c.owner.Answered(now, reply)
	}
	// A renewal that changes nothing needs no step of its own, which saves a wake-up.
	if s.owner.Publish(p) || p.Health != peer.Up || l.awaited || l.callAt(now, s.owner.Demand(p, l.calledAt)) < s.loop.Clock.Due() {
		s.loop.Kick()
	}
}
