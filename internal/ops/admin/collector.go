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
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

const (
	countsCall  rpc.Method[struct{}, []audience.Counts]      = "audience-counts"
	recordsCall rpc.Method[string, []audience.Record]        = "audience-records"
	summaryCall rpc.Method[audience.Query, audience.Summary] = "audience-summary"

	// collectingOrigins is how many origins count the fleet's audience, each by itself.
	collectingOrigins = 3
	// Rounds are further apart the more they cost: 1 s for a few nodes, and 10 s for a thousand.
	shortestRound, longestRound = time.Second, 10 * time.Second
	roundPerNode, roundPerCount = 10 * time.Millisecond, 2 * time.Millisecond
	// mergeInterval is how often a collector fetches what the others have counted, in case it has missed a node that has since died.
	mergeInterval = time.Minute
)

// Collector is a node's part in counting the fleet's audience. Every node gives its counts, and the first few origins add them up.
type Collector struct {
	others    peers.Peers
	register  *audience.Register
	collector audience.Collector
	active    atomic.Bool
	mergedAt  map[string]mono.Time // by origin
}

// NewCollector makes the node answer the collecting origins.
func NewCollector(others peers.Peers, register *audience.Register) *Collector {
	c := &Collector{others: others, register: register, mergedAt: map[string]mono.Time{}}
	countsCall.Handle(others.Calls, func(context.Context, struct{}) ([]audience.Counts, error) { return register.Counts(mono.Now()), nil })
	recordsCall.Handle(others.Calls, func(_ context.Context, after string) ([]audience.Record, error) { return c.collector.Page(after), nil })
	summaryCall.Handle(others.Calls, func(_ context.Context, query audience.Query) (audience.Summary, error) { return c.Own(query), nil })
	return c
}

// Own returns what this node has counted, which is nothing unless it is one of the first few origins.
func (c *Collector) Own(query audience.Query) audience.Summary {
	if !c.active.Load() {
		return audience.Summary{}
	}
	return c.collector.Summarize(query)
}

// origins returns the first few live origins, by name.
func (c *Collector) origins(count int) []string {
	var origins []string
	for _, member := range c.others.Members().Alive {
		if member.Has(fleet.Origin) {
			origins = append(origins, member.Name)
		}
	}
	return origins[:min(len(origins), count)]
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
			c.merge(ctx)
			pause = c.takeRound(ctx)
		}
		c.active.Store(active)
	}
}

// takeRound asks every node for its counts, and returns the time until the next round.
func (c *Collector) takeRound(ctx context.Context) time.Duration {
	at, round := time.Now(), peers.Call(ctx, c.others, c.others.Running(""), countsCall, struct{}{})
	c.collector.Count(at, round)
	longest := 0
	for _, counts := range round {
		longest = max(longest, len(counts))
	}
	return min(shortestRound+time.Duration(len(round))*roundPerNode+time.Duration(longest)*roundPerCount, longestRound)
}

// merge fetches the other collectors' records, and those of the origin whose place this one may have taken.
func (c *Collector) merge(ctx context.Context) {
	for _, origin := range c.origins(collectingOrigins + 1) {
		if at, merged := c.mergedAt[origin]; origin == c.others.Name || merged && mono.Now().Sub(at) < mergeInterval {
			continue
		}
		for after := ""; ; {
			page, answered := peers.Call(ctx, c.others, []string{origin}, recordsCall, after)[origin]
			if answered {
				c.mergedAt[origin] = mono.Now()
			}
			if len(page) == 0 {
				break
			}
			c.collector.Merge(page)
			after = page[len(page)-1].Broadcast
		}
	}
}

// Fleet returns the figures of the collector that reaches the most nodes, and its name.
func (c *Collector) Fleet(ctx context.Context, query audience.Query) (broadcasts []audience.Broadcast, origin string, err error) {
	summaries := peers.Call(ctx, c.others, c.origins(collectingOrigins), summaryCall, query)
	maps.DeleteFunc(summaries, func(_ string, summary audience.Summary) bool { return summary.Answered == 0 })
	if len(summaries) == 0 {
		return []audience.Broadcast{}, "", signal.Refuse(signal.Unavailable, "origins count the audience, and none has answered with a count")
	}
	origin = slices.MaxFunc(slices.Sorted(maps.Keys(summaries)), func(a, b string) int { return cmp.Compare(summaries[a].Answered, summaries[b].Answered) })
	broadcasts = make([]audience.Broadcast, len(summaries[origin].Broadcasts))
	for i, figures := range summaries[origin].Broadcasts {
		broadcasts[i] = figures.Describe()
	}
	return broadcasts, origin, nil
}
