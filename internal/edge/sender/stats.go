package sender

import (
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Counts are the figures of some shards. They run from the edge's start.
type Counts struct {
	Layers    [media.MaxLayers]int // streams being sent on each layer, lowest first
	BelowBest [media.MaxLayers]int // the same, by how many better layers their senders have
	Repairs   uint64               // packets sent again
	Requests  uint64               // keyframe requests from viewers
}

// Add adds a shard's figures. Any goroutine may call it.
func (c *Counts) Add(shard *Shard) {
	c.Repairs += shard.repairs.Load()
	c.Requests += shard.requests.Load()
	for rank := range c.Layers {
		c.Layers[rank] += int(shard.layers[rank].Load())
		c.BelowBest[rank] += int(shard.belowBest[rank].Load())
	}
}

// Ticks counts those in which the shard has served a viewer. Any goroutine may call it.
func (s *Shard) Ticks() int64 { return s.ticks.Load() }

// countLayer moves a stream to another rank in the statistics; -1 is none.
func (tx *Sender) countLayer(s *stream, rank int) {
	tx.countBelowBest(s, rank)
	if rank == s.rank {
		return
	}
	if s.rank >= 0 {
		tx.shard.layers[s.rank].Add(-1)
	}
	if s.rank = rank; rank >= 0 {
		tx.shard.layers[rank].Add(1)
	}
}

// countBelowBest does the same for the count from the top. A viewer who is leaving is counted by its next edge.
func (tx *Sender) countBelowBest(s *stream, rank int) {
	var place uint8
	if rank >= 0 && !tx.health.leaving.Load() {
		place = uint8(max(len(s.frames.Layers())-rank, 1))
	}
	if place == s.place {
		return
	}
	if s.place > 0 {
		tx.shard.belowBest[s.place-1].Add(-1)
	}
	if s.place = place; place > 0 {
		tx.shard.belowBest[place-1].Add(1)
	}
}

// recentFor is how long a time counts. An edge that has filled gets no new ones to displace it.
const recentFor = 5 * time.Minute

// recentTimes keeps the latest thousand of some duration.
type recentTimes struct {
	mu    sync.Mutex
	ring  [1000]time.Duration
	at    [1000]mono.Time
	count int
}

func (r *recentTimes) add(now mono.Time, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ring[r.count%len(r.ring)], r.at[r.count%len(r.ring)] = d, now
	r.count++
}

func (r *recentTimes) percentiles(now mono.Time) (p50, p99 time.Duration) {
	var times []time.Duration
	r.mu.Lock()
	for i, d := range r.ring[:min(r.count, len(r.ring))] {
		if now.Sub(r.at[i]) < recentFor {
			times = append(times, d)
		}
	}
	r.mu.Unlock()
	if len(times) == 0 {
		return 0, 0
	}
	slices.Sort(times)
	return times[len(times)/2], times[len(times)*99/100]
}
