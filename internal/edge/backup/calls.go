package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// callTimeout bounds each call to another node, and dialTimeout one that must connect first.
	callTimeout, dialTimeout = time.Second, 2 * time.Second
	// pingInterval is the time between calls to a node with which there is no pact.
	pingInterval = time.Second
	// leastCallGap lets a rush of joins or hand-overs share its calls.
	leastCallGap = 5 * time.Millisecond
	// receiptCallGap does the same for viewers' requests. A crowd that leaves would otherwise fill a narrow path with calls.
	receiptCallGap = 25 * time.Millisecond
	// For newsTime after an introduction, a node is called as often as in a pact, to learn where it has heard the viewer.
	newsTime = 2 * time.Second
	// unneededLimit is how long the connection to a node is kept after its last use.
	unneededLimit = 2 * sweepInterval
	// maxBatch sessions of the largest kind fit in one call, and so do maxNews short reports on sessions.
	maxBatch, maxNews = 64, 1024
	// transferLimit is how long a session is offered to a backup that does not answer. Its viewer has given it up by then.
	transferLimit = 5 * time.Second
)

// line is the connection to a peer. It has one call under way at a time.
type line struct {
	calls     chan *call // to the connection's goroutine; nil unless it is connected or connecting
	hangUp    context.CancelFunc
	connected bool

	calling    bool
	awaited    bool // a claim waits for the answer
	calledAt   mono.Time
	calledRun  runTime   // the same instant
	answeredAt mono.Time // when the latest call that has been answered was made
	lastRead   uint64    // that call's serial
	newsUntil  mono.Time
	neededAt   runTime
}

func (l *line) close() {
	if l.hangUp != nil {
		l.hangUp()
		close(l.calls)
	}
	l.calls, l.hangUp, l.connected = nil, nil, false
}

// outbox is what waits for the next call to a peer, besides the renewal of a pact.
type outbox struct {
	begun     []*introduction
	ended     []HoldID
	aborted   []HoldID
	proposals []*proposal // kept while they are wanted
	transfers []transfer  // kept until they are confirmed

	// Each step decides these anew.
	probed bool // a side wants to know whether it answers
	claims []claim
}

// transfer is a Transfer on its way to a backup.
type transfer struct {
	Transfer
	stoppedAt mono.Time
}

// transfer sends a session to a peer, unless that has restarted since it stood by.
func (p *peer) transfer(to lease.Process, t transfer) {
	if p.process == to {
		p.transfers = append(p.transfers, t)
	}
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

// tendCalls makes a call, gives one up or hangs up, whichever is due. It returns when it next has something to do.
func (p *peer) tendCalls(now mono.Time) mono.Time {
	defer func() { p.awaited, p.probed, p.claims = p.probed || len(p.claims) > 0, false, nil }()
	clock := &p.service.clock
	if !p.calling {
		p.dropLapsedProposals(now)
		p.transfers = slices.DeleteFunc(p.transfers, func(t transfer) bool { return now.Sub(t.stoppedAt) > transferLimit })
		if p.pact == nil && !p.urgent() && now >= clock.after(p.neededAt, unneededLimit) {
			p.close()
			p.health, p.ended = untried, nil
			return mono.Never
		}
		if due := p.callAt(); now < due {
			return due
		}
		p.call(now)
	}
	limit := clock.after(p.calledRun, callTimeout)
	if !p.connected {
		limit = clock.after(p.calledRun, dialTimeout)
	}
	if now >= limit {
		p.close() // which fails the call
		return mono.Never
	}
	return limit
}

// urgent reports whether something should not wait for the next regular call.
func (p *peer) urgent() bool {
	return len(p.begun) > 0 || len(p.aborted) > 0 || len(p.transfers) > 0 || p.probed || len(p.claims) > 0 || p.pact != nil && p.pact.urgent()
}

func (p *peer) callAt() mono.Time {
	if p.health == down {
		return p.ownCallAt()
	}
	return min(p.ownCallAt(), p.proposeAt())
}

// ownCallAt returns when a call is due for anything but a proposal.
func (p *peer) ownCallAt() mono.Time {
	switch urgent := p.urgent(); {
	case p.health != down && (p.probed || len(p.claims) > 0):
		return 0
	case p.health != down && urgent:
		return p.calledAt.Add(leastCallGap)
	case p.health != down && p.pact != nil && p.pact.awaited():
		return min(p.calledAt.Add(receiptCallGap), p.calledAt.NextBeat(lease.RenewInterval))
	case p.pact != nil || urgent || p.calledAt < p.newsUntil:
		return p.calledAt.NextBeat(lease.RenewInterval)
	}
	return p.calledAt.Add(pingInterval - lease.RenewInterval).NextBeat(lease.RenewInterval)
}

// call is one exchange with a peer.
type call struct {
	request Request
	at      mono.Time
	pact    *pact
	begun   []*introduction
	asked   []*proposal
	claims  []claim
}

// call sends what is waiting. Leases and transfers are sent again after a failure. A standby that is not told of its session's end closes by itself.
func (p *peer) call(now mono.Time) {
	s := p.service
	// An arbiter forgets a succession once a later one is claimed, and a backup can have sessions in both.
	slices.SortStableFunc(p.claims, func(a, b claim) int { return cmp.Compare(a.pact.Serial, b.pact.Serial) })
	c := &call{at: now, pact: p.pact, begun: take(&p.begun, maxBatch), asked: p.dueProposals(now), claims: p.claims}
	s.calls++
	c.request = Request{From: s.self, To: p.process, Serial: s.calls, Answered: p.lastRead, Aborted: take(&p.aborted, maxNews), Ended: take(&p.ended, maxNews)}
	for _, b := range c.begun {
		c.request.Begun, p.newsUntil = append(c.request.Begun, b.Introduction), now.Add(newsTime)
	}
	for _, asked := range c.asked {
		c.request.Proposals = append(c.request.Proposals, asked.Proposal)
	}
	for _, claim := range c.claims {
		c.request.Claims = append(c.request.Claims, claim.pact)
	}
	for _, t := range p.transfers[:min(len(p.transfers), maxBatch)] {
		t.StopsIn = t.stoppedAt.Sub(now)
		c.request.Transfers = append(c.request.Transfers, t.Transfer)
	}
	if c.pact != nil {
		c.request.Renewal = c.pact.renewal(p.side.Renewal(), s.config.Self.Name)
	}
	p.calling, p.calledAt, p.calledRun = true, now, s.clock.now()
	if p.calls == nil {
		var connection context.Context
		connection, p.hangUp = context.WithCancel(s.ctx)
		p.calls = make(chan *call, 1)
		go p.carry(connection, p.calls)
	}
	p.calls <- c
}

// carry makes the calls of one connection.
func (p *peer) carry(connection context.Context, calls <-chan *call) {
	send, err := p.service.config.Dial(connection, p.name)
	for c := range calls {
		var reply Reply
		sentAt := mono.Now()
		if err == nil {
			reply, err = send(c.request)
		}
		p.finish(c, sentAt, &reply, err)
	}
}

// finish takes the outcome of a call.
func (p *peer) finish(c *call, sentAt mono.Time, reply *Reply, err error) {
	s := p.service
	s.mu.Lock()
	defer s.mu.Unlock()
	now, before := s.clock.look(), p.view.Load()
	if p.calling = false; err != nil || p.calls == nil {
		p.close()
		if p.health != down {
			p.downAt = c.at
		}
		p.health, *reply = down, Reply{}
	} else {
		copy(p.trips[1:], p.trips[:])
		p.connected, p.trips[0], p.roundTrip = true, now.Sub(sentAt), min(p.roundTrip, now.Sub(sentAt))
		p.heardAt.Store(int64(now))
		p.answered(c, reply)
	}
	p.judged(now, c.asked, reply.Verdicts)
	for i, b := range c.begun {
		p.introduced(b, reply.Holds[min(i, len(reply.Holds)):])
	}
	for _, r := range reply.Reached { // after the holds, since a near viewer can answer before the reply has left
		p.holdReached(r)
	}
	// A renewal that changes nothing needs no step of its own, which saves a wake-up.
	if p.publish(now); p.health != up || p.view.Load() != before || p.awaited || p.callAt() < s.clock.due {
		s.kick()
	}
}

func (p *peer) answered(c *call, reply *Reply) {
	if reply.Process != p.process {
		p.ended, p.transfers = nil, nil // they were for its predecessor
	}
	p.health, p.process, p.condition, p.answeredAt, p.lastRead = up, reply.Process, reply.Condition, c.at, c.request.Serial
	if p.unheard = reply.Unheard; reply.Candidates != nil {
		p.candidates = reply.Candidates
	}
	take(&p.transfers, len(c.request.Transfers))
	p.room.Store(int64(reply.Condition.Room - len(p.transfers)))
	p.ample.Store(int64(reply.Condition.Ample - len(p.transfers) - len(c.request.Transfers)))
	for i, vote := range reply.Votes[:min(len(reply.Votes), len(c.claims))] {
		n := c.claims[i].panel
		n.votes.Count(&n.voters, reply.Process, cmp.Or(vote, abstention))
	}
	for _, hold := range reply.Spent {
		p.holdSpent(hold)
	}
	if c.pact != nil && c.pact == p.pact {
		p.renewalAnswered(c, reply)
	}
}
