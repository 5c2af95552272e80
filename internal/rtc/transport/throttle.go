package transport

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
)

const (
	// throttleBurst is how much unused time may be made up for: a nap, and some to spare.
	throttleBurst = 4 * time.Millisecond
	// backlogBurst holds while ticks are overdue. In a rush a shard waits that long for a thread, and would lose a third of its path.
	backlogBurst = 12 * time.Millisecond
	// repairLead is how far repairs, which leave at once, may run ahead of the path.
	repairLead = 25 * time.Millisecond
	// While ticks are overdue, they have half of the path's time at least, give or take that of creditLimit packets, or creditSpan on a small path.
	creditLimit, creditSpan = 1024, 50 * time.Millisecond
	// Other traffic books the path for longestYield ahead at most. What its queue has not taken by then, it has dropped.
	longestYield = 200 * time.Millisecond
	// A shard that has not had to wait for its path within bindingFor is late for want of a processor.
	bindingFor = 25 * time.Millisecond

	// WireOverhead is what UDP and IPv6 add to a datagram.
	WireOverhead = 48
	// LeastCharge is the bytes that a datagram counts for at least, since many paths limit packets as well as bits.
	// Without it, the heartbeats of a lull would leave at ten times the packet rate of any media.
	LeastCharge = 600
	// Where large datagrams make up for small ones, they may save up so many bytes for that. It is a few ticks' worth.
	mostPooled = 16 * LeastCharge
)

// Traffic counts what a shard has put on the machine's path, and taken from it.
type Traffic struct {
	Bytes     int64 // sent, as they are charged
	Surcharge int64 // the part of those that LeastCharge has added
	Packets   int64 // sent and received, since many paths limit their sum
	Received  int64
	Media     int64 // those received that are RTP, and so come from senders
}

// bucket holds all shards together to a rate. They share no plan: whichever has ticks due takes what there is.
type bucket struct {
	each   atomic.Uint64 // the bits of a float64: nanoseconds for one unit; zero if there is no limit
	freeAt atomic.Int64  // when the path will have taken all that was charged
}

// limit sets the rate, to one unit a second at least. At zero, the time that a charge takes would overflow.
func (b *bucket) limit(perSecond float64) { b.each.Store(math.Float64bits(1e9 / max(perSecond, 1))) }

// within returns how many units pass in some time. It is infinite if there is no limit.
func (b *bucket) within(d time.Duration) float64 {
	return float64(d) / math.Float64frombits(b.each.Load())
}

func (b *bucket) takes(units int64) time.Duration {
	return time.Duration(float64(units) * math.Float64frombits(b.each.Load()))
}

// charge books some units, and returns when the path is free again.
func (b *bucket) charge(now mono.Time, units int64, burst time.Duration) mono.Time {
	takes := b.takes(units)
	for {
		was := b.freeAt.Load()
		freeAt := max(mono.Time(was), now.Add(-burst)).Add(takes)
		if takes == 0 || b.freeAt.CompareAndSwap(was, int64(freeAt)) {
			return freeAt
		}
	}
}

// throttle holds a shard to the machine's path. A keyframe falls due for every viewer at once, at several times the
// mean rate, and a path that is slower than the processor would drop it, together with this node's reports to its parents.
type throttle struct {
	bytes, packets *bucket      // shared by all shards
	aside          atomic.Int64 // packets that handshakes and TCP have sent, and that have yet to be counted
	trueSizes      bool         // as in Config
	poolsSizes     bool         // likewise
	pooled         int          // the bytes by which recent datagrams were over the least charge
	Traffic
	charged Traffic
	freeAt  mono.Time
	ticking bool          // what is sent now is sent by a tick
	credit  time.Duration // of the path, that they have had beyond all other traffic
	behind  bool          // the last pass left ticks overdue
	shutAt  mono.Time     // when a tick last had to wait for the path
	turnAt  mono.Time     // when to look again whether other shards have older ticks
}

// MakeWay counts bytes that the node has sent or received by TCP against the limit, as a packet sent for each segment or its
// acknowledgement. A rush of offers cannot be paced, and media that waits for it is better off than media that is dropped beside it.
func (e *Endpoint) MakeWay(bytes int) { e.shards[0].throttle.aside.Add(int64(Segments(bytes))) }

// Yield holds media back for some packets that have passed beside the port. Unlike MakeWay it counts no traffic,
// since they may have taken another path. No tick is held until it is overdue, or the video would freeze. Any goroutine may call it.
func (e *Endpoint) Yield(now mono.Time, packets int) (yielded bool) {
	until := now.Add(longestYield)
	for _, s := range e.shards {
		if now.Sub(mono.Time(s.place.until.Load())) < longestYield {
			until = min(until, mono.Time(s.place.due.Load()).Add(pressure.OverdueLag))
		}
	}
	if yielded = max(now, mono.Time(e.packets.freeAt.Load())) < until; yielded {
		e.packets.charge(now, int64(packets), backlogBurst)
	}
	return yielded
}

// Pause holds media back for a while, whatever the limit. Any goroutine may call it.
func (e *Endpoint) Pause(d time.Duration) { e.packets.freeAt.Store(int64(mono.Now().Add(d))) }

// Segments returns how many packets TCP makes of some bytes.
func Segments(bytes int) int {
	const segment = 1400
	return (bytes + segment - 1) / segment
}

// countSent counts some datagrams of about one size, which have so many bytes together.
func (t *throttle) countSent(count, size int) {
	size += count * WireOverhead
	over := t.pooled + size - count*t.leastCharge()
	if t.poolsSizes {
		t.pooled = min(max(over, 0), mostPooled)
	}
	surcharge := max(-over, 0)
	t.Surcharge += int64(surcharge)
	t.count(count, size+surcharge)
}

func (t *throttle) leastCharge() int {
	if t.trueSizes {
		return 0
	}
	return LeastCharge
}

// LeastCharge returns the bytes that a datagram counts for at least, at this port.
func (e *Endpoint) LeastCharge() int { return e.shards[0].throttle.leastCharge() }

func (t *throttle) countReceived() {
	t.Received++
	t.count(1, 0)
}

func (t *throttle) count(packets, bytes int) {
	t.Bytes, t.Packets = t.Bytes+int64(bytes), t.Packets+int64(packets)
	takes, most := t.takes(packets, bytes), t.takes(creditLimit, creditLimit*LeastCharge)
	switch t.credit = min(t.credit, most, creditSpan); {
	case t.ticking:
		t.credit += takes
	case t.credit > 0 || !t.behind:
		t.credit = max(t.credit-takes, -most)
	default: // ticks do not wait for this, or more peers would hear nothing, and send more checks and requests
		t.charged.Bytes, t.charged.Packets = t.charged.Bytes+int64(bytes), t.charged.Packets+int64(packets)
	}
}

// takes returns for how long some traffic takes the path. It is zero if there is no limit.
func (t *throttle) takes(packets, bytes int) time.Duration {
	return max(t.packets.takes(int64(packets)), t.bytes.takes(int64(bytes)))
}

// mayRepair reports whether the path has room for a repair.
func (t *throttle) mayRepair(now mono.Time) bool {
	return t.settle(now) <= repairLead && (t.credit > 0 || !t.behind || !t.binding(now))
}

// settle charges what has been counted, and returns how long the path is then taken for.
func (t *throttle) settle(now mono.Time) time.Duration {
	if !t.ticking && t.aside.Load() > 0 {
		packets := int(t.aside.Swap(0))
		awaited := int(min(float64(packets), t.yieldable(now)))
		t.count(awaited, awaited*LeastCharge) // which is about their mean size
		t.countUnawaited(packets - awaited)
	}
	burst := throttleBurst
	if t.behind {
		burst = backlogBurst
	}
	t.freeAt = max(t.bytes.charge(now, t.Bytes-t.charged.Bytes, burst), t.packets.charge(now, t.Packets-t.charged.Packets, burst))
	t.charged = t.Traffic
	return t.freeAt.Sub(now)
}

// yieldable returns for how many more packets of other traffic the ticks may be held back.
func (t *throttle) yieldable(now mono.Time) float64 {
	left := longestYield - max(t.freeAt.Sub(now), 0)
	if left <= 0 {
		return 0
	}
	return min(t.packets.within(left), t.bytes.within(left)/LeastCharge)
}

// countUnawaited counts packets of other traffic that hold no tick back.
func (t *throttle) countUnawaited(packets int) {
	for _, traffic := range [...]*Traffic{&t.Traffic, &t.charged} {
		traffic.Packets, traffic.Bytes = traffic.Packets+int64(packets), traffic.Bytes+int64(packets*LeastCharge)
	}
}

// open reports whether a tick may send.
func (t *throttle) open(now mono.Time) bool {
	if t.settle(now) > 0 {
		t.shutAt = now
		return false
	}
	return true
}

// binding reports whether it is the path that ticks are waiting for.
func (t *throttle) binding(now mono.Time) bool { return now.Sub(t.shutAt) <= bindingFor }

// limited reports whether the path has a stated or measured rate.
func (t *throttle) limited() bool { return t.bytes.each.Load()|t.packets.each.Load() != 0 }
