package edge

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	governEvery = 250 * time.Millisecond

	// A send costs about the same whatever its size, so a busy edge visits each viewer
	// less often and sends more at a time. Delay grows with the tick and cost with
	// viewers per tick, so the best tick grows as the root of a shard's viewers.
	tickScale    = 2200 * time.Microsecond
	shortestTick = 10 * time.Millisecond
	longestTick  = 70 * time.Millisecond

	// Late ticks send more at a time, which is cheaper, so some lag is an edge adapting.
	// Beyond strainedLag it no longer keeps up. How busy it is says little, for the same reason.
	strainedLag = 120 * time.Millisecond
	easyLag     = 50 * time.Millisecond
	// The same for the mean bitrate, in percent of the most that the port sends. The rest is for keyframes.
	strainedShare, easyShare = 80, 72
	// Pressure acts only at the next keyframe and shows in the lag a second later, so it moves in small steps.
	pressureUp   = 0.025 // and up to three times that, in proportion to the lag
	pressureDown = 0.02
	// Newcomers are refused once half of the viewers have been lowered; moved viewers, once all are at the bottom.
	refuseNewcomers = 0.5
	steps           = media.MaxLayers - 1
)

// governor keeps the edge within its processor time and its bitrate. Under
// pressure it lowers the layers of the newest viewers first, and then refuses.
type governor struct {
	shards, bitrate int

	// pressure is the share of viewers lowered by a layer; what exceeds 1 is the share lowered by two.
	pressure float64

	tick        atomic.Int64
	loweredFrom [steps]atomic.Int64 // the first viewer's number for each step down
	newcomers   atomic.Bool         // refused
	movers      atomic.Bool         // refused
}

func (g *governor) init(shards, bitrate int) {
	g.shards, g.bitrate = shards, bitrate
	g.update(0, 0, &roster{})
}

func (e *Edge) govern() {
	ticker := time.NewTicker(governEvery)
	defer ticker.Stop()
	rate, sent := 0.0, uint64(0)
	for {
		select {
		case <-e.stop:
			return
		case <-ticker.C:
		}
		stats, wasPressed := e.endpoint.Stats(), e.governor.pressure > 0
		rate += (float64(stats.Bytes-sent)*8/governEvery.Seconds() - rate) / 8 // smoothed over a group
		sent = stats.Bytes
		e.governor.update(stats.Lag, int(rate), &e.roster)
		if pressed := e.governor.pressure > 0; pressed != wasPressed {
			e.log.Warn("the edge's load changed", "lowering_layers", pressed, "viewers", e.roster.len(), "lag", stats.Lag, "bitrate", int(rate))
		}
	}
}

func (g *governor) update(lag time.Duration, rate int, viewers *roster) {
	switch limited := g.bitrate > 0; {
	case lag > strainedLag || limited && rate > g.bitrate*strainedShare/100:
		g.pressure = min(g.pressure+pressureUp*min(max(float64(lag)/float64(strainedLag), 1), 3), steps)
	case lag < easyLag && (!limited || rate < g.bitrate*easyShare/100):
		g.pressure = max(g.pressure-pressureDown, 0)
	}
	for step := range g.loweredFrom {
		from := int64(math.MaxInt64)
		if share := g.pressure - float64(step); share > 0 {
			from = viewers.newest(share)
		}
		g.loweredFrom[step].Store(from)
	}
	g.newcomers.Store(g.pressure >= refuseNewcomers)
	g.movers.Store(g.pressure == steps)
	tick := tickScale * time.Duration(math.Sqrt(float64(viewers.len()/g.shards)))
	g.tick.Store(int64(min(max(tick, shortestTick), longestTick)))
}

func (g *governor) interval() time.Duration { return time.Duration(g.tick.Load()) }

// lowered returns how many layers a viewer must go without.
func (g *governor) lowered(number int64) (layers int) {
	for step := range g.loweredFrom {
		if number >= g.loweredFrom[step].Load() {
			layers++
		}
	}
	return layers
}

func (g *governor) refuses(moved bool) bool {
	if moved {
		return g.movers.Load()
	}
	return g.newcomers.Load()
}
