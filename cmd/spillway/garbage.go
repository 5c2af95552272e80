package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/node"
)

const (
	// garbagePercent is how far the heap may grow between collections. Go's 100 doubles what each
	// viewer holds, to save collections that are rare anyway: sending makes no garbage.
	garbagePercent = 50
	// Joins do, and in a rush of movers the collector would run without a pause and take a fifth of the time.
	// So the heap may grow by rushPercent until the rush is over.
	rushPercent = 300
	// Newcomers are not worth more memory than a full edge takes, since they can be refused. Their
	// garbage may lie where the viewers of the empty seats will, each of which holds about viewerHeap.
	viewerHeap = 24 << 10
	// A collection takes 40 ms of a core, which shards that are busier than busyShards need two rounds to make up for. The feed alone starts one
	// every 4 s on a small edge. So until busyLasts later, the heap may grow by busyGarbage at least (journal/keyframe-round.md).
	busyShards, busyLasts, busyGarbage = 0.7, time.Minute, 128 << 20

	// It is a rush if rushJoins for each core, or mostJoins in all, come within rushLooks, which take half a second.
	// Their handshakes are done within rushLasts.
	lookEvery, rushLooks = 50 * time.Millisecond, 10
	rushJoins, mostJoins = 50, 300
	rushLasts            = 3 * time.Second
)

// rushWatch tells a rush from a count of viewers, read every lookEvery.
type rushWatch struct {
	cores  int
	counts [rushLooks]int // a ring of the latest
	looks  int
	left   time.Duration // of the rush
}

// rushing takes the next reading.
func (w *rushWatch) rushing(count int) bool {
	if w.left -= lookEvery; count-slices.Min(w.counts[:]) >= min(rushJoins*w.cores, mostJoins) {
		w.left = rushLasts
	}
	w.counts[w.looks%rushLooks], w.looks = count, w.looks+1
	return w.left > 0
}

// fillingPercent lets a heap of so many live bytes grow to what it will once the empty seats are taken.
func fillingPercent(live, emptySeats int) int {
	return growthPercent(live, (live*garbagePercent+(100+garbagePercent)*max(emptySeats, 0)*viewerHeap)/100)
}

// growthPercent lets a heap grow by about so many bytes. It moves in steps, because each change stops the world.
func growthPercent(live, growth int) int {
	const step = 25
	return min(max(100*growth/max(live, 1)/step*step, garbagePercent), rushPercent)
}

func liveHeap() int {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// steerCollector sets the collector's pace until the context ends.
func steerCollector(ctx context.Context, edge *node.Node) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	seats, cores := edge.Seats(), host.Host{}.Cores()
	moving, filling := rushWatch{cores: cores}, rushWatch{cores: cores}
	var busyAt time.Time
	for set := 0; ; {
		viewers, movers := edge.Audience()
		percent := garbagePercent
		if filling.rushing(viewers) {
			percent = fillingPercent(liveHeap(), seats-viewers)
		}
		if _, busy := edge.Shards(); busy >= busyShards {
			busyAt = time.Now()
		}
		if time.Since(busyAt) < busyLasts {
			percent = max(percent, growthPercent(liveHeap(), busyGarbage))
		}
		if moving.rushing(movers) {
			percent = rushPercent
		}
		if percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
