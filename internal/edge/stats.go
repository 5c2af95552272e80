package edge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
)

// shardState is what the viewers of one shard share. Nobody else writes it, so its counters are never contended.
type shardState struct {
	batch   egress.Batch
	menu    menu
	reports []byte

	repairDebt repairBudget // never above zero

	feedback overload.Feedback
	ticks    atomic.Int64 // in which a viewer was served

	repairs, requests atomic.Uint64
	layers, belowBest [media.MaxLayers]atomic.Int64
}

// Stats describe an edge's audience. Counts run from its start.
type Stats struct {
	Viewers, Seats     int
	Layers             [media.MaxLayers]int // streams being sent on each layer, lowest first
	BelowBest          [media.MaxLayers]int // the same, by how many better layers their senders have
	Leaving            int                  // viewers who have been told to open a session at another edge beside this one
	Repairs            uint64               // packets sent again
	Requests           uint64               // keyframe requests from viewers
	Lowered            int                  // viewers who get less than they asked for, for want of capacity
	Path               overload.Rate        // that sending is held to; infinite where there is no limit
	Frozen, TooThin    int                  // viewers whose main picture stands still; whose link has no room for the lowest layers
	Shed, HandedOver   int                  // viewers
	MostViewers        int                  // beyond which even movers are refused, if they are like those that it has
	Lowest, MoversPath overload.Rate        // what the viewers would take of the path on their lowest layers; how much of it movers may fill
	Unconnected        int                  // sessions in a row that have lately failed to connect; zero if they are few
	// From an offer to the first frame of its main picture leaving, over the latest joins.
	FirstFrameP50, FirstFrameP99 time.Duration
}

// Stats returns the edge's figures.
func (e *Edge) Stats() Stats {
	d := e.control.decided()
	stats := Stats{Viewers: e.roster.len(), Seats: e.seats, Lowered: d.Lowered, Path: d.Path}
	stats.Shed, stats.HandedOver = int(e.control.shed.Load()), int(e.control.handedOver.Load())
	stats.Frozen, stats.TooThin, stats.Leaving = e.troubled(mono.Now())
	stats.MostViewers, stats.MoversPath = d.Movers.Viewers, d.MoversPath
	e.roster.each(func(v *viewer) {
		if v.seating.seated.Load() {
			stats.Lowest = stats.Lowest.Plus(v.demand.sample().Demand[overload.Bottom]).Plus(overload.Rate{Packets: d.Heard})
		}
	})
	stats.Unconnected = max(e.reach.missed(mono.Now()), e.newcomers.missed(mono.Now()))
	stats.FirstFrameP50, stats.FirstFrameP99 = e.starts.percentiles(mono.Now())
	for i := range e.shards {
		shard := &e.shards[i]
		stats.Repairs += shard.repairs.Load()
		stats.Requests += shard.requests.Load()
		for rank := range stats.Layers {
			stats.Layers[rank] += int(shard.layers[rank].Load())
			stats.BelowBest[rank] += int(shard.belowBest[rank].Load())
		}
	}
	return stats
}

// countLayer moves a stream to another rank in the statistics; -1 is none.
func (v *viewer) countLayer(s *stream, rank int) {
	v.countBelowBest(s, rank)
	if rank == s.rank {
		return
	}
	if s.rank >= 0 {
		v.shard.layers[s.rank].Add(-1)
	}
	if s.rank = rank; rank >= 0 {
		v.shard.layers[rank].Add(1)
	}
}

// countBelowBest does the same for the count from the top. A viewer who is leaving is counted by its next edge.
func (v *viewer) countBelowBest(s *stream, rank int) {
	var place uint8
	if rank >= 0 && !v.health.leaving.Load() {
		place = uint8(max(len(s.frames.Publication().Layers())-rank, 1))
	}
	if place == s.place {
		return
	}
	if s.place > 0 {
		v.shard.belowBest[s.place-1].Add(-1)
	}
	if s.place = place; place > 0 {
		v.shard.belowBest[place-1].Add(1)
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
