package edge

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/signal"
	"spillway.example/spillway/internal/transport"
)

const (
	governEvery = 250 * time.Millisecond

	// A send costs about the same whatever its size, so a busy edge visits each viewer
	// less often and sends more at a time. Delay grows with the tick and cost with
	// viewers per tick, so the best tick grows as the root of a shard's viewers.
	tickScale    = 2200 * time.Microsecond
	shortestTick = 10 * time.Millisecond
	longestTick  = 70 * time.Millisecond
)

// governor keeps the edge within its processor time and its bitrate. Each shard's
// ration says who must go without layers; the governor draws them up and minds the door.
type governor struct {
	rations []ration
	claims  []claims // scratch, by shard

	tick atomic.Int64
	door atomic.Pointer[door]
}

// door is what all rations mean for admission.
type door struct {
	verdict
	most float64 // viewers beyond which newcomers are refused
}

func (g *governor) init(shards int) {
	g.rations, g.claims = make([]ration, shards), make([]claims, shards)
	g.tick.Store(int64(shortestTick))
	g.door.Store(&door{most: math.Inf(1)})
}

func (e *Edge) govern() {
	ticker := time.NewTicker(governEvery)
	defer ticker.Stop()
	for {
		select {
		case <-e.stop:
			return
		case <-ticker.C:
		}
		e.shed(e.endpoint.Stats().Pace)
		wasLowering := e.governor.lowering()
		e.governor.update(mono.Now(), &e.roster, e.endpoint.ShardStats)
		if lowering := e.governor.lowering(); lowering != wasLowering {
			e.log.Warn("the edge's load changed", "lowering_layers", lowering, "viewers", e.roster.len(), "lag", e.endpoint.Strain().Lag)
		}
	}
}

func (g *governor) update(now mono.Time, viewers *roster, stats func(shard int) transport.Stats) {
	viewers.each(func(v *viewer) {
		if shard, connected := v.claim.home(); connected {
			g.claims[shard] = append(g.claims[shard], &v.claim)
		}
	})
	d := door{verdict: verdict{room: math.Inf(1)}}
	for shard, own := range g.claims {
		v := g.rations[shard].draw(now, own, stats(shard))
		if v.room < d.room {
			d.room, d.limit = v.room, v.limit
		}
		d.lowered, d.most = d.lowered+v.lowered, d.most+float64(len(own))
		d.behind, d.easing, d.hopeless = d.behind || v.behind, d.easing || v.easing, d.hopeless || v.hopeless
		clear(own)
		g.claims[shard] = own[:0]
	}
	d.most += d.room * float64(len(g.rations)) // the kernel deals viewers out evenly, so the fullest shard decides
	g.door.Store(&d)
	tick := tickScale * time.Duration(math.Sqrt(float64(viewers.len()/len(g.rations))))
	g.tick.Store(int64(min(max(tick, shortestTick), longestTick)))
}

func (g *governor) interval() time.Duration { return time.Duration(g.tick.Load()) }

func (g *governor) lowering() bool { return g.door.Load().lowered > 0 }

// behind reports whether viewers are better off skipping what they are late for. Unlike a change of layer, that saves work at once.
func (g *governor) behind() bool { return g.door.Load().behind }

// refusal returns why a viewer may not join so many others, or nil.
func (g *governor) refusal(moved bool, others int) *signal.Refusal {
	if d := g.door.Load(); d.hopeless || !moved && (d.room == 0 || float64(others) >= d.most) {
		return d.limit
	}
	return nil
}
