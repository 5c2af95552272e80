package admin

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/ops/usage"
)

// The nodes that keep the audience's records note in their ledger each reading that they take, so that needs no calls of its own.
// They offer each other the ledger only for the sake of older entries, which a keeper with a new disk lacks.
const saveUsageEvery, offerUsageEvery = 2 * time.Second, time.Minute

func (c *Collector) noteRound(at time.Time, round map[string][]audience.Counts) {
	for node, all := range round {
		for _, counts := range all {
			usage.Note(c.usage.Set, at.Unix(), counts.Broadcast, fleet.GivenName(node), audience.Life{Epoch: counts.Epoch, Totals: counts.Totals})
			for _, o := range counts.Inherited {
				usage.Note(c.usage.Set, at.Unix(), counts.Broadcast, o.Node, audience.Life{Epoch: o.Epoch, Totals: audience.Totals{Sessions: o.Sessions}})
			}
		}
	}
}

func (c *Collector) noteRecords(records []audience.Record) {
	for _, record := range records {
		for node, life := range record.Lives() {
			usage.Note(c.usage.Set, record.UsedAt, record.Broadcast, node, life)
		}
	}
}

// KeepUsage saves the node's ledger, and has the keepers copy what they lack of it, until the context ends.
func (c *Collector) KeepUsage(ctx context.Context) {
	for saves, offers := time.Tick(saveUsageEvery), time.Tick(offerUsageEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-saves:
			_ = c.usage.Save() // the node's report has the problem, and the next pass tries again
		case <-offers:
			c.usage.Offer(ctx, keepers(c.others.Members().Alive, leastKeepers, collectingOrigins))
		}
	}
}

// Usage returns every broadcast's, by name. It is first saved here, at the keepers and at the voters. So of two readings that name no node, the later is no lower.
// It asks the edges too, since the ledger lacks whatever one has sent since a collector last reached it.
func (c *Collector) Usage(ctx context.Context) (all []status.Usage, unreached []string, err error) {
	unreached = c.others.Gather(ctx, func([]string) (silent []string) {
		alive, origins, edges := c.others.Members().Alive, c.others.Running(fleet.Origin), c.others.Running(fleet.Edge)
		counted := make(chan map[string][]audience.Counts, 1)
		go func() { counted <- peers.Call(ctx, c.others, edges, countsCall, struct{}{}) }()
		asked := peers.Union(origins, keepers(alive, leastKeepers, 0), keepers(alive, leastKeepers, collectingOrigins), c.others.LiveVoters())
		silent = c.usage.PullAll(ctx, asked)
		round := <-counted
		c.noteRound(time.Now(), round)
		silent = append(silent, peers.Silent(edges, round)...)
		if len(asked) <= 1 && c.UsageDamaged != nil && c.UsageDamaged() { // no other node has what this one has lost
			silent = append(silent, c.others.Name)
		}
		if all = usage.Sum(c.usage.All()); len(all) == 0 {
			return silent
		}
		heard := slices.DeleteFunc(asked, func(node string) bool { return node == c.others.Name || slices.Contains(silent, node) })
		kept := c.usage.Offer(ctx, heard)
		return append(silent, slices.DeleteFunc(heard, func(node string) bool { return kept[node] })...)
	}, fleet.Origin, fleet.Edge)
	if err := c.usage.Save(); err != nil {
		return nil, nil, signal.Refuse(signal.Unavailable, "this node cannot write the usage to its disk, so ask another: %v", err)
	}
	return all, unreached, nil
}
