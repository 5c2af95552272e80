package origin

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// measuringTime is how long after its offer a sender's cost shows in the smoothed load.
	measuringTime = 2 * time.Second
	// newcomerTime is how long after its offer a sender gives way to older ones at the first sign of overload.
	newcomerTime = 2 * measuringTime
	// probation is how long after its offer a sender may be closed for a backlog, before any media is lost. A browser reaches its full bitrate in that time.
	probation = time.Minute
	// These are backlogs, of a shard and of slices to read, that keyframes do not explain. They are short of losing media.
	overflowDelay, overflowReadDelay = 300 * time.Millisecond, 600 * time.Millisecond
	// mostWaiting bounds the time for which a shard counts as busy, over its processor time.
	// Waiting behind the origin's other work is part of its load, and a machine that stands still is not.
	mostWaiting = 4
)

// usage is the totals from which an origin's load is worked out.
type usage struct {
	at             mono.Time
	shards         []transport.Work
	packets, ticks int64         // the senders'
	tree, sending  time.Duration // as in cascade.Node.Work
	reading        time.Duration
	drops          uint64
	lost           uint64        // packets that were never repaired
	dropping       bool          // the media port has overflowed within the time that a repair may take
	shedding       bool          // sessions have just been closed, whose packets may still be coming
	readDelay      time.Duration // the longest that a slice has now been waiting
}

// loadMeter is what the shards and the readers count for that.
type loadMeter struct {
	packets, ticks, reading atomic.Int64
	dueAt                   atomic.Int64 // the mono.Time of the next sample
	droppedAt               atomic.Int64 // that of the latest sample in which the media port overflowed
	last                    usage        // Origin.mu guards it
}

// since returns the sample between an earlier usage and this one.
func (u usage) since(before usage, cores int) (sample loadSample) {
	var threads, clocks, busiest, delay time.Duration
	var events, media int64
	for i, is := range u.shards {
		was := before.shards[i]
		thread, ticks := is.Thread-cmp.Or(was.Thread, is.Thread), is.Ticks-was.Ticks
		threads, busiest = threads+thread, max(busiest, min(is.Busy-was.Busy, mostWaiting*thread))
		clocks += is.Busy - was.Busy
		events, media = events+ticks+is.Received-was.Received, media+is.Media-was.Media
		delay = max(delay, (is.Lateness-was.Lateness)/time.Duration(max(ticks, 1)))
	}
	// An edge's viewers, and strangers, take a part of the shards' time. A packet costs about what a tick does.
	packets, ticks := u.packets-before.packets, u.ticks-before.ticks
	if u.shedding {
		packets = media
	}
	const ticksPerReport = 10 // a sender's RTCP and ICE checks are not counted
	share, tree := min(float64(packets+ticks+ticks/ticksPerReport)/float64(max(events, 1)), 1), u.tree-before.tree
	if threads > 0 && clocks > mostWaiting*threads { // the tree is timed by the clock, and has been kept waiting as the shards have
		tree = time.Duration(float64(tree) * float64(mostWaiting*threads) / float64(clocks))
	}
	sample.period, sample.cores = u.at.Sub(before.at), cores
	carrying := cost{max(share*busiest.Seconds(), tree.Seconds()), (share*threads.Seconds() + (tree + u.sending - before.sending).Seconds()) / float64(cores)}.times(1 / sample.period.Seconds())
	reading := cost{machine: (u.reading - before.reading).Seconds() / float64(cores) / sample.period.Seconds()}
	sample.load, sample.perEvent = carrying.plus(reading).load(), carrying.times(1/float64(max(packets+ticks, 1)))
	sample.losing = u.dropping && u.lost > before.lost
	sample.overflow = sample.losing || delay > overflowDelay || u.readDelay > max(overflowReadDelay, before.readDelay)
	return sample
}

// govern takes a sample if one is due, and has the senders closed for which there is no time. Any sender's tick may call it.
func (o *Origin) govern(now mono.Time) {
	m, endpoint := &o.meter, o.config.Endpoint
	if due := m.dueAt.Load(); now < mono.Time(due) || !m.dueAt.CompareAndSwap(due, int64(now.Add(loadSampleEvery))) {
		return
	}
	u := usage{
		at: now, packets: m.packets.Load(), ticks: m.ticks.Load(),
		reading: time.Duration(m.reading.Load()), drops: endpoint.Stats().ReadDrops,
	}
	u.tree, u.sending = o.config.Cascade.Work()
	for shard := range endpoint.Shards() {
		u.shards = append(u.shards, endpoint.Work(shard))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	senders := slices.DeleteFunc(slices.Collect(maps.Keys(o.sessions)), func(s *sender) bool { return s.shed.Load() || s.snapshot.Load() == nil })
	slices.SortFunc(senders, func(a, b *sender) int {
		return cmp.Or(cmp.Compare(a.offeredAt, b.offeredAt), cmp.Compare(b.stream.Stream, a.stream.Stream))
	})
	demands := make([]*demand, len(senders))
	for i, s := range senders {
		demands[i] = &s.demand
		s.demand.advance(senderUsage{
			events: s.events.Load(), transit: time.Duration(s.transit.Load()), layers: len(s.snapshot.Load().Layers), reading: s.reading.reader.usage(),
		})
		u.readDelay = max(u.readDelay, s.reading.reader.delay(now))
		for _, layer := range s.snapshot.Load().Layers {
			u.lost += layer.Lost
		}
	}
	before := m.last
	if m.last = u; u.drops > before.drops {
		m.droppedAt.Store(int64(now))
	}
	u.shedding = o.capacity.shedWithin(now, refuseAfterShedding)
	u.dropping = explainsLoss(mono.Time(m.droppedAt.Load()), now)
	if before.shards == nil || now.Sub(before.at) > longPause { // there were no senders, or the process was paused
		return
	}
	for _, i := range o.capacity.note(now, u.since(before, o.config.Host.Cores()), demands) {
		senders[i].shed.Store(true)
	}
}

// count adds a sender's tick, and its packets since the last one. It runs on the sender's shard.
func (m *loadMeter) count(s *sender) {
	m.packets.Add(s.packets)
	m.ticks.Add(1)
	s.events.Add(s.packets + 1)
	s.packets = 0
	if t := s.tracks[0]; t.yield.frame != 0 {
		s.transit.Store(int64(s.timeline.Transit(t.slot)))
	}
}

// explainsLoss reports whether an overflow of the media port may be why packets were given up at a later time.
func explainsLoss(droppedAt, lostAt mono.Time) bool {
	return droppedAt != 0 && lostAt.Sub(droppedAt) < 2*videoPatience
}

// checkLoad returns the refusal of an offer for which there is no processor time, or nil. The caller holds mu.
func (o *Origin) checkLoad(now mono.Time, request signal.PublishRequest) error {
	unmeasured := 0
	for s := range o.sessions {
		if s.stream == request.Stream && s.rank.SamePlace(request.Rank) && !s.shed.Load() {
			return nil // it is probably that sender, publishing again
		}
		if now.Sub(s.offeredAt) < measuringTime {
			unmeasured++
		}
	}
	return o.capacity.admit(now, len(o.sessions), unmeasured)
}
