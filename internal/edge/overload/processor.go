package overload

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/pressure"
)

const (
	// Below idleBusy a shard's time goes on waking up, and says nothing about the cost of a viewer. From loadedBusy on it counts in full.
	idleBusy, loadedBusy = 0.05, 0.2
	// A shard is full from fullBusy on.
	fullBusy = 0.91
	// The part of the cost that grows with the bitrate is fitted within these bounds.
	leastBitShare, mostBitShare = 0.35, 0.7
	// patience is how many times more slowly time that is taken from a shard counts while the shard keeps up.
	patience = 5
	// urgency is how many times faster the means follow a shard that is late.
	urgency = 4
	// Up to mostSharedLoad, viewers who share a core evenly fall behind by 0.8 s at most in a group.
	mostSharedLoad = 1.7
)

// Shard is what one shard did in a sample.
type Shard struct {
	Thread time.Duration // its own processor time
	Busy   time.Duration // on the clock, so with the time for which others had its core
	Lag    time.Duration // how late its ticks ran, on average
	// Senders is the share of its work that was for them, on a node that is an origin too.
	Senders float64
}

// costs learns the processor time of a seat and of a bit from the shards' own.
// Peers are dealt to shards evenly, so the busiest shard stands for all.
type costs struct {
	shards []shardTime

	latest      time.Duration // the lag of the worst shard that had no rest, in the last sample
	pressed     bool          // a shard that had no rest was falling behind in the last sample
	relief      time.Duration // what is left of a group since one last was
	lateSamples int           // in a row, in which such a shard was late
	lag         float64       // in seconds, of the worst shard that had no rest, over the last half second
	lateFor     time.Duration // for how long that has been high
	busy        float64       // of the busiest shard, over the last second: longer than a keyframe fills it

	// Moving means, each second.
	seats, bits float64
	// Moving sums of products, for the least-squares fit of time t to ticks v and bits b.
	vv, vb, bb, vt, bt float64
	ticks              float64
}

// shardTime holds moving shares of a core.
type shardTime struct {
	used, senders, stolen float64
	lasting               float64 // is stolen, but rises slowly even while the shard is late
}

// measure takes a sample in which so many viewers were being served.
func (c *costs) measure(s *Sample, seats float64, behind bool) {
	span := s.Span.Seconds()
	w, t, lag, busy := weight(span), 0.0, 0.0, 0.0
	if c.late() {
		w = weight(urgency * span)
	}
	c.shards = append(c.shards, make([]shardTime, len(s.Shards)-len(c.shards))...)
	for i, shard := range s.Shards {
		mean, used := &c.shards[i], shard.Thread.Seconds()/span
		mean.used += (used - mean.used) * w
		mean.senders += (used*shard.Senders - mean.senders) * w
		stolen := min(max(shard.Busy.Seconds()/span-used, 0), 1)
		// A burst of handshakes passes, and must cost nobody a layer.
		change := (stolen - mean.stolen) * w
		if change > 0 && !behind {
			change /= patience
		}
		rise := (stolen - mean.lasting) * weight(span)
		if rise > 0 {
			rise /= patience
		}
		mean.lasting = min(mean.lasting+rise, mean.stolen+change)
		mean.stolen, t, busy = mean.stolen+change, t+used, max(busy, used+stolen)
		if used+stolen > admitLimit[processor] {
			lag = max(lag, shard.Lag.Seconds())
		}
	}
	c.latest = time.Duration(lag * float64(time.Second))
	c.pressed = c.latest > pressure.LateLag/2
	if c.relief -= s.Span; c.pressed {
		c.relief = group
	}
	if c.lateSamples++; lag <= pressure.LateLag.Seconds() {
		c.lateSamples = 0
	}
	if c.lag += (lag - c.lag) * weight(4*span); c.lag > pressure.LateLag.Seconds()*2/3 {
		c.lateFor += s.Span
	} else {
		c.lateFor = 0
	}
	c.busy += (busy - c.busy) * weight(2*span)
	v, b := float64(s.Ticks)/span, s.Sent.Bits/span
	c.seats, c.ticks, c.bits = c.seats+(seats-c.seats)*w, c.ticks+(v-c.ticks)*w, c.bits+(b-c.bits)*w
	old := 1 - w/patience
	c.vv, c.vb, c.bb, c.vt, c.bt = old*c.vv+v*v, old*c.vb+v*b, old*c.bb+b*b, old*c.vt+v*t, old*c.bt+b*t
}

// late reports whether a shard has been late, and without rest, for longer than a keyframe explains.
func (c *costs) late() bool { return c.lateSamples >= 2 }

// recovers reports whether viewers may have a backlog for want of processor time, which lower layers will end
// before anyone is a second behind. It takes the load of the layers being sent, and that of the lowest.
func (c *costs) recovers(sending, lowest float64) bool {
	return c.relief > 0 && sending < mostSharedLoad && lowest < shedLimit[processor]
}

// saturated reports whether a shard has been late for longer than a burst of work explains.
func (c *costs) saturated() bool { return c.lateFor >= group }

// busiest returns the highest shares among the shards: of the time that a shard has, what all its work and its viewers take; and of a whole core, what its viewers take.
func (c *costs) busiest() (all, viewers, thread float64) {
	for _, shard := range c.shards {
		has, used := max(1-shard.stolen, idleBusy), shard.used-shard.senders
		all, viewers, thread = max(all, shard.used/has), max(viewers, used/has), max(thread, used)
	}
	return all, viewers, thread
}

// lastingShare returns what would be left of the prices without the time that others have only just begun to take from the shards.
func (c *costs) lastingShare() float64 {
	var present, lasting float64
	for _, shard := range c.shards {
		present, lasting = max(present, shard.used/max(1-shard.stolen, idleBusy)), max(lasting, shard.used/max(1-shard.lasting, idleBusy))
	}
	if present == 0 {
		return 1
	}
	return lasting / present
}

// idleDiscount returns how much of its time counts, for a shard that uses so much of a core.
func idleDiscount(thread float64) float64 { return min((thread-idleBusy)/(loadedBusy-idleBusy), 1) }

// pricedShare returns how much of the viewers' processor time the prices account for.
// It returns 1 where that time is not known: on an idle shard, and on one that it shares with senders by a rough estimate.
func (c *costs) pricedShare() float64 {
	all, viewers, thread := c.busiest()
	if thread <= idleBusy || all-viewers > idleBusy {
		return 1
	}
	return min(viewers*idleDiscount(thread)/thread, 1)
}

// prices returns the shares of the edge's processor time that a seat and a bit/s take, and that all senders do.
func (c *costs) prices() (seat, bit, senders float64) {
	all, busy, thread := c.busiest()
	senders = all - busy
	if busy *= idleDiscount(thread); busy <= 0 || c.seats*c.bits < 1 {
		return 0, 0, senders
	}
	// Keyframes vary the bits of a tick, which is what tells the two costs apart.
	forTicks, forBits := max(c.vt*c.bb-c.bt*c.vb, 0)*c.ticks, max(c.bt*c.vv-c.vt*c.vb, 0)*c.bits
	share := min(max(forBits/cmp.Or(forTicks+forBits, 1), leastBitShare), mostBitShare)
	return busy * (1 - share) / c.seats, busy * share / c.bits, senders
}
