package frontdoor

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// All doors together make a call a second for so much of an edge's stated path. The calls then take about 4% of it.
	packetsPerCall, mbitPerCall = 100, 0.125
	// These bound one door's calls a second to one node. The most is about a tenth of a core there.
	leastCalls, mostCalls = 10, 2000
	// callBurst is how many may go at once, such as a browser's candidates. One session may have no more under way at a node.
	callBurst = 8
	// untaggedCalls a second may be about sessions whose IDs lack the fleet's tag. Those are made up, or older than every secret in use.
	untaggedCalls, untaggedBurst = 1000, 200
)

var errTooManyCalls = signal.Refuse(signal.RateLimited, "too many requests about sessions are waiting for their edge")

// sessionPace keeps requests about sessions from taking an edge's path or processor (journal/one-wait.md).
// A flood cannot starve real sessions: made-up ones get only what is spare, and each real one has few places.
type sessionPace struct {
	untagged *rate.Limiter

	mu       sync.Mutex
	view     *fleet.View // that the limiters were made for
	byNode   map[string]*rate.Limiter
	underWay map[heldSession]int
}

// heldSession is a session, and a node that may hold it.
type heldSession struct{ node, id string }

func newSessionPace() *sessionPace {
	return &sessionPace{untagged: rate.NewLimiter(untaggedCalls, untaggedBurst), underWay: map[heldSession]int{}}
}

// await waits until a call may be made. Unless it returns an error, the caller must call leave after the call.
func (p *sessionPace) await(ctx context.Context, view *fleet.View, session heldSession, tagged bool) (leave func(), err error) {
	limiter := p.enter(view, session)
	if limiter == nil {
		return nil, errTooManyCalls
	}
	leave = func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.underWay[session]--; p.underWay[session] == 0 {
			delete(p.underWay, session)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if tagged && limiter.Wait(ctx) == nil || !tagged && p.untagged.Allow() && limiter.Allow() {
		return leave, nil
	}
	leave()
	return nil, errTooManyCalls
}

// enter counts a call and returns its node's limiter, or nil if the session has too many under way.
func (p *sessionPace) enter(view *fleet.View, session heldSession) *rate.Limiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.underWay[session] == callBurst {
		return nil
	}
	if p.underWay[session]++; view != p.view {
		p.view, p.byNode = view, map[string]*rate.Limiter{}
	}
	member, _ := view.Find(session.node) // all unknown names share one limiter
	if p.byNode[member.Name] == nil {
		calls := callRate(member.Size, len(view.WithRole(fleet.Door)))
		p.byNode[member.Name] = rate.NewLimiter(rate.Limit(calls), max(callBurst, int(calls/10)))
	}
	return p.byNode[member.Name]
}

// callRate returns one door's calls a second to an edge. In a fleet with no doors apart, requests reach an edge's path anyway.
func callRate(edge fleet.Size, doors int) float64 {
	if doors == 0 {
		return mostCalls
	}
	all := min(cmp.Or(float64(edge.Packets)/packetsPerCall, math.Inf(1)), cmp.Or(float64(edge.Mbit)/mbitPerCall, math.Inf(1)))
	return min(max(all/float64(doors), leastCalls), mostCalls)
}
