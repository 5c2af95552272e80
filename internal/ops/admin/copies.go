package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/ops/audience"
)

// This file sees to it that no node has the only copy of a count for long, and that none leaves with one.

const (
	// A collector fetches another's records as often as about 30 kB/s allows: in every round for a few broadcasts, and at least once a minute.
	mergePerWeight, longestMergeInterval = 5 * time.Millisecond, time.Minute
	// catchUpPoll is how often an origin that has just started looks for others to copy from.
	catchUpPoll = 20 * time.Millisecond
	// leastKeepers is how many nodes keep the records, also in a fleet with fewer origins.
	leastKeepers = 2
)

// keepers returns those of some members that keep the fleet's records: the first few origins, and then other nodes if these are fewer than least.
// Where least is leastKeepers and all of those share a zone, it adds the first member of another.
func keepers(members []fleet.Member, least, most int) (names []string) {
	zones := map[string]bool{}
	add := func(member fleet.Member) { names, zones[member.Zone] = append(names, member.Name), true }
	for _, member := range members {
		if member.Has(fleet.Origin) && len(names) < most {
			add(member)
		}
	}
	for _, member := range members {
		if !member.Has(fleet.Origin) && len(names) < least {
			add(member)
		}
	}
	for _, member := range members {
		if least >= leastKeepers && len(zones) == 1 && !zones[member.Zone] {
			add(member)
		}
	}
	return names
}

func (c *Collector) isKeeper() bool {
	return slices.Contains(keepers(c.others.Members().Alive, leastKeepers, collectingOrigins), c.others.Name)
}

// CaughtUp reports whether the origin has copied the records of the others that answer, since it started.
func (c *Collector) CaughtUp() bool { return c.caughtUp.Load() }

// KeepMerging has a node fetch the other keepers' records whenever it is one of them, until the context ends.
// They may have counted a node that this one has missed. Joined reports whether the node knows who they are.
func (c *Collector) KeepMerging(ctx context.Context, joined func() bool) {
	var dueAt map[string]mono.Time
	for pause := catchUpPoll; ; {
		knowsAll := joined()
		if c.isKeeper() {
			dueAt = c.merge(ctx, dueAt)
		}
		if c.passOn(ctx); knowsAll {
			c.caughtUp.Store(true)
			pause = shortestRound
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// merge fetches from the other keepers, and from the origin whose place this one may have taken, if they are due. It returns when each is due next.
func (c *Collector) merge(ctx context.Context, dueAt map[string]mono.Time) map[string]mono.Time {
	var mu sync.Mutex
	var fetches sync.WaitGroup
	next := map[string]mono.Time{}
	for _, keeper := range keepers(c.others.Members().Alive, leastKeepers, collectingOrigins+1) {
		fetches.Go(func() {
			at := dueAt[keeper]
			if now := mono.Now(); keeper != c.others.Name && now >= at {
				at = now.Add(c.fetch(ctx, keeper))
			}
			mu.Lock()
			defer mu.Unlock()
			next[keeper] = at
		})
	}
	fetches.Wait()
	return next
}

// fetch merges a keeper's records, and returns how long to leave it alone.
func (c *Collector) fetch(ctx context.Context, keeper string) (rest time.Duration) {
	for after := ""; ; {
		page, answered := peers.Call(ctx, c.others, []string{keeper}, recordsCall, after)[keeper]
		if !answered {
			return 0
		}
		if len(page) == 0 {
			return min(rest, longestMergeInterval)
		}
		c.take(page)
		for _, record := range page {
			after, rest = record.Broadcast, rest+time.Duration(record.Weight())*mergePerWeight
		}
	}
}

func (c *Collector) take(records []audience.Record) {
	c.collector.Merge(time.Now(), records)
	c.noteRecords(records)
}

// HandOver gives the keepers that stay all that this node has counted and collected. It fails if there are some, and none has taken it.
// Two get it where there are two, since the only origin may die before the next keeper has copied from it.
func (c *Collector) HandOver(ctx context.Context) error {
	staying := slices.DeleteFunc(slices.Clone(c.others.Members().Alive), func(m fleet.Member) bool { return m.Drained || m.Name == c.others.Name })
	heirs := keepers(staying, leastKeepers, collectingOrigins)
	c.register.Observe(mono.Now())
	c.take(c.register.Records(mono.Now(), time.Now()))
	if len(heirs) == 0 {
		return nil
	}
	err := c.bequeath(ctx, heirs)
	if err != nil { // this node may have the last copy
		others := slices.DeleteFunc(staying, func(m fleet.Member) bool { return slices.Contains(heirs, m.Name) })
		if trustees := keepers(others, 1, collectingOrigins); len(trustees) > 0 {
			err = c.bequeath(ctx, trustees)
		}
	}
	return err
}

// bequeath fails unless one of some nodes has taken the records, and one has saved the usage.
func (c *Collector) bequeath(ctx context.Context, heirs []string) error {
	var kept map[string]bool
	var usage sync.WaitGroup
	usage.Go(func() { kept = c.usage.Offer(ctx, heirs) })
	takers := c.give(ctx, heirs)
	if usage.Wait(); len(takers) == 0 {
		return errors.New("no node that keeps the audience's counts has answered")
	}
	if c.handOverStays(ctx, takers); !c.usage.Empty() && !slices.Contains(slices.Collect(maps.Values(kept)), true) {
		return errors.New("no other node has saved the usage")
	}
	return nil
}

// give sends some nodes all the records, and returns those that have taken them.
func (c *Collector) give(ctx context.Context, nodes []string) []string {
	for page := c.collector.Page(""); len(page) > 0 && len(nodes) > 0; page = c.collector.Page(page[len(page)-1].Broadcast) {
		nodes = slices.Sorted(maps.Keys(peers.Call(ctx, c.others, nodes, handOverCall, page)))
	}
	return nodes
}

// passOn gives the keepers what a draining node has entrusted to this one, until they have all taken it and one is an origin.
// They would not ask for it, since this node need not be a keeper.
func (c *Collector) passOn(ctx context.Context) {
	if len(c.origins(1)) == 0 || !c.entrusted.Swap(false) {
		return
	}
	if all := keepers(c.others.Members().Alive, leastKeepers, collectingOrigins); len(c.give(ctx, all)) < len(all) {
		c.entrusted.Store(true)
	}
}
