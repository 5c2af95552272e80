package overload

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// shed marks and counts those who must go, once the lowest layers have been too much for a whole group and that has made the edge late.
// The further they are beyond the mark, the less an error of the prices can explain it, and the less time they are given.
func (c *Controller) shed(now mono.Time, s *Sample, lowest load, t *totals) int {
	excess := 0.0
	for r := range lowest {
		excess = max(excess, lowest[r]/t.prices.shed()[r])
	}
	late, haste := now.Sub(c.behindAt) < group/2, 4.0
	if now.Sub(c.relievedAt) < group { // the prices and the lateness from before then say nothing of those who are left
		late, haste = c.behindAt == now, 2 // and the backlog that they are left with takes up to a second to clear
	}
	if excess > 1 && late {
		c.unfit += time.Duration(float64(min(s.Span, Interval)) * min(max(excess*excess*excess, 1), haste))
	} else {
		c.unfit = max(c.unfit-s.Span, 0)
	}
	if c.unfit < group || lowest[processor] <= shedLimit[processor] && c.path.mayFit(t.lowest) {
		return 0
	}
	c.unfit = 0
	order, taken, mark := shedOrder(now, s.Viewers), t.lowest.plus(1, load{processor: t.prices.senders}), load{}.plus(1-shedMargin, t.prices.shed())
	// Those who fitted before the latest came are given another round, in which the limit may rise again.
	// Nor do they pay for the repairs and checks that an overflow brings.
	if t.recent > 0 {
		mark[bits], mark[packets] = t.prices.admit()[bits], admitLimit[packets] // with less to spare, a path takes many seconds to make up for the overflow
		order, taken = order[:t.recent], lowest
	}
	if lowest[processor] > shedLimit[processor] { // a late shard's prices overshoot, so the rest wait for the next measurement
		order, c.relievedAt = order[:min(len(order), (t.viewers+1)/2)], now
	}
	if c.burst.lasting >= longestBurst { // the demand by which they are counted has yet to follow the rise
		for r, ahead := range c.burst.ahead {
			if ahead > 0 {
				mark[r] *= lowest[r] / (lowest[r] + ahead)
			}
		}
	}
	leaving := t.prices.beyond(s.Viewers, order, taken, mark)
	for _, i := range leaving {
		s.Viewers[i].Shed = true
	}
	return len(leaving)
}

// shedOrder returns the indexes of the viewers in the order in which they are sent away, which is the newest first.
// But of those who came in the same rush, one who may never ask again goes last.
func shedOrder(now mono.Time, viewers []Viewer) []int {
	var first, last []int
	for i := len(viewers) - 1; i >= 0; i-- {
		if v := &viewers[i]; !v.Stays && now.Sub(v.Since) < settledAfter {
			first = append(first, i)
		} else {
			last = append(last, i)
		}
	}
	return append(first, last...)
}

// beyond returns the viewers without whose lowest layers the load that is taken fits under a mark. It takes them in the given order.
// It then spares those who fit again in what the last one has freed.
func (p *prices) beyond(viewers []Viewer, order []int, taken, mark load) (leaving []int) {
	cost := func(i int) load { return p.of(viewers[i].Demand[Bottom]) }
	count := 0
	for ; count < len(order) && !(load{}).fits(taken, mark); count++ {
		taken = taken.plus(-1, cost(order[count]))
	}
	for _, i := range slices.Backward(order[:count]) {
		if taken.fits(cost(i), mark) {
			taken = taken.plus(1, cost(i))
		} else {
			leaving = append(leaving, i)
		}
	}
	return leaving
}

// evacuees returns how many of the newest viewers must go for the lowest layers to fit the processor again. They are half of all at most.
func (p *prices) evacuees(viewers []Viewer, busy float64) (count int) {
	for ; count < len(viewers)/2 && busy > downgradeLimit[processor]; count++ {
		busy -= p.of(viewers[len(viewers)-1-count].Demand[Bottom])[processor]
	}
	return count
}

// trimHidden takes away the room that is kept for hidden video, as far as the path does not have it. Those who watch come first.
func (c *Controller) trimHidden(s *Sample) {
	var lowest, hidden Rate
	for i := range s.Viewers {
		lowest, hidden = lowest.Plus(s.Viewers[i].Demand[Bottom]), hidden.Plus(s.Viewers[i].Hidden)
	}
	if hidden == (Rate{}) {
		return
	}
	path := c.capacity(s.Feed)
	mark := c.prices(path, path).failover()
	if c.path.limited() && c.path.credible() {
		path, mark = path.atMost(c.path.capacity()), admitLimit
	}
	taken := lowest.Plus(c.extra.atLeast(Rate{})).Plus(Rate{Packets: c.received * float64(len(s.Viewers))})
	lacking := min(taken.minus(Rate{path.Bits * mark[bits], path.Packets * mark[packets]}).atLeast(Rate{}).share(hidden.atLeast(Rate{1, 1})), 1)
	for i := 0; lacking > 0 && i < len(s.Viewers); i++ {
		v := &s.Viewers[i]
		for steps := range v.Demand {
			v.Demand[steps] = v.Demand[steps].minus(v.Hidden.Times(lacking)).atLeast(Rate{})
		}
	}
}
