package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/hugepages"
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
	// On a nearly full core, each collection makes frames late, and so does the first touch of a page. A crowd and a neighbour's death
	// can fill shards that are busier than busyShards. So until busyLasts later their heap may grow to busyHeap, and is backed in advance.
	// A heap of over smallHeap grows further anyway, so large edges take no more memory for this (journal/rare-collections.md).
	busyShards, busyLasts, busyHeap = 0.25, time.Minute, 224 << 20
	smallHeap                       = busyHeap * 100 / (100 + garbagePercent)
	// The beats of many streams make garbage all the time, as do a front door's offers, and a small heap would be collected
	// up to ten times a second. So the heap of such a node may grow by steadyGarbage.
	steadyGarbage = 48 << 20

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

func leastRush(cores int) int { return min(rushJoins*cores, mostJoins) }

// rushing takes the next reading.
func (w *rushWatch) rushing(count int) bool {
	if w.left -= lookEvery; count-slices.Min(w.counts[:]) >= leastRush(w.cores) {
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

// reservePercent lets a busy edge's heap of so many live bytes grow towards busyHeap.
func reservePercent(live int) int { return growthPercent(live, busyHeap-live) }

// needsReserve reports whether an edge is busy, and has so many viewers that a quarter more would be a rush.
// With fewer, it is a flood or another program that keeps its shards busy, and neither may cost it memory.
func needsReserve(busy float64, viewers, cores int) bool {
	return busy >= busyShards && viewers/4 >= leastRush(cores)
}

// keepsReserve reports whether a heap of so many live bytes is kept ready for a rush.
func keepsReserve(live int, sinceBusy time.Duration) bool {
	return sinceBusy < busyLasts && live < smallHeap
}

// rushHeap returns how far a busy edge's heap of so many live bytes will grow once a quarter more viewers have come, up to busyHeap.
func rushHeap(live int) int {
	live += live / 4
	return min(live/100*(100+rushPercent), busyHeap)
}

func sumMetrics(names ...string) (sum int) {
	for _, name := range names {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		sum += int(sample[0].Value.Uint64())
	}
	return sum
}

// steerCollector sets the collector's pace until the context ends.
func steerCollector(ctx context.Context, edge *node.Node, heap *hugepages.Heap) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	seats, cores := edge.Seats(), host.Host{}.Cores()
	moving, filling := rushWatch{cores: cores}, rushWatch{cores: cores}
	var busyAt time.Time
	for set := 0; ; {
		viewers, movers := edge.Audience()
		newcomersRush, moversRush := filling.rushing(viewers), moving.rushing(movers)
		if _, busy := edge.Shards(); needsReserve(busy, viewers, cores) {
			busyAt = time.Now()
		}
		percent, live := garbagePercent, sumMetrics("/gc/heap/live:bytes")
		switch {
		case keepsReserve(live, time.Since(busyAt)):
			percent = reservePercent(live)
			if !edge.JoinsWait() {
				heap.Back(rushHeap(live) + sumMetrics("/memory/classes/heap/unused:bytes", "/memory/classes/heap/stacks:bytes"))
			}
		case moversRush:
			percent = rushPercent
		case newcomersRush:
			percent = fillingPercent(live, seats-viewers)
		}
		if edge.HasManyStreams() || edge.OnlyDoor() {
			percent = max(percent, growthPercent(live, steadyGarbage))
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
