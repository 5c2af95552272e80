package placement

import (
	"context"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/stack"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// patience is how much longer than the hedge a node may take before the search goes
	// on as if it were dead. Together they are under the second that a pause may cost a join.
	patience = 450 * time.Millisecond
	// farPatience is the same for a node of another zone. A first call takes three round trips, of up to 600 ms.
	farPatience = 1700 * time.Millisecond
	// giveUpAfter leaves a client time to hear the reason within the 3 s that it is promised.
	giveUpAfter = 2500 * time.Millisecond
	// After lateOffer, too little of that is left for a session that fails to connect, and another offer.
	lateOffer = 700 * time.Millisecond
	// An edge that measures its path gains room from moment to moment. A mover comes back for it after moversTurn, and so before the newcomers.
	moversTurn = 400 * time.Millisecond
	// maxPolled covers a small fleet whole. In a large one the tree's hints lead to the last free seats.
	maxPolled = 24
	// notLiveOpinions is how many nodes must say so: one alone may have just lost its feed.
	notLiveOpinions = 2
)

// search is the placing of one offer.
type search struct {
	pool       *Pool
	offer      Offer
	hedgeAfter time.Duration
	creditBy   mono.Time       // until when it waits for credit
	candidates []Candidate     // not yet asked
	left       Candidate       // the node to avoid
	shunned    []string        // the nodes that this client has just failed to reach, if others fail to as well
	far        map[string]bool // the candidates in other zones
	own        string          // the door's own node, if it is a candidate

	asked    map[string]bool
	waiting  map[string]mono.Time // when each unanswered node was asked
	outcomes chan outcome
	over     chan struct{} // closed when nobody reads outcomes any more

	resampled bool
	unpolled  int             // how many nodes are beyond those that it polls
	polled    []string        // the nodes of that sample that were asked for their load
	polling   <-chan struct{} // not nil while a fresh sample is being taken

	refusal    *signal.Refusal // the most telling so far
	notLive    int
	busy       bool            // the last node to refuse had a trouble of its own
	missedRoom *signal.Refusal // the word of such a node that may have room
}

type outcome struct {
	node      string
	candidate Candidate
	reply     Reply
	err       error
}

// shun leaves out the nodes that neither this client nor others can reach. A seat there would bring no picture and no reason.
// A mover may go back once, since its edge may only have stood still. Any other client has just failed to connect there.
// Only a viewer can show that such a node is reached again, so each may try anew after a while.
func (s *search) shun() {
	if s.offer.MayRetry {
		return
	}
	failed := s.offer.Doubts
	if !s.offer.Moved && s.offer.Avoid != "" {
		failed = append(slices.Clip(failed), s.offer.Avoid)
	}
	for _, name := range failed {
		if s.pool.ledger.hasDoubtedRoom(mono.Now(), find(s.candidates, name), &s.offer) {
			s.shunned = append(s.shunned, name)
		}
	}
}

func (s *search) run(ctx context.Context) (string, Reply, error) {
	defer close(s.over)
	hedge := time.NewTimer(s.hedgeAfter)
	defer hedge.Stop()
	for ctx.Err() == nil && s.advance(mono.Now()) {
		hedge.Reset(s.hedgeAfter)
		select {
		case o := <-s.outcomes:
			if o.err == nil {
				return o.node, o.reply, nil
			}
			if final := s.refused(o); final {
				return "", Reply{}, s.refusal
			}
		case <-s.polling:
			s.polling = nil
		case <-hedge.C:
		case <-ctx.Done():
		}
	}
	return "", Reply{}, s.reason()
}

// reason returns what to tell a client for whom no node was found.
func (s *search) reason() error {
	isFull := s.refusal != nil && s.refusal.Reason == signal.Full
	noRoom := isFull || isClosed(s.refusal) // which one node cannot say for another
	if noRoom && s.missedRoom != nil {
		return s.missedRoom
	}
	if _, prospect := s.choose(mono.Now()); noRoom && (prospect.hopeful() || s.awaitsTheLiving()) {
		return errBusy // the search was cut short
	}
	if isFull && s.offer.Moved && s.refusal.Limit == signal.Estimate {
		soon := *s.refusal
		soon.Turn = moversTurn
		return &soon
	}
	if isFull && len(s.shunned) > 0 {
		return signal.Refuse(signal.Unavailable, "viewers cannot reach the edges that have room")
	}
	if s.refusal == nil || s.refusal.Reason != signal.NotLive {
		tried := slices.AppendSeq(append(s.polled, s.offer.Avoid), maps.Keys(s.asked))
		better := func(load signal.Load) bool {
			return s.pool.ledger.fits(load, &s.offer) || !load.Closed && s.heardOnlyOfClosedNodes()
		}
		if refusal := s.pool.outOfReach(tried, better, isFull); refusal != nil {
			return refusal
		}
	}
	if s.refusal == nil {
		return signal.Refuse(signal.Unavailable, "no %s can be reached", s.pool.config.Role)
	}
	if isFull { // which is true of the fleet only if it is true of every node
		if limit := s.pool.ledger.shortage(mono.Now(), s.candidates); outweighs(limit, s.refusal.Limit) && !s.refusal.Reserved {
			return signal.RefuseFull(limit, "the edges that have free seats can carry no more")
		}
	}
	return s.refusal
}

// advance takes the next step, and reports whether there is anything left to wait for.
func (s *search) advance(now mono.Time) bool {
	if s.inQueue(now) || s.awaitsHome(now) {
		return true
	}
	if prefer := s.offer.Prefer; prefer != "" && prefer != s.offer.Avoid && !slices.Contains(s.offer.Doubts, prefer) && !s.asked[prefer] {
		s.ask(now, prefer)
		return true
	}
	best, prospect := s.choose(now)
	if isQueued(s.refusal) && !prospect.hopeful() {
		best, prospect = "", silent // only the node that the client has left could change the answer
	} else if prospect > spent && !s.resampled {
		// Hints are a moment old, so nobody is turned away on them.
		s.resampled, s.candidates = true, withHomes(s.pool.config.Candidates(), s.offer.Homes)
		s.unpolled = s.pool.config.Count() - len(s.candidates)
		if best, prospect = s.choose(now); len(s.candidates) > 0 {
			s.unpolled += max(len(s.candidates)-maxPolled, 0)
			s.polled = s.pool.ledger.stale(now, s.candidates[:min(len(s.candidates), maxPolled)])
			s.polling = s.pool.probeAll(s.polled)
		}
	}
	switch {
	case prospect.hopeful() && (len(s.waiting) > 0 || s.busy) && !s.pool.repeats.Allow():
		return len(s.waiting) > 0
	case prospect <= spent:
		s.ask(now, best)
	case s.polling != nil, s.expectsAnswer(now):
	case s.offer.Avoid != "" && !s.asked[s.offer.Avoid] && s.mayGoBack(now, best == ""):
		s.ask(now, s.offer.Avoid)
	case s.refusal == nil && best != "", prospect == full && s.heardOnlyOfClosedNodes():
		s.creditBy = now
		s.ask(now, best) // for the true reason, which only the node knows
	default:
		return len(s.waiting) > 0 && s.refusal == nil || s.pool.ledger.mayOnlyBeSlow(now, s.pool.config.Candidates(), &s.offer)
	}
	return true
}

// mayGoBack reports whether to ask the node that the client has left, given whether it is the last one to ask.
func (s *search) mayGoBack(now mono.Time, last bool) bool {
	return last && s.refusal == nil || !slices.Contains(s.shunned, s.offer.Avoid) && !s.pool.ledger.seemsDead(now, s.left)
}

// heardOnlyOfClosedNodes reports whether the refusal in hand is true of a node, and perhaps not of the fleet.
func (s *search) heardOnlyOfClosedNodes() bool {
	return !s.busy && isClosed(s.refusal)
}

func isQueued(refusal *signal.Refusal) bool { return refusal != nil && refusal.Reason == signal.Queued }

func isClosed(refusal *signal.Refusal) bool {
	return refusal != nil && (refusal.Reason == signal.Unfed || refusal.Reason == signal.Draining)
}

// inQueue reports whether the offer is with a node that is only busy: the door's own, or one that answers others.
func (s *search) inQueue(now mono.Time) bool {
	for node, askedAt := range s.waiting {
		if node == s.own || s.pool.ledger.heardSince(node, max(askedAt, now.Add(-s.hedgeAfter))) {
			return true
		}
	}
	return false
}

// awaitsHome reports whether the offer is on its way to a distant edge that has invited it. A nearer one would be quicker, and keep the viewer from its zone.
func (s *search) awaitsHome(now mono.Time) bool {
	for node, askedAt := range s.waiting {
		if now.Sub(askedAt) < s.overdueAfter(node) && s.invitesFromAfar(node) {
			return true
		}
	}
	return false
}

func (s *search) invitesFromAfar(node string) bool {
	return s.far[node] && slices.ContainsFunc(s.offer.Towards, func(c Candidate) bool { return c.Name == node })
}

// overdueAfter returns how long a node may take before it counts as silent.
func (s *search) overdueAfter(node string) time.Duration {
	if s.invitesFromAfar(node) {
		return s.hedgeAfter + patience
	}
	return s.hedgeAfter
}

// awaitsTheLiving reports whether the offer is still with the door's own node, or with one that has missed no call or answered some since it was asked.
func (s *search) awaitsTheLiving() bool {
	for node, askedAt := range s.waiting {
		if node == s.own || !s.pool.ledger.isSilent(mono.Now(), node) || s.pool.ledger.heardSince(node, askedAt) {
			return true
		}
	}
	return false
}

// shunInHaste leaves out every node that viewers fail to reach, once a newcomer has waited for another's refusal.
// It has no time left to fail there and still hear a reason. Offers that have just come find out when such a node is reached again.
func (s *search) shunInHaste(now mono.Time) {
	if s.offer.Moved || s.refusal == nil || now.Sub(s.offer.Came) < lateOffer {
		return
	}
	for _, c := range s.candidates {
		if s.pool.ledger.hasDoubtedRoom(now, c, &s.offer) && !slices.Contains(s.shunned, c.Name) {
			s.shunned = append(s.shunned, c.Name)
		}
	}
}

func (s *search) choose(now mono.Time) (string, prospect) {
	s.shunInHaste(now)
	s.candidates = slices.DeleteFunc(s.candidates, func(c Candidate) bool {
		return s.asked[c.Name] || c.Name == s.offer.Avoid || slices.Contains(s.shunned, c.Name)
	})
	for i := 0; len(s.asked) >= homeTries && i < len(s.candidates); i++ {
		s.candidates[i].Rank = affinity.Elsewhere
	}
	return s.pool.ledger.choose(now, s.candidates, &s.offer, now >= s.creditBy)
}

func (s *search) expectsAnswer(now mono.Time) bool {
	for node, askedAt := range s.waiting {
		wait := patience + s.pool.ledger.distance(now, node)
		if s.far[node] && s.heardOnlyOfClosedNodes() { // that refusal helps nobody, and the connection may be cold
			wait = max(wait, farPatience)
		}
		if now.Sub(askedAt) < s.hedgeAfter+wait {
			return true
		}
	}
	return false
}

// ask makes the offer to a node. The call outlives the search: if it were
// cancelled, a grant that was already on its way would keep its seat.
func (s *search) ask(now mono.Time, node string) {
	s.asked[node], s.waiting[node] = true, now
	s.pool.ledger.offered(now, node)
	creditBy, candidate := s.creditBy, find(s.candidates, node)
	go func() {
		stack.Reserve()
		reply, err := s.call(node, creditBy)
		s.pool.ledger.settled(mono.Now(), node)
		select {
		case s.outcomes <- outcome{node, candidate, reply, err}:
		case <-s.over:
			if err == nil {
				s.offer.Undo(node, reply.Grant.Session)
			}
		}
	}()
}

// call sends the offer once the door has credit for it, or returns the door's own answer.
func (s *search) call(node string, creditBy mono.Time) (Reply, error) {
	ledger := &s.pool.ledger
	if err := ledger.awaitTurn(node, &s.offer, creditBy, s.over); err != nil {
		return Reply{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), giveUpAfter)
	defer cancel()
	sentAt := mono.Now()
	late := time.AfterFunc(s.overdueAfter(node), func() { ledger.missed(mono.Now(), node, sentAt) })
	s.watchHome(ctx, node)
	reply, err := s.offer.Ask(ctx, node)
	late.Stop()
	if s.pool.hasAnswered(node, err) {
		s.pool.replyTime.replied(mono.Now().Sub(sentAt))
	}
	ledger.answered(node, &s.offer, reply, err)
	return reply, err
}

// byWeight lists the reasons for which another node is tried, the least telling first.
var byWeight = []signal.Reason{signal.Unavailable, signal.Draining, signal.Unfed, signal.Full, signal.Busy, signal.Queued, signal.NotLive}

// outweighs reports whether one edge's limit says more about the fleet than another's. A fleet is not out
// of seats while an edge has some free, and is not known to be full while an edge is measuring.
func outweighs(limit, other signal.Limit) bool {
	return limit != "" && other != "" && (other == signal.Seats || limit == signal.Estimate)
}

// reconsider lets the offer go back to a node that may soon have room. It then waits in line there, unless another node is a better choice.
func (s *search) reconsider(node Candidate) {
	delete(s.asked, node.Name)
	if !slices.ContainsFunc(s.candidates, func(c Candidate) bool { return c.Name == node.Name }) {
		s.candidates = append(s.candidates, node)
	}
}

// refused notes a failed call, and reports whether every other node would say the same.
func (s *search) refused(o outcome) (final bool) {
	delete(s.waiting, o.node)
	if !signal.IsRefusal(o.err) {
		return false
	}
	refusal := signal.AsRefusal(o.err)
	if refusal.Hold.Places > 0 && mono.Now() < s.offer.deadline() {
		s.reconsider(o.candidate)
		return false
	}
	s.busy = refusal.Reason == signal.Unavailable || refusal.Reason == signal.Busy
	if s.busy && (o.reply.Load == signal.Load{} || s.pool.ledger.fits(o.reply.Load, &s.offer)) {
		s.missedRoom = refusal
	}
	weight := slices.Index(byWeight, refusal.Reason)
	if weight < 0 || s.refusal == nil || weight > slices.Index(byWeight, s.refusal.Reason) ||
		outweighs(refusal.Limit, s.refusal.Limit) && !s.refusal.Reserved || refusal.Reserved && s.refusal.Reason == signal.Full {
		s.refusal = refusal
	}
	if refusal.Reason == signal.NotLive {
		s.notLive++
	}
	return weight < 0 || s.notLive == notLiveOpinions
}
