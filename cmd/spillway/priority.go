package main

import (
	"context"
	"log/slog"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/node"
)

// favourFrom is the share of its cores that a process uses when joins and the collector begin to cost viewers time. Below it nothing is
// changed, since the threads that yield to the shards also yield to other programs on the same cores, and that cannot be undone.
// So the shards' time on the clock is no guide: it is highest just when other programs have the cores.
const favourFrom = 0.4

// favourShards lets an edge's media go before its handshakes, HTTP and garbage collection, once it is busy (journal/keyframe-round.md).
func favourShards(ctx context.Context, edge *node.Node, log *slog.Logger) {
	const every = 100 * time.Millisecond
	cores := float64(host.Host{}.Cores())
	for looks, used := time.Tick(every), host.ProcessTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		before := used
		used = host.ProcessTime()
		if (used-before).Seconds()/every.Seconds()/cores >= favourFrom {
			threads, _ := edge.Shards()
			if err := host.Favour(threads); err != nil {
				log.Warn("media could not be given priority over joins", "error", err)
			}
			return
		}
	}
}
