package edge

import (
	"cmp"
	"sort"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
)

// bottom is the number of steps that takes any viewer to its lowest layers.
const bottom = media.MaxLayers - 1

// claim is what passes between a viewer's shard and the governor. Rates are in bit/s.
type claim struct {
	came mono.Time

	// The shard writes these.
	shard atomic.Int32             // its index plus one; zero until the viewer has connected
	rates [bottom + 1]atomic.Int64 // what the viewer would take, by steps down
	sent  atomic.Int64             // of the layers that it is on
	haste atomic.Int64             // on top of that, while it catches up

	// The governor writes these.
	steps  atomic.Int32 // how many layers the viewer must go without
	draft  int          // the same, while a ration is drawn up
	judged bool
}

// open starts a claim. A viewer who comes while others go without is the first to do so too.
func (c *claim) open(now mono.Time, lowering bool) {
	if c.came = now; lowering {
		c.steps.Store(bottom)
	}
}

func (c *claim) lodge(shard int) { c.shard.Store(int32(shard) + 1) }

func (c *claim) home() (shard int, connected bool) {
	shard = int(c.shard.Load()) - 1
	return shard, shard >= 0
}

func (c *claim) lowered() int { return int(c.steps.Load()) }

// protected reports whether the viewer has settled, and is to keep its layers.
func (c *claim) protected(now mono.Time) bool {
	return c.lowered() == 0 && now.Sub(c.came) >= settledAfter
}

func (c *claim) rate(steps int) float64 { return float64(c.rates[steps].Load()) }

// state tells the governor what the viewer takes and would take. The budget is its link's, or zero if that is not known yet.
func (c *claim) state(streams []stream, budget int) {
	var rates [bottom + 1]int
	sent, haste := 0, 0
	for i := range streams {
		s := &streams[i]
		if playing := cmp.Or(s.frames.Layer(), s.frames.Target()); playing != nil {
			sent, haste = sent+playing.Rate(), haste+s.frames.Haste()
		}
		p := s.frames.Publication()
		if p == nil {
			continue
		}
		layers := p.Layers()
		for steps := 0; steps <= bottom && len(layers) > 0; steps++ {
			rates[steps] += layers[max(min(s.wanted, len(layers)-1)-steps, 0)].Rate()
		}
	}
	for steps, rate := range rates {
		if budget > 0 {
			rate = min(rate, max(budget, rates[bottom]))
		}
		c.rates[steps].Store(int64(rate))
	}
	c.sent.Store(int64(sent))
	c.haste.Store(int64(haste))
}

// claims are those of one shard, oldest first. The governor begins a draft, changes it and publishes it.
type claims []*claim

// split parts those who came before a moment from the rest.
func (cs claims) split(at mono.Time) (before, after claims) {
	i := sort.Search(len(cs), func(i int) bool { return cs[i].came > at })
	return cs[:i], cs[i:]
}

// rate returns what all would take, so many steps down.
func (cs claims) rate(steps int) (sum float64) {
	for _, c := range cs {
		sum += c.rate(steps)
	}
	return sum
}

func (cs claims) sent() (layers, haste float64) {
	for _, c := range cs {
		layers, haste = layers+float64(c.sent.Load()), haste+float64(c.haste.Load())
	}
	return layers, haste
}

// begin drafts what each has been granted, and returns the rate of that. A newcomer has been granted nothing.
func (cs claims) begin() (sum float64) {
	for _, c := range cs {
		if !c.judged {
			c.draft, c.judged = bottom, true
		}
		sum += c.rate(c.draft)
	}
	return sum
}

// lower makes up a shortfall from as few as it can, the newest first, and returns what is then spare.
func (cs claims) lower(spare float64) float64 {
	for i := len(cs) - 1; i >= 0 && spare < 0; i-- {
		for c := cs[i]; c.draft < bottom && spare < 0; c.draft++ {
			spare += c.rate(c.draft) - c.rate(c.draft+1)
		}
	}
	return spare
}

// raise gives out what is spare, the oldest first, and returns the rest.
func (cs claims) raise(spare float64) float64 {
	for _, c := range cs {
		for ; c.draft > 0; c.draft-- {
			more := c.rate(c.draft-1) - c.rate(c.draft)
			if more > max(spare, 0) {
				return spare
			}
			spare -= more
		}
	}
	return spare
}

// publish puts the draft in force, and returns how many get less for it.
func (cs claims) publish() (lowered int) {
	for _, c := range cs {
		if c.steps.Store(int32(c.draft)); c.rate(c.draft) < c.rate(0) {
			lowered++
		}
	}
	return lowered
}
