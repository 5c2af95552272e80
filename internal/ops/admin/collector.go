package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/usage"
)

const (
	countsCall     rpc.Method[struct{}, []audience.Counts]      = "audience-counts"
	recordsCall    rpc.Method[string, []audience.Record]        = "audience-records"
	summaryCall    rpc.Method[audience.Query, audience.Summary] = "audience-summary"
	ownRecordsCall rpc.Method[struct{}, []audience.Record]      = "audience-own-records"
	handOverCall   rpc.Method[[]audience.Record, struct{}]      = "audience-hand-over"

	// collectingOrigins is how many origins count the fleet's audience, each by itself.
	collectingOrigins = 3
	// Rounds are further apart the more they cost: 1 s for a few nodes, and 10 s for a thousand.
	shortestRound, longestRound = time.Second, 10 * time.Second
	roundPerNode, roundPerCount = 10 * time.Millisecond, 2 * time.Millisecond
	// An edge announces sessions at most once in each such part of a round, so that the origins' work stays in proportion.
	announcementsPerRound = 10
)

// Collector is a node's part in counting the fleet's audience. Every node gives its counts, and the first few origins add them up.
type Collector struct {
	// UsageDamaged, if set, reports whether the node has lost some of its ledger.
	UsageDamaged func() bool

	startedAt mono.Time
	others    peers.Peers
	register  *audience.Register
	collector audience.Collector
	usage     *replica.Offered[usage.Entry]
	active    atomic.Bool
	uncounted atomic.Pointer[[]string] // as in audience.Summary
	caughtUp  atomic.Bool
	entrusted atomic.Bool // it has records that the keepers may lack
	announced chan struct{}
	readAt    map[string]mono.Time // by node: until when Run has all that it has counted
	watched   map[string]bool      // by edge: it had viewers when it last answered Run
	unsettled []string             // the edges that the last round has added to uncounted
}

// NewCollector makes the node answer the collecting origins.
func NewCollector(others peers.Peers, register *audience.Register, ledger *replica.Set[usage.Entry]) *Collector {
	c := &Collector{startedAt: mono.Now(), others: others, register: register, readAt: map[string]mono.Time{}, announced: make(chan struct{}, 1)}
	c.usage = replica.ShareAndOffer(ledger, others, "usage", nil)
	register.Announced = func() {
		select {
		case c.announced <- struct{}{}:
		default:
		}
	}
	countsCall.Handle(others.Calls, func(context.Context, struct{}) ([]audience.Counts, error) { return register.Counts(mono.Now()), nil })
	recordsCall.Handle(others.Calls, func(_ context.Context, after string) ([]audience.Record, error) { return c.collector.Page(after), nil })
	summaryCall.Handle(others.Calls, func(_ context.Context, query audience.Query) (audience.Summary, error) { return c.Own(query), nil })
	ownRecordsCall.Handle(others.Calls, func(context.Context, struct{}) ([]audience.Record, error) {
		return register.Records(mono.Now(), time.Now()), nil
	})
	handOverCall.Handle(others.Calls, func(_ context.Context, page []audience.Record) (struct{}, error) {
		// Without an origin, it is a keeper only until others are back.
		if c.take(page); !c.isKeeper() || len(keepers(c.others.Members().Alive, 0, 1)) == 0 {
			c.entrusted.Store(true)
		}
		return struct{}{}, nil
	})
	c.serveHistory()
	return c
}

// Own returns what this node has counted, which is nothing unless it is one of the first few origins.
func (c *Collector) Own(query audience.Query) audience.Summary {
	if !c.active.Load() {
		return audience.Summary{}
	}
	summary := c.collector.Summarize(query)
	summary.Uncounted = *c.uncounted.Load()
	return summary
}

// origins returns the first few live origins, by name.
func (c *Collector) origins(count int) []string {
	return keepers(c.others.Members().Alive, 0, count)
}

// Run has an origin collect the counts whenever it is among the first few, until the context ends.
func (c *Collector) Run(ctx context.Context) {
	for pause := shortestRound; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		active := slices.Contains(c.origins(collectingOrigins), c.others.Name)
		if active {
			pause = c.takeRound(ctx)
		}
		c.active.Store(active)
	}
}

// KeepAnnouncing tells the collecting origins at once of an edge's sessions that have no backup, until the context ends.
// If the edge died before the next round, nobody else could report those.
func (c *Collector) KeepAnnouncing(ctx context.Context) {
	for calledAt := mono.Time(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.announced:
		}
		records := c.register.TakeAnnounced(time.Now())
		// An empty call opens the connections while the viewer is still in its handshake.
		if len(records) > 0 || mono.Now().Sub(calledAt) > longestRound {
			calledAt = mono.Now()
			go peers.Call(ctx, c.others, c.origins(collectingOrigins), handOverCall, records) // a silent origin holds up no later news
		}
		if len(records) > 0 {
			select {
			case <-ctx.Done():
			case <-time.After(roundTime(len(c.others.Members().Alive), 0) / announcementsPerRound):
			}
		}
	}
}

// roundTime returns the time between rounds in which so many nodes answer, with so many counts at most.
func roundTime(nodes, counts int) time.Duration {
	return min(shortestRound+time.Duration(nodes)*roundPerNode+time.Duration(counts)*roundPerCount, longestRound)
}

// takeRound asks every node for its counts, and returns the time until the next round.
func (c *Collector) takeRound(ctx context.Context) time.Duration {
	at, began := time.Now(), mono.Now()
	replies := peers.Call(ctx, c.others, c.others.Running(""), countsCall, struct{}{})
	// Which of two namesakes has the plain name changes, and differs between origins. Their epochs tell their counts apart.
	round, longest := map[string][]audience.Counts{}, 0
	for node, counts := range replies {
		name := fleet.GivenName(node)
		round[name], longest = append(round[name], counts...), max(longest, len(counts))
	}
	c.noteUncounted(replies)
	c.collector.Count(at, round)
	c.noteRound(at, round)
	c.readResting(ctx, began, slices.Sorted(maps.Keys(replies)))
	return roundTime(len(replies), longest)
}

// noteUncounted finds the edges whose viewers a round may lack: the silent ones, and those that have lost all since they last answered.
// An edge that has just stood still counts none. Each is named for one more round, in which its viewers are still changing edges.
func (c *Collector) noteUncounted(replies map[string][]audience.Counts) {
	var uncounted []string
	watched := map[string]bool{}
	for _, edge := range c.others.Running(fleet.Edge) {
		counts, answered := replies[edge]
		watched[edge] = !answered && c.watched[edge] || len(counts) > 0 && counts[0].Gauges.Viewers > 0 // the largest audience comes first
		if !answered || c.watched[edge] && !watched[edge] {
			uncounted = append(uncounted, edge)
		}
	}
	c.uncounted.Store(new(peers.Union(uncounted, c.unsettled)))
	c.watched, c.unsettled = watched, uncounted
}

// readResting asks for all the records of those nodes of a round that may have a resting broadcast which no round has seen.
func (c *Collector) readResting(ctx context.Context, roundAt mono.Time, answered []string) {
	maps.DeleteFunc(c.readAt, func(_ string, at mono.Time) bool { return mono.Now().Sub(at) > audience.RestAfter/2 })
	var unread []string
	for _, node := range answered {
		if _, read := c.readAt[node]; read {
			c.readAt[node] = roundAt
		} else {
			unread = append(unread, node)
		}
	}
	for node, records := range peers.Call(ctx, c.others, unread, ownRecordsCall, struct{}{}) {
		c.take(records)
		c.readAt[node] = roundAt
	}
}

// Count is the fleet's audience, as one origin has added it up.
type Count struct {
	Broadcasts []audience.Broadcast
	Origin     string
	Uncounted  []string // as in audience.Summary
}

// Fleet returns the count of the collector that reaches the most nodes. No peak or total is below another collector's.
func (c *Collector) Fleet(ctx context.Context, query audience.Query) (Count, error) {
	summaries := peers.Call(ctx, c.others, c.origins(collectingOrigins), summaryCall, query)
	maps.DeleteFunc(summaries, func(_ string, summary audience.Summary) bool { return summary.Answered == 0 })
	if len(summaries) == 0 {
		return Count{Broadcasts: []audience.Broadcast{}}, signal.Refuse(signal.Unavailable, "origins count the audience, and none has answered with a count")
	}
	origin := slices.MaxFunc(slices.Sorted(maps.Keys(summaries)), func(a, b string) int { return cmp.Compare(summaries[a].Answered, summaries[b].Answered) })
	best := summaries[origin]
	delete(summaries, origin)
	for _, other := range slices.Sorted(maps.Keys(summaries)) {
		best.CatchUp(summaries[other])
	}
	broadcasts := make([]audience.Broadcast, len(best.Broadcasts))
	for i, figures := range best.Broadcasts {
		broadcasts[i] = figures.Describe()
	}
	return Count{broadcasts, origin, best.Uncounted}, nil
}
