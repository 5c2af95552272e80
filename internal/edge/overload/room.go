package overload

import (
	"math"

	"spillway.example/spillway/internal/control/signal"
)

// Audience is some viewers, and what their lowest layers take together.
type Audience struct {
	Viewers int
	Lowest  Rate
}

// Room is the load that the viewers' lowest layers may come to. For turns it into seats for viewers of a given rate.
type Room struct {
	Viewers int          // how many fit, if each further one takes the mean of those who were sampled
	Limit   signal.Limit // what the edge has run out of then

	most   load
	mean   load // zero for a resource that sets no limit. If none does, only Viewers counts
	prices prices
	names  [len(limits)]signal.Limit
}

var unlimited = Room{Viewers: math.MaxInt32}

// room returns the room under a mark, of which the viewers have taken so much.
func (t *totals) room(taken, mark load) Room {
	return t.roomUpTo(t.lowest.plus(1, mark).plus(-1, taken))
}

// roomUpTo returns the room in which the lowest layers may come to a load.
func (t *totals) roomUpTo(most load) Room {
	room := Room{Viewers: math.MaxInt32, most: most, mean: t.mean(), prices: t.prices, names: limits}
	return room.count(t.viewers, t.lowest, room.mean)
}

// mean returns the load of an average viewer's lowest layers.
func (t *totals) mean() load { return load{}.plus(1/float64(max(t.viewers, 1)), t.lowest) }

// loadOf returns a limit that seats so many average viewers, with half a viewer to spare for rates that waver.
func (t *totals) loadOf(viewers int) load { return load{}.plus(float64(viewers)+0.5, t.mean()) }

// For returns the room with the number of viewers who fit, if each beyond the seated ones takes the next rate.
// A rate of zero is unknown, and stands for the mean.
func (r Room) For(seated Audience, next Rate) Room {
	each := r.mean
	if next != (Rate{}) {
		each = r.prices.of(next)
		// The processor's prices are fitted to the present viewers. Scaled up to a far higher bitrate, they could shut an idle edge for good.
		each[processor] = min(each[processor], r.mean[processor])
	}
	return r.count(seated.Viewers, r.taken(seated), each)
}

func (r Room) taken(by Audience) load {
	return r.prices.of(by.Lowest).plus(float64(by.Viewers-1), r.prices.seat)
}

// count returns the room with the number who fit, if so many viewers have taken a load and each further one takes another.
func (r Room) count(viewers int, taken, each load) Room {
	if r.mean == (load{}) {
		return r
	}
	r.Viewers, r.Limit = math.MaxInt32, ""
	for i := range each {
		if fit := float64(viewers) + (r.most[i]-taken[i])/each[i]; r.mean[i] > 0 && fit < float64(r.Viewers) {
			r.Viewers, r.Limit = int(max(fit, 0)), r.names[i]
		}
	}
	return r
}

// Left returns the highest rate at which one more viewer fits beside the seated ones. It is infinite where there is no limit.
func (r Room) Left(seated Audience) Rate {
	left, free := Stated{}.rate(), r.most.plus(-1, r.taken(seated))
	if r.mean == (load{}) && seated.Viewers >= r.Viewers {
		return Rate{}
	}
	forTraffic := free.plus(-1, r.prices.seat)
	if r.mean[processor] > 0 && free[processor] < r.mean[processor] {
		left.Bits = forTraffic[processor] / r.prices.bit[processor]
	}
	if r.mean[bits] > 0 {
		left.Bits = min(left.Bits, forTraffic[bits]/r.prices.bit[bits])
	}
	if r.mean[packets] > 0 {
		left.Packets = forTraffic[packets] / r.prices.packet[packets]
	}
	return left.atLeast(Rate{})
}

// Part returns a share of the room.
func (r Room) Part(share float64) Room {
	const rounding = 1e-9
	r.Viewers, r.most = int(share*float64(r.Viewers)+rounding), load{}.plus(share, r.most)
	return r
}

// rename gives one of the room's limits another name.
func (r *Room) rename(resource int, name signal.Limit) {
	if r.Limit == r.names[resource] {
		r.Limit = name
	}
	r.names[resource] = name
}
